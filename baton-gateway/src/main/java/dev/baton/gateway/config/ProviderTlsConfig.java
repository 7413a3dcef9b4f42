package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * PEM files for connections to a provider.
 *
 * @param caFile the trusted certificates; null selects the JDK's trust store
 * @param certificateFile the client certificate chain for mutual TLS
 * @param privateKeyFile the client's PKCS #8 key
 */
public record ProviderTlsConfig(
    @Nullable Path caFile, @Nullable Path certificateFile, @Nullable Path privateKeyFile) {
  public ProviderTlsConfig {
    checkArgument(
        (certificateFile == null) == (privateKeyFile == null),
        "tls.certificate_file=%s and tls.private_key_file=%s must be set together",
        certificateFile,
        privateKeyFile);
  }
}
