package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the throughput of a disk or link.
 *
 * @param fraction the limit as a fraction of the throughput just before the fault, which stays
 *     meaningful when the load or the system's efficiency changes
 */
record ThroughputCap(@Nullable Double megabytesPerSecond, @Nullable Double fraction) {
  private static final Duration CALIBRATION_TIME = Duration.ofSeconds(10);
  private static final double BYTES_PER_MEGABYTE = 1e6;

  ThroughputCap {
    checkArgument(
        megabytesPerSecond == null
            ? fraction != null && fraction > 0
            : fraction == null && megabytesPerSecond > 0,
        "throughput needs either a positive megabytes_per_second or a positive fraction");
  }

  Duration getCalibrationTime() {
    return fraction == null ? Duration.ZERO : CALIBRATION_TIME;
  }

  /** Returns the absolute cap, for which it may have to observe {@code byteCounter}. */
  ThroughputCap calibrateCap(DoubleSupplier byteCounter) throws InterruptedException {
    if (fraction == null) {
      return this;
    }
    double initialBytes = byteCounter.getAsDouble();
    Thread.sleep(CALIBRATION_TIME);
    double megabytes = (byteCounter.getAsDouble() - initialBytes) / BYTES_PER_MEGABYTE;
    checkState(
        megabytes > 0,
        "Cannot apply fraction=%s: no throughput was measured before the fault",
        fraction);
    return new ThroughputCap(fraction * megabytes / CALIBRATION_TIME.toSeconds(), null);
  }

  /** The cap must be absolute. */
  double computeBytesPerSecond() {
    return requireNonNull(megabytesPerSecond) * BYTES_PER_MEGABYTE;
  }

  String describeCap() {
    return fraction == null
        ? String.format(Locale.ROOT, "%.2f MB/s", megabytesPerSecond)
        : fraction + " of the throughput";
  }
}
