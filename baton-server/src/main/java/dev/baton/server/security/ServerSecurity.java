package dev.baton.server.security;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.SecurityConfig;
import dev.baton.server.config.TlsConfig;
import dev.baton.server.config.TokenConfig;
import dev.baton.transport.TransportConfig;
import io.vertx.core.net.KeyCertOptions;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The current certificates and tokens of one server. Methods are thread-safe. */
public final class ServerSecurity {
  private final String nodeName;
  private final String host;
  private final boolean isSecure;
  private volatile Map<String, Principal> principalsByDigest = Map.of();
  private volatile @Nullable NodeCertificates certificates;
  private volatile Map<String, Instant> providerExpiries = Map.of();

  public ServerSecurity(ClusterConfig config, String nodeName) {
    this.nodeName = nodeName;
    this.host = config.getNode(nodeName).address().getHost();
    this.isSecure = config.security().mode() == SecurityConfig.Mode.SECURE;
    loadCredentials(config.security());
  }

  /** Replaces the tokens, and then the certificates unless it throws. The mode never changes. */
  public void loadCredentials(SecurityConfig config) {
    principalsByDigest =
        config.tokens().stream()
            .collect(
                toUnmodifiableMap(
                    TokenConfig::sha256,
                    token -> new Principal(token.name(), Set.of(token.role()), token.provider())));
    TlsConfig tls = config.tls();
    if (tls != null) {
      TlsConfig files = tls.resolveForNode(nodeName);
      NodeCertificates loaded = NodeCertificates.loadCertificates(files);
      loaded.checkHandshake(files, host);
      certificates = loaded;
    }
  }

  /** Records the expiry of the client certificates that the gateway has loaded. */
  public void setProviderExpiries(Map<String, Instant> expiriesByProvider) {
    providerExpiries = Map.copyOf(expiriesByProvider);
  }

  /** Returns the expiry of "node", "authority" and each "provider:NAME" that is in use. */
  public Map<String, Instant> getCertificateExpiries() {
    Map<String, Instant> expiries = new HashMap<>();
    providerExpiries.forEach((name, expiry) -> expiries.put("provider:" + name, expiry));
    if (isSecure) {
      expiries.putAll(getCertificates().expiriesByName());
    }
    return expiries;
  }

  public boolean isSecure() {
    return isSecure;
  }

  /** Returns the holder of {@code token}, or null if the token is required and not known. */
  public @Nullable Principal findPrincipal(String token) {
    // The lookup's timing depends on the digest, which reveals nothing about a valid token.
    return isSecure ? principalsByDigest.get(Tokens.computeDigest(token)) : Principal.ANONYMOUS;
  }

  /** Returns the mutual TLS settings of the peer port, or null in insecure mode. */
  public TransportConfig.@Nullable Tls getPeerTls() {
    return isSecure
        ? new TransportConfig.Tls(
            () -> getCertificates().peerServerContext(),
            () -> getCertificates().peerClientContext())
        : null;
  }

  /** Returns the key and certificate of the HTTP port. The mode must be secure. */
  public KeyCertOptions getHttpKeyCertificate() {
    return getCertificates().httpKeyCertificate();
  }

  private NodeCertificates getCertificates() {
    return requireNonNull(certificates, "There are no certificates in insecure mode");
  }
}
