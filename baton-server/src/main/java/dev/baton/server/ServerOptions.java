package dev.baton.server;

import com.google.common.net.HostAndPort;
import dev.baton.server.config.NodeConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one server process that are not part of the cluster configuration.
 *
 * @param listenAddress replaces the host of the node's address for binding, and its port if it has
 *     one
 * @see dev.baton.replica.JournalOptions
 */
public record ServerOptions(
    String nodeName,
    Path dataDirectory,
    Path markerDirectory,
    boolean diskConfirmedCurrent,
    @Nullable HostAndPort listenAddress) {
  public ServerOptions {
    if (listenAddress != null) {
      NodeConfig.checkAddress("--listen", listenAddress.withDefaultPort(1));
    }
  }

  /** For a server that listens on its node's address. */
  public ServerOptions(
      String nodeName, Path dataDirectory, Path markerDirectory, boolean diskConfirmedCurrent) {
    this(nodeName, dataDirectory, markerDirectory, diskConfirmedCurrent, null);
  }

  HostAndPort resolveListenAddress(NodeConfig node) {
    return listenAddress == null
        ? node.address()
        : listenAddress.withDefaultPort(node.address().getPort());
  }
}
