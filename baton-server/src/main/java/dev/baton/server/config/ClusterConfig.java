package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.protocol.Limits;
import dev.baton.replica.JournalOptions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that all servers of a cluster share.
 *
 * @param clusterId the ID of the existing cluster, in hexadecimal. Without it, the nodes create a
 *     cluster if none of them knows one.
 * @param retention how long a finished task is kept
 * @param idRetention how long the ID of a finished task is refused for a new task
 * @param snapshotIntervalBytes the growth of the log after which a snapshot is taken
 */
public record ClusterConfig(
    String clusterName,
    @Nullable String clusterId,
    Integer shardCount,
    Duration retention,
    Duration idRetention,
    Long snapshotIntervalBytes,
    List<NodeConfig> nodes,
    SecurityConfig security,
    Map<String, ProviderConfig> providers,
    @Nullable TracingConfig tracing) {

  private static final int MAX_SHARD_COUNT = 1024;
  public static final int DEFAULT_SHARD_COUNT = 24;
  private static final int SHARDS_PER_SERVER = 4;

  public ClusterConfig {
    shardCount = requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT);
    retention = requireNonNullElse(retention, Duration.ofHours(24));
    idRetention = requireNonNullElse(idRetention, Comparators.max(retention, Duration.ofDays(7)));
    snapshotIntervalBytes =
        requireNonNullElse(snapshotIntervalBytes, JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
    providers = requireNonNullElse(providers, Map.of());

    NameChecks.checkName("cluster_name", clusterName);
    checkArgument(
        clusterId == null || clusterId.matches("[0-9a-f]{16}"),
        "cluster_id=%s must be the 16 hexadecimal digits that `baton cluster status` shows, in quotes",
        clusterId);
    checkArgument(
        shardCount >= 1 && shardCount <= MAX_SHARD_COUNT,
        "shard_count=%s must be from 1 to %s",
        shardCount.intValue(),
        MAX_SHARD_COUNT);
    checkArgument(retention.isPositive(), "retention must be positive");
    checkArgument(
        idRetention.compareTo(retention) >= 0,
        "id_retention=%ss must not be shorter than retention=%ss",
        idRetention.toSeconds(),
        retention.toSeconds());
    checkArgument(
        snapshotIntervalBytes > 0,
        "snapshot_interval_bytes=%s must be positive",
        snapshotIntervalBytes);
    checkNodes(nodes);
    checkArgument(
        security != null,
        "security is required. Run 'baton cluster init' to create certificates and tokens, or write 'security: {mode: insecure}'");
    providers.keySet().forEach(name -> NameChecks.checkName("providers", name));
    for (TokenConfig token : security.tokens()) {
      checkArgument(
          token.provider() == null || providers.containsKey(token.provider()),
          "security.tokens: token %s has provider=%s, expected one of %s",
          token.name(),
          token.provider(),
          providers.keySet());
    }
  }

  /** Returns the {@code shard_count} for a new cluster of that size. See journal/growth.md. */
  public static int selectShardCount(int serverCount) {
    return Math.clamp((long) SHARDS_PER_SERVER * serverCount, DEFAULT_SHARD_COUNT, MAX_SHARD_COUNT);
  }

  /**
   * Returns the node named {@code nodeName}.
   *
   * @throws IllegalArgumentException if there is none
   */
  public NodeConfig getNode(String nodeName) {
    for (NodeConfig node : nodes) {
      if (node.name().equals(nodeName)) {
        return node;
      }
    }
    throw new IllegalArgumentException(
        "node=%s is not in the configuration, expected one of %s"
            .formatted(nodeName, nodes.stream().map(NodeConfig::name).toList()));
  }

  public @Nullable Long findClusterId() {
    return clusterId == null ? null : HexFormat.fromHexDigitsToLong(clusterId);
  }

  private static void checkNodes(List<NodeConfig> nodes) {
    checkArgument(nodes != null, "nodes is required");
    NameChecks.checkUnique("nodes", "name", nodes, NodeConfig::name);
    List<String> regions = nodes.stream().map(NodeConfig::region).distinct().toList();
    checkArgument(
        regions.size() == Limits.REGION_COUNT,
        "nodes must be in exactly %s regions, but are in %s",
        Limits.REGION_COUNT,
        regions);
    for (int index = 0; index < nodes.size(); index++) {
      NodeConfig node = nodes.get(index);
      for (NodeConfig earlierNode : nodes.subList(0, index)) {
        checkArgument(
            !node.sharesPortWith(earlierNode),
            "nodes.%s.address=%s overlaps address=%s of node %s, because a node uses %s consecutive ports",
            index,
            node.address(),
            earlierNode.address(),
            earlierNode.name(),
            NodeConfig.PORT_COUNT);
      }
    }
  }
}
