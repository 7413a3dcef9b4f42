package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.gateway.spi.Classification;
import org.jspecify.annotations.Nullable;

/**
 * Overrides the default classification of a reply.
 *
 * @param method restricts the rule to one method
 * @param path restricts the rule to one path relative to {@code base_url}; a segment that is an
 *     asterisk matches any segment
 */
public record ResponseRule(
    @Nullable String method,
    @Nullable String path,
    ResponseCondition when,
    Classification outcome) {
  public ResponseRule {
    ConfigChecks.checkMethod("response_rules.method", method);
    checkArgument(
        path == null || (HttpSyntax.isRequestTarget(path) && !path.contains("?")),
        "response_rules.path=%s must start with /, be percent-encoded and have no query",
        path);
    ConfigChecks.checkPresent("response_rules.when", when);
    ConfigChecks.checkPresent("response_rules.outcome", outcome);
  }
}
