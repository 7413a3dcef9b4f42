package dev.baton.server.membership;

import com.google.common.net.HostAndPort;
import dev.baton.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;

/** Node configurations for tests that open no socket. */
public final class TestNodes {
  private TestNodes() {}

  /** Names the nodes a1, a2, b1 and so on. */
  public static List<NodeConfig> createNodes(int... countsByRegion) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < countsByRegion.length; regionIndex++) {
      String region = Character.toString('a' + regionIndex);
      for (int number = 1; number <= countsByRegion[regionIndex]; number++) {
        nodes.add(
            new NodeConfig(region + number, region, HostAndPort.fromParts(region + number, 7100)));
      }
    }
    return nodes;
  }
}
