package dev.baton.harness.network;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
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
 * which the process starts. It prints each namespace's path, then answers every {@link LinkState}
 * on standard input with the number of packets that the link has dropped.
 */
public final class ForwarderMain {
  private ForwarderMain() {}

  public static void main(String[] arguments) throws IOException {
    List<String> addresses = List.of(arguments).subList(1, arguments.length);
    var namespaces = new ArrayList<NetworkNamespace>();
    int[][] tunnels = new int[addresses.size()][];
    for (int index = 0; index < addresses.size(); index++) {
      if (index > 0) {
        Libc.unshare(Libc.CLONE_NEWNET);
      }
      namespaces.add(new NetworkNamespace());
      tunnels[index] = createTunnels(namespaces.getLast(), index, addresses);
    }
    LinkForwarder[][] links = startLinks(tunnels, Long.parseLong(arguments[0]));

    var mapper = new ObjectMapper();
    HelperProcess.serveRequests(
        namespaces.stream().map(NetworkNamespace::getPath).collect(joining(" ")),
        request -> {
          LinkState state = mapper.readValue(request, LinkState.class);
          LinkForwarder link = links[state.source()][state.destination()];
          link.setState(state);
          return Long.toString(link.getDroppedPacketCount());
        });
  }

  /** Returns the namespace's TUN descriptors, indexed by peer. */
  private static int[] createTunnels(
      NetworkNamespace namespace, int index, List<String> addresses) {
    int[] tunnels = new int[addresses.size()];
    for (int peer = 0; peer < addresses.size(); peer++) {
      if (peer != index) {
        tunnels[peer] =
            namespace.createTunnel("tun" + peer, addresses.get(index), addresses.get(peer));
      }
    }
    return tunnels;
  }

  private static LinkForwarder[][] startLinks(int[][] tunnels, long seed) {
    var random = new SplittableRandom(seed);
    var links = new LinkForwarder[tunnels.length][tunnels.length];
    for (int source = 0; source < tunnels.length; source++) {
      for (int destination = 0; destination < tunnels.length; destination++) {
        if (source != destination) {
          links[source][destination] =
              new LinkForwarder(
                  tunnels[source][destination],
                  tunnels[destination][source],
                  new LinkState(source, destination, 0, 0, 0, false),
                  random.split());
          Thread.ofPlatform()
              .daemon()
              .name("link-%d-%d".formatted(source, destination))
              .start(links[source][destination]);
        }
      }
    }
    return links;
  }
}
