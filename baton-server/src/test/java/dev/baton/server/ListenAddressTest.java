package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.server.config.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListenAddressTest extends ServerTestBase {
  @Test
  void bindsBothPortsAtTheListenAddressInsteadOfTheAdvertisedOne() throws Exception {
    List<NodeConfig> nodes = InProcessCluster.allocateNodes("a1", "b1", "c1", "a2");
    InProcessCluster cluster = createCluster("cluster", nodes.subList(0, 3));
    int advertisedPort = nodes.getFirst().address().getPort();
    HostAndPort listenAddress = nodes.getLast().address();

    cluster.startServer("a1", cluster.getConfig(), listenAddress);

    assertThat(List.of(listenAddress.getPort(), listenAddress.getPort() + 1))
        .noneMatch(LoopbackPorts::isPortFree);
    assertThat(List.of(advertisedPort, advertisedPort + 1)).allMatch(LoopbackPorts::isPortFree);
  }

  @Test
  void portDefaultsToTheAdvertisedOneAndLeavesRoomForThePeerPort() {
    var node = new NodeConfig("a1", "a", HostAndPort.fromString("a1.example.com:7100"));

    assertThat(createOptions("0.0.0.0").resolveListenAddress(node)).hasToString("0.0.0.0:7100");
    assertThat(createOptions("::").resolveListenAddress(node)).hasToString("[::]:7100");
    assertThatThrownBy(() -> createOptions("0.0.0.0:65535")).hasMessageContaining("--listen=");
  }

  private ServerOptions createOptions(String listenAddress) {
    return new ServerOptions(
        "a1", directory, directory, false, HostAndPort.fromString(listenAddress));
  }
}
