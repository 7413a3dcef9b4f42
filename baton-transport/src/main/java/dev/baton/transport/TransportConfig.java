package dev.baton.transport;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyPeerTransport}.
 *
 * @param address the peer port of {@code nodeName}
 * @param tls null for plaintext connections
 */
public record TransportConfig(
    String clusterName,
    int shardCount,
    String nodeName,
    InetSocketAddress address,
    @Nullable Tls tls,
    MembershipHolder membershipHolder) {

  /** Mutual TLS. The suppliers are called for each connection, so certificates can be reloaded. */
  public record Tls(Supplier<SslContext> serverContext, Supplier<SslContext> clientContext) {}

  /** May block on a DNS lookup. */
  static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }
}
