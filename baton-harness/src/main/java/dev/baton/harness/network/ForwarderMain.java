package dev.baton.harness.network;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.baton.harness.system.HelperProcess;
import dev.baton.harness.system.Libc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The process that creates the network namespaces and forwards every packet between them. It is
 * separate from the load generator, whose garbage collection pauses would look like partitions.
 *
 * <p>The arguments are a seed and one address for each namespace; the first namespace is the one in
 * which the process starts. The ready message holds the namespaces' paths. A request is either
 * {@link #RESET_PREFIX} and a namespace's index, or a {@link LinkState}, which is answered with the
 * link's {@link LinkCounters}.
 */
public final class ForwarderMain {
  static final String RESET_PREFIX = "reset ";

  private static final int MAX_QUEUE_BYTES = 16 << 20;
  private static final int MAX_TOTAL_QUEUE_BYTES = 512 << 20;

  // On few cores the forwarder competes with the servers, so it trades precision for CPU time.
  private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() > 4;
  private static final int LOOP_COUNT = HAS_SPARE_CORES ? 4 : 1;
  private static final long LOOP_INTERVAL_NANOS = HAS_SPARE_CORES ? 200_000 : 500_000;

  private final ObjectMapper mapper = new ObjectMapper();
  private final List<String> addresses;
  private final List<NetworkNamespace> namespaces = new ArrayList<>();
  private final LinkForwarder[][] links;

  private ForwarderMain(List<String> addresses) {
    this.addresses = addresses;
    links = new LinkForwarder[addresses.size()][addresses.size()];
    for (int index = 0; index < addresses.size(); index++) {
      namespaces.add(createNamespace(index));
    }
  }

  public static void main(String[] arguments) throws IOException {
    var forwarder = new ForwarderMain(List.of(arguments).subList(1, arguments.length));
    forwarder.startLinks(new SplittableRandom(Long.parseLong(arguments[0])));
    HelperProcess.serveRequests(
        forwarder.namespaces.stream().map(NetworkNamespace::getPath).collect(joining(" ")),
        forwarder::handleRequest);
  }

  private NetworkNamespace createNamespace(int index) {
    if (index > 0) {
      Libc.unshare(Libc.CLONE_NEWNET);
    }
    return new NetworkNamespace(addresses, index);
  }

  private void startLinks(SplittableRandom random) {
    int linkCount = links.length * (links.length - 1);
    ListMultimap<Integer, LinkForwarder> linksByLoop = ArrayListMultimap.create();
    for (int source = 0; source < links.length; source++) {
      for (int destination = 0; destination < links.length; destination++) {
        if (source != destination) {
          links[source][destination] =
              new LinkForwarder(
                  namespaces.get(source).getTunnelDescriptor(destination),
                  namespaces.get(destination).getTunnelDescriptor(source),
                  Math.min(MAX_QUEUE_BYTES, MAX_TOTAL_QUEUE_BYTES / linkCount),
                  new LinkState(source, destination, 0, 0, 0, false, null),
                  random.split());
          linksByLoop.put(linksByLoop.size() % LOOP_COUNT, links[source][destination]);
        }
      }
    }
    for (int index : linksByLoop.keySet()) {
      Thread.ofPlatform()
          .daemon()
          .name("forwarder-" + index)
          .start(new ForwardingLoop(linksByLoop.get(index), LOOP_INTERVAL_NANOS));
    }
  }

  private String handleRequest(String request) throws IOException {
    if (request.startsWith(RESET_PREFIX)) {
      int index = Integer.parseInt(request.substring(RESET_PREFIX.length()));
      namespaces.get(index).replaceWith(createNamespace(index));
      return "done";
    }
    LinkState state = mapper.readValue(request, LinkState.class);
    LinkForwarder link = links[state.source()][state.destination()];
    link.setState(state);
    return mapper.writeValueAsString(link.getCounters());
  }
}
