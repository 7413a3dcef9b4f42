package dev.baton.transport;

import dev.baton.protocol.FormatRange;
import dev.baton.protocol.PeerHello;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps servers whose configurations or formats are incompatible from exchanging requests. */
final class Handshake {

  private Handshake() {}

  static PeerHello createHello(TransportConfig config, String targetName) {
    FormatRange formats = config.formats().get();
    return PeerHello.newBuilder()
        .setFormatVersion(formats.newest())
        .setOldestFormatVersion(formats.oldest())
        .setClusterName(config.clusterName())
        .setShardCount(config.shardCount())
        .setSenderName(config.nodeName())
        .setTargetName(targetName)
        .build();
  }

  /** Returns why the server with {@code config} refuses {@code hello}, or null if it accepts. */
  static @Nullable String findMismatch(
      TransportConfig config, Set<String> peerNames, PeerHello hello) {
    FormatRange formats = config.formats().get();
    var peerFormats =
        FormatRange.fromHello(hello.getOldestFormatVersion(), hello.getFormatVersion());
    if (formats.negotiateVersion(peerFormats).isEmpty()) {
      return formatMismatch("format_version", peerFormats, formats)
          + "; these two releases cannot run in one cluster, see the upgrade steps in CHANGELOG.md";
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
    if (!peerNames.contains(hello.getSenderName())) {
      return formatMismatch(
          "sender node",
          hello.getSenderName(),
          "one of " + peerNames + "; see 'baton cluster add-node'");
    }
    return null;
  }

  private static String formatMismatch(String key, Object actual, Object expected) {
    return "%s=%s, expected %s".formatted(key, actual, expected);
  }
}
