package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.SecurityConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.TestNodes;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NodeAddressesTest {
  @Test
  void advertisesNeitherOutdatedNorMalformedAddresses() {
    var nodes = TestNodes.createNodes(1, 1, 1);
    var security = new SecurityConfig(SecurityConfig.Mode.INSECURE, null, null);
    var config =
        new ClusterConfig("test", null, 1, null, null, null, nodes, security, Map.of(), null);
    Membership.Builder membership = InitialMembership.createProposal(nodes, 1).toBuilder();
    membership.getMembersBuilder(0).setAddress("saved.test:7100");
    membership.addMembersBuilder().setName("a3").setRegion("a").setAddress("127.0.1:7100");

    Map<String, String> urls =
        new NodeAddresses(config, membership.build())
            .listServerUrls(
                name -> name.equals("b1") ? Optional.of("reported.test:7100") : Optional.empty());

    assertThat(urls)
        .isEqualTo(
            Map.of(
                "a1", "http://saved.test:7100",
                "b1", "http://reported.test:7100",
                "c1", "http://c1:7100"));
  }
}
