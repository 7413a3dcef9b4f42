package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validation that the configuration records share. Every message names the key. */
final class ConfigChecks {
  /** Timeouts are compared in nanoseconds, which overflow after 292 years. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(36_500);

  private ConfigChecks() {}

  static void checkPresent(String key, @Nullable Object value) {
    checkArgument(value != null, "%s is required", key);
  }

  static void checkPositive(String key, @Nullable Integer value) {
    checkArgument(value == null || value > 0, "%s=%s must be positive", key, value);
  }

  static void checkPositive(String key, Duration value) {
    checkArgument(value.isPositive(), "%s=%sms must be positive", key, value.toMillis());
  }

  static void checkTimeout(String key, Duration value) {
    checkPositive(key, value);
    checkArgument(
        value.compareTo(MAX_TIMEOUT) <= 0, "%s must not exceed %sd", key, MAX_TIMEOUT.toDays());
  }

  static void checkStatusCodes(String key, Set<Integer> statusCodes, int minimum) {
    for (Integer statusCode : statusCodes) {
      checkArgument(
          statusCode != null && statusCode >= minimum && statusCode <= 599,
          "%s contains %s, expected status codes from %s to 599",
          key,
          statusCode,
          minimum);
    }
  }

  static void checkHttpUrl(String key, URI url) {
    checkPresent(key, url);
    checkArgument(url.getRawUserInfo() == null, "%s must not contain credentials", key);
    checkArgument(
        ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
            && url.getHost() != null
            && url.getPort() <= 65_535
            && url.getRawFragment() == null,
        "%s=%s must be an http or https URL with a host and no fragment",
        key,
        url);
  }

  static void checkHeaderName(String key, @Nullable String name) {
    checkArgument(
        name == null || HttpSyntax.isToken(name), "%s: '%s' is not a valid header name", key, name);
  }

  static void checkMethod(String key, @Nullable String method) {
    checkArgument(
        method == null || HttpSyntax.isMethod(method),
        "%s=%s must be an upper-case HTTP method",
        key,
        method);
  }

  static void checkJsonPointer(String key, String pointer) {
    checkArgument(
        pointer.isEmpty() || pointer.startsWith("/"),
        "%s: '%s' must be a JSON Pointer, such as /reference",
        key,
        pointer);
  }

  static Map<String, String> copyMap(String key, @Nullable Map<String, String> map) {
    if (map == null) {
      return Map.of();
    }
    map.forEach((name, value) -> checkPresent(key + "." + name, value));
    return ImmutableMap.copyOf(map);
  }

  static <T> List<T> copyList(String key, @Nullable List<T> list) {
    if (list == null) {
      return List.of();
    }
    checkArgument(list.stream().allMatch(Objects::nonNull), "%s has an empty element", key);
    return List.copyOf(list);
  }
}
