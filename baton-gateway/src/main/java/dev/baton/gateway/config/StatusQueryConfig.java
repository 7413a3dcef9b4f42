package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * How to ask the provider for the result of an effect key.
 *
 * @param path relative to {@code base_url}
 * @param body a JSON request body, or empty
 * @param maxPerSecond a limit for the whole cluster
 * @param rules map replies to states; empty selects the standard reply format
 */
public record StatusQueryConfig(
    String method, String path, String body, Integer maxPerSecond, List<StatusQueryRule> rules) {
  /** The text in {@code path} and {@code body} that the effect key replaces. */
  public static final String KEY_PLACEHOLDER = "{key}";

  public StatusQueryConfig {
    method = requireNonNullElse(method, "GET");
    body = requireNonNullElse(body, "");
    maxPerSecond = requireNonNullElse(maxPerSecond, 10);
    rules = ConfigChecks.copyList("status_query.rules", rules);
    ConfigChecks.checkMethod("status_query.method", method);
    ConfigChecks.checkPresent("status_query.path", path);
    checkArgument(
        HttpSyntax.isRequestTarget(path.replace(KEY_PLACEHOLDER, "key")),
        "status_query.path=%s must start with / and be percent-encoded",
        path);
    checkArgument(
        path.contains(KEY_PLACEHOLDER) || body.contains(KEY_PLACEHOLDER),
        "status_query.path=%s or status_query.body must contain %s",
        path,
        KEY_PLACEHOLDER);
    ConfigChecks.checkPositive("status_query.max_per_second", maxPerSecond);
  }
}
