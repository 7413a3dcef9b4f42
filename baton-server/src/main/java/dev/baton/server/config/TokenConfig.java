package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A bearer token. The configuration holds only its digest, so it is not a secret.
 *
 * @param name journaled as the actor of the holder's actions
 * @param provider the provider of a webhook token
 */
public record TokenConfig(String name, Role role, @Nullable String provider, String sha256) {
  private static final Pattern SHA256_PATTERN = Pattern.compile("[0-9a-f]{64}");

  public TokenConfig {
    NameChecks.checkName("name", name);
    checkArgument(role != null, "role is required");
    checkArgument(
        (role == Role.WEBHOOK) == (provider != null),
        "provider is required for role=webhook, and not allowed for any other role");
    checkArgument(
        sha256 != null && SHA256_PATTERN.matcher(sha256).matches(),
        "sha256 must be the token's digest as 64 lower-case hexadecimal digits");
  }
}
