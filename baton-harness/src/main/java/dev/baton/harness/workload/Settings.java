package dev.baton.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Range;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Defaults and validation for settings records, to which Jackson passes null for an absent key. */
public final class Settings {
  public static final Range<Double> FRACTION = Range.closed(0.0, 1.0);
  public static final Range<Duration> POSITIVE_DURATION = Range.greaterThan(Duration.ZERO);

  private Settings() {}

  /** Returns {@code value}, or {@code defaultValue} if it is null, after a range check. */
  public static <T extends Comparable<? super T>> T resolveValue(
      String key, @Nullable T value, T defaultValue, Range<T> range) {
    T resolved = requireNonNullElse(value, defaultValue);
    checkArgument(range.contains(resolved), "%s=%s, expected a value in %s", key, resolved, range);
    return resolved;
  }

  /** Returns the settings that an empty mapping binds to. */
  public static <T extends Record> T createDefaults(Class<T> type) {
    return new ObjectMapper().convertValue(Map.of(), type);
  }
}
