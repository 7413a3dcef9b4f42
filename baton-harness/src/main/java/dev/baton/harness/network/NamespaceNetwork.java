package dev.baton.harness.network;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.harness.system.HelperProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One network namespace for each host, joined by a {@link ForwarderMain} process. The caller must
 * already run in a {@link dev.baton.harness.system.Sandbox}, whose network namespace becomes that
 * of the clients and providers.
 */
public final class NamespaceNetwork implements Network {
  public static final Path TUN_DEVICE = Path.of("/dev/net/tun");

  private static final int CLIENT_INDEX = 0;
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
  public void resetHost(HostId host) {
    forwarder.sendRequests(List.of(ForwarderMain.RESET_PREFIX + getIndex(host)));
  }

  @Override
  public void close() {
    forwarder.close();
  }

  private synchronized Cut addCut(Multiset<Link> cuts, Predicate<Link> selector) {
    List<Link> selectedLinks = links.stream().filter(selector).toList();
    cuts.addAll(selectedLinks);
    long initialDropCount = updateLinks(selectedLinks);
    return new Cut() {
      @Override
      public boolean hasTakenEffect() {
        return updateLinks(selectedLinks) > initialDropCount;
      }

      @Override
      public void restoreLinks() {
        synchronized (NamespaceNetwork.this) {
          selectedLinks.forEach(cuts::remove);
          updateLinks(selectedLinks);
        }
      }
    };
  }

  /** Sends the links' states to the forwarder, and returns how many packets they have dropped. */
  private synchronized long updateLinks(List<Link> selectedLinks) {
    List<String> requests =
        selectedLinks.stream().map(link -> MAPPER.valueToTree(getState(link)).toString()).toList();
    return forwarder.sendRequests(requests).stream().mapToLong(Long::parseLong).sum();
  }

  private LinkState getState(Link link) {
    long delayNanos = 0;
    long jitterNanos = 0;
    double lossProbability = 0;
    if (!link.isClientLink() && !getRegion(link.source()).equals(getRegion(link.destination()))) {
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
        providerCuts.contains(link));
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
