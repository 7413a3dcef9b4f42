package dev.baton.sdk;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a start request.
 *
 * @param timeout after which the task is compensated and fails, unless no step is left to stop
 * @param typeVersion 0 selects the highest version that a worker offers
 */
public record StartOptions(
    Map<String, String> labels, @Nullable Duration timeout, int typeVersion) {
  public static final StartOptions DEFAULT = new StartOptions(Map.of(), null, 0);

  public StartOptions withLabels(Map<String, String> labels) {
    return new StartOptions(Map.copyOf(labels), timeout, typeVersion);
  }

  public StartOptions withTimeout(Duration timeout) {
    return new StartOptions(labels, timeout, typeVersion);
  }

  public StartOptions withTypeVersion(int typeVersion) {
    return new StartOptions(labels, timeout, typeVersion);
  }
}
