package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encryption and authentication.
 *
 * @param tls null exactly if the mode is insecure
 */
public record SecurityConfig(Mode mode, @Nullable TlsConfig tls, List<TokenConfig> tokens) {
  /** Plaintext on every port, and every request has every role. */
  public static final SecurityConfig INSECURE = new SecurityConfig(Mode.INSECURE, null, List.of());

  /** Whether TLS and tokens are required. */
  public enum Mode {
    SECURE,
    INSECURE
  }

  public SecurityConfig {
    mode = requireNonNullElse(mode, Mode.SECURE);
    tokens = requireNonNullElse(tokens, List.of());
    if (mode == Mode.SECURE) {
      checkArgument(tls != null, "tls is required unless mode is insecure");
      checkArgument(!tokens.isEmpty(), "tokens is required unless mode is insecure");
    } else {
      checkArgument(
          tls == null && tokens.isEmpty(), "mode=insecure cannot be combined with tls or tokens");
    }
    NameChecks.checkUnique("tokens", "sha256", tokens, TokenConfig::sha256);
  }

  /** Returns the URL scheme of the HTTP API. */
  public String getUrlScheme() {
    return mode == Mode.SECURE ? "https" : "http";
  }
}
