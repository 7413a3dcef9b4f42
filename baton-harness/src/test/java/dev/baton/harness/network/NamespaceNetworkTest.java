package dev.baton.harness.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.harness.system.Commands;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.system.SandboxedMain;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No port is open, so a working link answers with a reset and a cut link with nothing. */
class NamespaceNetworkTest {
  private static final HostId A1 = new HostId("a", 1);
  private static final HostId B1 = new HostId("b", 1);
  private static final Duration ROUND_TRIP = Duration.ofMillis(400);

  @Test
  void delaysAndCutsLinks() throws IOException {
    SandboxedMain.runMain(NamespaceNetworkTest.class, NamespaceNetwork.TUN_DEVICE);
  }

  public static void main(String[] arguments) throws IOException {
    var spec =
        new NetworkSpec(
            Map.of("a-b", ROUND_TRIP, "b-c", Duration.ZERO, "a-c", Duration.ZERO),
            Duration.ZERO,
            0);
    try (var network = new NamespaceNetwork(Topology.listHosts(1), spec, 1)) {
      String address = network.getHostAddress(A1);
      Network.Cut slowPeers =
          network.degradeLinks(
              List.of(B1), LinkKind.PEERS, new LinkDegradation(ROUND_TRIP.toNanos() / 4, 0, 0));
      Commands.runCommand(
          Commands.joinWords(
              network.getCommandPrefix(B1),
              JavaCommand.buildCommand(
                  List.of(), RoundTripProbe.class.getName(), List.of(address))));

      assertThat(slowPeers.hasTakenEffect()).isTrue();
      slowPeers.restoreLinks();

      Network.Cut crash = network.disconnectHosts(List.of(A1));
      assertSilent(address, 1);
      assertReachable(network.getHostAddress(B1), 1);
      assertThat(crash.hasTakenEffect()).isTrue();
      network.resetHost(A1);
      crash.restoreLinks();

      assertDegradationAffectsOnlyProviders(network, address);

      Network.Cut providerCut = network.cutProviders(List.of(A1));
      assertReachable(address, 1);
      assertThat(providerCut.hasTakenEffect()).isFalse();
      assertSilent(address, Topology.FIRST_PROVIDER_PORT);
      assertThat(providerCut.hasTakenEffect()).isTrue();
    }
  }

  private static void assertDegradationAffectsOnlyProviders(Network network, String address) {
    var delay = new LinkDegradation(ROUND_TRIP.toNanos() / 2, 0, 0);
    Network.Cut slowLink = network.degradeLinks(List.of(A1), LinkKind.PROVIDERS, delay);
    assertReachable(address, 1);
    assertThat(slowLink.hasTakenEffect()).isFalse();
    long startNanos = System.nanoTime();
    assertReachable(address, Topology.FIRST_PROVIDER_PORT);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(ROUND_TRIP);
    assertThat(slowLink.hasTakenEffect()).isTrue();
    assertThat(network.countMeanLinkBytes(List.of(A1), LinkKind.PROVIDERS)).isPositive();
    slowLink.restoreLinks();

    for (var degradation : List.of(new LinkDegradation(0, 1, 0), new LinkDegradation(0, 0, 100))) {
      Network.Cut cut = network.degradeLinks(List.of(A1), LinkKind.PROVIDERS, degradation);
      assertSilent(address, Topology.FIRST_PROVIDER_PORT);
      assertReachable(address, 1);
      cut.restoreLinks();
      assertReachable(address, Topology.FIRST_PROVIDER_PORT);
    }
  }

  static final class RoundTripProbe {
    public static void main(String[] arguments) {
      assertReachable(arguments[0], 1);
      long startNanos = System.nanoTime();
      assertReachable(arguments[0], 1);
      // The degradation adds half of the round trip.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(ROUND_TRIP.plus(ROUND_TRIP.dividedBy(2)));
    }
  }

  private static void assertReachable(String address, int port) {
    assertThatThrownBy(() -> connect(address, port, 20_000)).isInstanceOf(ConnectException.class);
  }

  private static void assertSilent(String address, int port) {
    assertThatThrownBy(() -> connect(address, port, 500))
        .isInstanceOf(SocketTimeoutException.class);
  }

  private static void connect(String address, int port, int timeoutMillis) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(InetAddress.ofLiteral(address), port), timeoutMillis);
    }
  }
}
