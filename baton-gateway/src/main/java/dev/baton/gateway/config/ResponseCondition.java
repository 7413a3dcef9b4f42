package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches a reply that satisfies every component that is set.
 *
 * @param headers the expected value of each header
 * @param json the expected value at each JSON Pointer of the body
 */
public record ResponseCondition(
    Set<Integer> statusCodes,
    Map<String, String> headers,
    Map<String, String> json,
    @Nullable String bodyContains) {
  /** The expected value that matches any value that is present and not null. */
  public static final String ANY_VALUE = "*";

  public ResponseCondition {
    headers = ConfigChecks.copyMap("when.headers", headers);
    json = ConfigChecks.copyMap("when.json", json);
    checkArgument(statusCodes != null && !statusCodes.isEmpty(), "when.status_codes is required");
    ConfigChecks.checkStatusCodes("when.status_codes", statusCodes, 200);
    headers.keySet().forEach(name -> ConfigChecks.checkHeaderName("when.headers", name));
    json.keySet().forEach(pointer -> ConfigChecks.checkJsonPointer("when.json", pointer));
  }
}
