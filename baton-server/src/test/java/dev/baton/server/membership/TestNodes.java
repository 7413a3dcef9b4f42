package dev.baton.server.membership;

import com.google.common.net.HostAndPort;
import dev.baton.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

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

  /**
   * Returns, for each server outside {@code region}, how many of that region's shards it follows.
   */
  static IntStream countFollowers(Placement placement, String region) {
    List<Integer> shards =
        placement.filterShards(
            shard -> placement.getRegion(placement.getPreferredLeader(shard)).equals(region));
    return placement.listActiveNames().stream()
        .filter(name -> !placement.getRegion(name).equals(region))
        .mapToInt(
            name -> (int) placement.listShards(name).stream().filter(shards::contains).count());
  }
}
