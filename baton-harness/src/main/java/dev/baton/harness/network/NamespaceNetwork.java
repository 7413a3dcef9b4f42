package dev.baton.harness.network;

import static dev.baton.harness.network.LinkState.CLIENT_INDEX;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.baton.harness.system.HelperProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * One network namespace for each host, joined by a {@link ForwarderMain} process. The caller must
 * already run in a {@link dev.baton.harness.system.Sandbox}, whose network namespace becomes that
 * of the clients and providers.
 */
public final class NamespaceNetwork implements Network {
  public static final Path TUN_DEVICE = Path.of("/dev/net/tun");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Link(int source, int destination) {
    boolean touches(List<Integer> indexes) {
      return indexes.contains(source) || indexes.contains(destination);
    }

    boolean isClientLink() {
      return touches(List.of(CLIENT_INDEX));
    }
  }

  private final List<HostId> hosts;
  private final NetworkSpec spec;
  private final HelperProcess forwarder;
  private final List<String> namespacePaths;
  private final List<Link> links = new ArrayList<>();
  private final Multiset<Link> fullCuts = HashMultiset.create();
  private final Multiset<Link> providerCuts = HashMultiset.create();
  private final ListMultimap<Link, LinkDegradation> degradations = ArrayListMultimap.create();

  public NamespaceNetwork(List<HostId> hosts, NetworkSpec spec, long seed) throws IOException {
    this.hosts = hosts;
    this.spec = spec;
    var arguments = new ArrayList<>(List.of(Long.toString(seed)));
    for (int index = 0; index <= hosts.size(); index++) {
      arguments.add(getAddress(index));
      for (int peer = 0; peer < index; peer++) {
        links.addAll(List.of(new Link(index, peer), new Link(peer, index)));
      }
    }
    // A small young generation keeps each collection under a millisecond.
    var javaOptions =
        List.of("-XX:+UseSerialGC", "-Xmx64m", "-Xmn16m", "-XX:MaxTenuringThreshold=1");
    forwarder = new HelperProcess(ForwarderMain.class, javaOptions, arguments);
    namespacePaths = Splitter.on(' ').splitToList(forwarder.getReadyMessage());
    updateLinks(links);
  }

  @Override
  public String getHostAddress(HostId host) {
    return getAddress(getIndex(host));
  }

  @Override
  public String getProviderAddress() {
    return getAddress(CLIENT_INDEX);
  }

  @Override
  public List<String> getCommandPrefix(HostId host) {
    return List.of("nsenter", "--net=" + namespacePaths.get(getIndex(host)));
  }

  @Override
  public Optional<ProcessHandle> getForwarder() {
    return Optional.of(forwarder.getHandle());
  }

  @Override
  public Cut cutLinks(List<HostId> sources, List<HostId> destinations) {
    return addCut(
        fullCuts,
        link ->
            getIndexes(sources).contains(link.source())
                && getIndexes(destinations).contains(link.destination()));
  }

  @Override
  public Cut cutProviders(List<HostId> cutHosts) {
    return addCut(providerCuts, link -> link.isClientLink() && link.touches(getIndexes(cutHosts)));
  }

  @Override
  public Cut disconnectHosts(List<HostId> cutHosts) {
    return addCut(fullCuts, link -> link.touches(getIndexes(cutHosts)));
  }

  @Override
  public Cut degradeLinks(List<HostId> selectedHosts, LinkKind kind, LinkDegradation degradation) {
    return changeLinks(
        listLinks(selectedHosts, kind),
        link -> degradations.put(link, degradation),
        link -> degradations.remove(link, degradation),
        LinkCounters::degradedPacketCount);
  }

  @Override
  public double countMeanLinkBytes(List<HostId> selectedHosts, LinkKind kind) {
    return updateLinks(listLinks(selectedHosts, kind)).stream()
        .mapToLong(LinkCounters::degradablePacketBytes)
        .average()
        .orElseThrow();
  }

  @Override
  public void resetHost(HostId host) {
    forwarder.sendRequests(List.of(ForwarderMain.RESET_PREFIX + getIndex(host)));
  }

  @Override
  public void close() {
    forwarder.close();
  }

  private Cut addCut(Multiset<Link> cuts, Predicate<Link> selector) {
    return changeLinks(
        links.stream().filter(selector).toList(),
        cuts::add,
        cuts::remove,
        LinkCounters::droppedPacketCount);
  }

  private synchronized Cut changeLinks(
      List<Link> selectedLinks,
      Consumer<Link> change,
      Consumer<Link> reversal,
      ToLongFunction<LinkCounters> effectCounter) {
    selectedLinks.forEach(change);
    LongSupplier effectCount =
        () -> updateLinks(selectedLinks).stream().mapToLong(effectCounter).sum();
    long initialCount = effectCount.getAsLong();
    return new Cut() {
      @Override
      public boolean hasTakenEffect() {
        return effectCount.getAsLong() > initialCount;
      }

      @Override
      public void restoreLinks() {
        synchronized (NamespaceNetwork.this) {
          selectedLinks.forEach(reversal);
          updateLinks(selectedLinks);
        }
      }
    };
  }

  private List<Link> listLinks(List<HostId> selectedHosts, LinkKind kind) {
    return links.stream()
        .filter(link -> link.touches(getIndexes(selectedHosts)))
        .filter(link -> kind == LinkKind.PROVIDERS ? link.isClientLink() : joinsRegions(link))
        .toList();
  }

  private boolean joinsRegions(Link link) {
    return !link.isClientLink() && !getRegion(link.source()).equals(getRegion(link.destination()));
  }

  /** Sends the links' states to the forwarder, and returns their counters. */
  private synchronized List<LinkCounters> updateLinks(List<Link> selectedLinks) {
    List<String> requests =
        selectedLinks.stream().map(link -> MAPPER.valueToTree(getState(link)).toString()).toList();
    var counters = new ArrayList<LinkCounters>();
    for (String reply : forwarder.sendRequests(requests)) {
      try {
        counters.add(MAPPER.readValue(reply, LinkCounters.class));
      } catch (IOException failure) {
        throw new UncheckedIOException("The forwarder sent an invalid reply: " + reply, failure);
      }
    }
    return counters;
  }

  private LinkState getState(Link link) {
    long delayNanos = 0;
    long jitterNanos = 0;
    double lossProbability = 0;
    if (joinsRegions(link)) {
      delayNanos =
          spec.getRoundTrip(getRegion(link.source()), getRegion(link.destination())).toNanos() / 2;
      jitterNanos = spec.jitter().toNanos() / 2;
      lossProbability = spec.lossPercent() / 100;
    }
    return new LinkState(
        link.source(),
        link.destination(),
        delayNanos,
        jitterNanos,
        fullCuts.contains(link) ? 1 : lossProbability,
        providerCuts.contains(link),
        Iterables.getLast(degradations.get(link), null));
  }

  private String getRegion(int index) {
    return hosts.get(index - 1).region();
  }

  private int getIndex(HostId host) {
    return hosts.indexOf(host) + 1;
  }

  private List<Integer> getIndexes(List<HostId> selectedHosts) {
    return selectedHosts.stream().map(this::getIndex).toList();
  }

  private static String getAddress(int index) {
    return "10.200.0." + (index + 1);
  }
}
