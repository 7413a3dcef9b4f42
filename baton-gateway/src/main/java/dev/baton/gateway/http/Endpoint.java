package dev.baton.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ProviderTlsConfig;
import dev.baton.gateway.config.ProxyConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A server and the settings for connections to it.
 *
 * @param httpVersion "1.1" or "2"; null selects ALPN with TLS and HTTP/1.1 without
 * @param deduplicatedMethods the methods of the requests that the server applies only once
 */
public record Endpoint(
    URI url,
    HostResolver resolver,
    ConfirmedUploads confirmedUploads,
    @Nullable String httpVersion,
    @Nullable SslContext sslContext,
    @Nullable ProxyConfig proxy,
    Duration connectTimeout,
    Duration requestTimeout,
    Duration idleTimeout,
    int maxConnectionCount,
    int maxRequestsPerConnection,
    Set<String> deduplicatedMethods) {

  /**
   * Reads the TLS files of {@code config}, and throws IllegalArgumentException if they are invalid.
   */
  public static Endpoint createEndpoint(
      URI url,
      @Nullable String httpVersion,
      ProviderConfig config,
      HostResolver resolver,
      ConfirmedUploads confirmedUploads) {
    SslContext sslContext =
        url.getScheme().equals("https") ? createSslContext(httpVersion, config.tls()) : null;
    return new Endpoint(
        url,
        resolver,
        confirmedUploads,
        httpVersion,
        sslContext,
        config.proxy(),
        config.connectTimeout(),
        config.requestTimeout(),
        config.idleTimeout(),
        config.maxConnectionsPerServer(),
        config.maxRequestsPerConnection(),
        config.getDeduplicatedMethods());
  }

  Endpoint withMaxConnectionCount(int count) {
    return new Endpoint(
        url,
        resolver,
        confirmedUploads,
        httpVersion,
        sslContext,
        proxy,
        connectTimeout,
        requestTimeout,
        idleTimeout,
        count,
        maxRequestsPerConnection,
        deduplicatedMethods);
  }

  boolean deduplicates() {
    return !deduplicatedMethods.isEmpty();
  }

  /** Returns whether abandoning an unanswered request loses nothing. A GET is taken for a query. */
  boolean isRepeatable(String method) {
    return deduplicatedMethods.contains(method) || (deduplicates() && method.equals("GET"));
  }

  boolean mayUseHttp2() {
    return httpVersion == null ? sslContext != null : httpVersion.equals("2");
  }

  /** Returns the host that is resolved and connected to. A proxy resolves the server's host. */
  String getSocketHost() {
    return (proxy == null ? url : proxy.url()).getHost();
  }

  int getSocketPort() {
    return proxy == null ? getPort() : proxy.url().getPort();
  }

  int getPort() {
    int defaultPort = sslContext == null ? 80 : 443;
    return url.getPort() < 0 ? defaultPort : url.getPort();
  }

  private static SslContext createSslContext(
      @Nullable String httpVersion, @Nullable ProviderTlsConfig tls) {
    List<String> protocols =
        switch (httpVersion) {
          case null -> List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
          case "2" -> List.of(ApplicationProtocolNames.HTTP_2);
          default -> List.of(ApplicationProtocolNames.HTTP_1_1);
        };
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm("HTTPS")
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    protocols));
    try {
      if (tls != null && tls.caFile() != null) {
        builder.trustManager(tls.caFile().toFile());
      }
      if (tls != null && tls.certificateFile() != null) {
        builder.keyManager(
            tls.certificateFile().toFile(), requireNonNull(tls.privateKeyFile()).toFile());
      }
      return builder.build();
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException("tls: " + e.getMessage(), e);
    }
  }
}
