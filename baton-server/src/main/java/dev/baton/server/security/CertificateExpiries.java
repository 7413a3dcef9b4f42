package dev.baton.server.security;

import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ProviderTlsConfig;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds when certificates expire, in Unix milliseconds. */
final class CertificateExpiries {
  private CertificateExpiries() {}

  /** A chain is valid until its first certificate expires. */
  static long getExpiryMillis(List<X509Certificate> chain) {
    return chain.stream()
        .mapToLong(link -> link.getNotAfter().toInstant().toEpochMilli())
        .min()
        .orElseThrow();
  }

  /** Returns the expiry of each provider's client certificate, under "provider:NAME". */
  static Map<String, Long> readProviderExpiries(Map<String, ProviderConfig> providers) {
    Map<String, Long> expiries = new HashMap<>();
    providers.forEach(
        (name, provider) -> {
          ProviderTlsConfig tls = provider.tls();
          if (tls != null && tls.certificateFile() != null) {
            expiries.put(
                "provider:" + name,
                getExpiryMillis(PemFiles.readCertificateBlocks(tls.certificateFile())));
          }
        });
    return expiries;
  }
}
