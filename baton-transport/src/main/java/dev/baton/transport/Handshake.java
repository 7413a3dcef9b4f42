package dev.baton.transport;

import dev.baton.protocol.PeerHello;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps servers whose configurations or formats are incompatible from exchanging requests. */
final class Handshake {
  static final int FORMAT_VERSION = 5;

  private static final String FORMAT_KEY = "format_version";
  private static final String UPGRADE_HINT =
      "; these two releases cannot run in one cluster, see the upgrade steps in CHANGELOG.md";

  private Handshake() {}

  static PeerHello createHello(TransportConfig config, String targetName) {
    return PeerHello.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setClusterName(config.clusterName())
        .setShardCount(config.shardCount())
        .setSenderName(config.nodeName())
        .setTargetName(targetName)
        .setMembership(config.membershipHolder().getMembership())
        .build();
  }

  /**
   * Returns why the server with {@code config} refuses {@code hello}, or null if it accepts. The
   * membership in {@code hello} can extend {@code peerNames}.
   */
  static @Nullable String findMismatch(
      TransportConfig config, Set<String> peerNames, PeerHello hello) {
    if (hello.getFormatVersion() != FORMAT_VERSION) {
      return formatMismatch(FORMAT_KEY, hello.getFormatVersion(), FORMAT_VERSION) + UPGRADE_HINT;
    }
    if (!hello.getClusterName().equals(config.clusterName())) {
      return formatMismatch("cluster_name", hello.getClusterName(), config.clusterName());
    }
    if (hello.getShardCount() != config.shardCount()) {
      return formatMismatch("shard_count", hello.getShardCount(), config.shardCount());
    }
    if (!hello.getTargetName().equals(config.nodeName())) {
      return formatMismatch("target node", hello.getTargetName(), config.nodeName());
    }
    config.membershipHolder().offerMembership(hello.getMembership());
    long clusterId = config.membershipHolder().getMembership().getClusterId();
    long senderClusterId = hello.getMembership().getClusterId();
    if (clusterId != 0 && senderClusterId != 0 && senderClusterId != clusterId) {
      return formatMismatch(
          "cluster_id", "%016x".formatted(senderClusterId), "%016x".formatted(clusterId));
    }
    if (!peerNames.contains(hello.getSenderName())) {
      return formatMismatch(
          "sender node",
          hello.getSenderName(),
          "one of " + peerNames + "; see 'baton cluster add-node'");
    }
    return null;
  }

  /** Describes a peer's refusal with {@code mismatch}, in which it need not name a remedy. */
  static String describeRefusal(String mismatch) {
    boolean needsHint = mismatch.startsWith(FORMAT_KEY) && !mismatch.endsWith(UPGRADE_HINT);
    return "it refused this server's " + mismatch + (needsHint ? UPGRADE_HINT : "");
  }

  private static String formatMismatch(String key, Object actual, Object expected) {
    return "%s=%s, expected %s".formatted(key, actual, expected);
  }
}
