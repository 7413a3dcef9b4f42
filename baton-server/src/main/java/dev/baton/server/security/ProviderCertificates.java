package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ProviderTlsConfig;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** Checks the client certificates that the gateway presents to providers. */
public final class ProviderCertificates {
  private ProviderCertificates() {}

  /**
   * Throws {@link ConfigException} for a private key with which every handshake would fail.
   *
   * @return the expiry of each client certificate, by provider name
   */
  public static Map<String, Instant> checkKeys(ClusterConfig config) {
    Map<String, Instant> expiries = new HashMap<>();
    for (Map.Entry<String, ProviderConfig> provider : config.providers().entrySet()) {
      ProviderTlsConfig tls = provider.getValue().tls();
      if (tls != null && tls.certificateFile() != null) {
        X509Certificate certificate =
            checkKey(tls.certificateFile(), requireNonNull(tls.privateKeyFile()));
        expiries.put(provider.getKey(), certificate.getNotAfter().toInstant());
      }
    }
    return expiries;
  }

  private static X509Certificate checkKey(Path certificateFile, Path keyFile) {
    try {
      PrivateKey key = PemFiles.readPrivateKey(keyFile);
      X509Certificate certificate = readLeafCertificate(certificateFile);
      if (!Signatures.isKeyOfCertificate(key, certificate)) {
        throw new ConfigException(keyFile, "the key does not match " + certificateFile);
      }
      return certificate;
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(
          keyFile, "the key cannot be used with " + certificateFile + ": " + e);
    }
  }

  /** The gateway accepts a file that also holds the key, which {@link PemFiles} does not. */
  private static X509Certificate readLeafCertificate(Path file)
      throws GeneralSecurityException, IOException {
    String text = Files.readString(file, ISO_8859_1);
    byte[] chain =
        text.substring(Math.max(0, text.indexOf("-----BEGIN CERTIFICATE"))).getBytes(ISO_8859_1);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(chain));
  }
}
