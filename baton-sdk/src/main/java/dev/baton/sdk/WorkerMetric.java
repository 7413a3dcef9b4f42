package dev.baton.sdk;

import java.util.function.DoubleSupplier;

/**
 * A measurement of a {@link BatonWorker}, to be registered with any metrics library.
 *
 * @param name in Prometheus style, without a counter's {@code _total} suffix
 * @param reader returns the current value without blocking, on any thread
 */
public record WorkerMetric(String name, String description, Kind kind, DoubleSupplier reader) {
  /** A counter only increases. */
  public enum Kind {
    GAUGE,
    COUNTER
  }

  public double readValue() {
    return reader.getAsDouble();
  }
}
