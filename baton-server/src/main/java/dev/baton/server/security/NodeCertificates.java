package dev.baton.server.security;

import com.google.common.base.Throwables;
import dev.baton.server.config.ConfigException;
import dev.baton.server.config.TlsConfig;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.vertx.core.net.KeyCertOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathValidatorResult;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManagerFactory;

/** The TLS contexts of one server, from files that were checked to work together. */
record NodeCertificates(
    KeyCertOptions httpKeyCertificate,
    SslContext peerServerContext,
    SslContext peerClientContext,
    Map<String, Instant> expiriesByName) {
  private static final String PEER_PROTOCOL = "TLSv1.3";
  private static final char[] IN_MEMORY_PASSWORD = {};

  /** Throws {@link ConfigException} for files with which every handshake would fail. */
  static NodeCertificates loadCertificates(TlsConfig files) {
    List<X509Certificate> authorities = PemFiles.readCertificates(files.caFile());
    List<X509Certificate> chain = PemFiles.readCertificates(files.certificateFile());
    PrivateKey key = PemFiles.readPrivateKey(files.privateKeyFile());
    try {
      if (!Signatures.isKeyOfCertificate(key, chain.getFirst())) {
        throw new ConfigException(
            files.privateKeyFile(), "the key does not match " + files.certificateFile());
      }
      X509Certificate authority = validateChain(chain, authorities);
      KeyManagerFactory keyManagers = createKeyManagers(key, chain);
      return new NodeCertificates(
          KeyCertOptions.wrap(keyManagers),
          SslContextBuilder.forServer(keyManagers)
              .trustManager(authorities)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PEER_PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(keyManagers)
              .trustManager(authorities)
              .endpointIdentificationAlgorithm("HTTPS")
              .protocols(PEER_PROTOCOL)
              .build(),
          Map.of("node", getChainExpiry(chain), "authority", authority.getNotAfter().toInstant()));
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(
          files.certificateFile(),
          "the certificate cannot be used with %s and %s: %s"
              .formatted(files.caFile(), files.privateKeyFile(), e.getMessage()));
    }
  }

  /** Throws {@link ConfigException} unless a server at {@code host} could connect to itself. */
  void checkHandshake(TlsConfig files, String host) {
    try {
      var _ = InMemoryHandshake.runHandshake(peerClientContext, peerServerContext, host);
    } catch (DecoderException e) {
      throw new ConfigException(
          files.certificateFile(),
          "peers would refuse the certificate, which must name host=%s and allow server and client authentication: %s"
              .formatted(host, Throwables.getRootCause(e).getMessage()));
    }
  }

  private static Instant getChainExpiry(List<X509Certificate> chain) {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Returns the element of {@code authorities} that has issued {@code chain}. */
  private static X509Certificate validateChain(
      List<X509Certificate> chain, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    var parameters =
        new PKIXParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    var result =
        (PKIXCertPathValidatorResult)
            CertPathValidator.getInstance("PKIX")
                .validate(
                    CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
    return result.getTrustAnchor().getTrustedCert();
  }

  private static KeyManagerFactory createKeyManagers(PrivateKey key, List<X509Certificate> chain)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry("node", key, IN_MEMORY_PASSWORD, chain.toArray(X509Certificate[]::new));
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, IN_MEMORY_PASSWORD);
    return factory;
  }
}
