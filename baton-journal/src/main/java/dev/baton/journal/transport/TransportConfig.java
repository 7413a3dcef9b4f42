package dev.baton.journal.transport;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyPeerTransport}.
 *
 * @param addresses the peer port of every node by name, {@code nodeName} included; host names are
 *     resolved again for each connection
 * @param tls null for plaintext connections
 */
public record TransportConfig(
    String clusterName,
    int shardCount,
    String nodeName,
    Map<String, InetSocketAddress> addresses,
    @Nullable Tls tls) {

  /** Mutual TLS. The suppliers are called for each connection, so certificates can be reloaded. */
  public record Tls(Supplier<SslContext> serverContext, Supplier<SslContext> clientContext) {}

  InetSocketAddress getAddress(String name) {
    InetSocketAddress address = addresses.get(name);
    checkArgument(address != null, "Unknown node=%s, expected one of %s", name, addresses.keySet());
    return address;
  }

  /** May block on a DNS lookup. */
  InetSocketAddress resolveAddress(String name) {
    InetSocketAddress address = getAddress(name);
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }
}
