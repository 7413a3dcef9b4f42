package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.ClockOffsets;
import dev.baton.protocol.ClockReading;
import dev.baton.protocol.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log time of one term. It runs on the monotonic clock and is never adjusted, so no timer or
 * retention ends early. Wall clocks move only the calendar time.
 */
final class ShardClock {
  private static final long SAMPLING_INTERVAL_MILLIS = 1_000;
  private static final int REGION_COUNT = 3;

  /** Keeps the samples' rounding errors from moving the calendar time backward. */
  private static final long MAX_CALENDAR_LEAD_MILLIS = 100;

  private final String region;
  private final ShardEnvironment environment;
  private final long startMillis;
  private final long startNanos;
  private long calendarOffsetMillis;

  /** An upper bound of real time minus log time, unless two wall clocks are behind. */
  private long maxCalendarOffsetMillis;

  private Map<String, ClockReading> jointReadings;
  private @Nullable ClockOffsets unproposedOffsets;
  private long nextSamplingMillis;
  private long lastStampNanos;

  ShardClock(
      String region, ShardEnvironment environment, long startMillis, ClockOffsets previousOffsets) {
    this.region = region;
    this.environment = environment;
    this.startMillis = startMillis;
    calendarOffsetMillis = previousOffsets.getCalendarOffsetMillis();
    jointReadings = previousOffsets.getJointReadingsMap();
    startNanos = environment.monotonicClock().getNanos();
    lastStampNanos = startNanos;
    nextSamplingMillis = startMillis;
    sampleWallClocks();
  }

  long getMillis() {
    return startMillis + NANOSECONDS.toMillis(environment.monotonicClock().getNanos() - startNanos);
  }

  /**
   * Returns the log time plus any real time that it has not counted since {@code step} became
   * uncertain, for deadlines that must never be missed.
   */
  long getLatestMillis(OpenStep step) {
    return getMillis()
        + Math.max(0, maxCalendarOffsetMillis - step.getRecord().getCalendarOffsetMillis());
  }

  long getCalendarMillis() {
    return getMillis() + calendarOffsetMillis;
  }

  long getLastStampNanos() {
    return lastStampNanos;
  }

  void stampEntry(LogEntry.Builder entry) {
    entry.setTimeMillis(getMillis());
    lastStampNanos = environment.monotonicClock().getNanos();
    if (unproposedOffsets != null) {
      entry.setClockOffsets(unproposedOffsets);
      unproposedOffsets = null;
    }
  }

  /** Does nothing until the sampling interval has passed. */
  void sampleWallClocks() {
    // Read first, so that a pause of this thread can only raise the upper bounds.
    long beforeMillis = getMillis();
    if (beforeMillis < nextSamplingMillis) {
      return;
    }
    List<PeerSampler.ClockSample> samples = WallClocks.listSamples(region, environment);
    long afterMillis = getMillis();
    nextSamplingMillis = afterMillis + SAMPLING_INTERVAL_MILLIS;
    long minOffsetMillis =
        WallClocks.computeLowMedian(
                samples.stream().mapToLong(PeerSampler.ClockSample::earliestMillis))
            - afterMillis;
    maxCalendarOffsetMillis =
        WallClocks.computeHighMedian(
                samples.stream().mapToLong(PeerSampler.ClockSample::latestMillis))
            - beforeMillis;
    boolean hasSecondClock = samples.size() > 1;
    if (hasSecondClock && calendarOffsetMillis < minOffsetMillis) {
      calendarOffsetMillis = minOffsetMillis;
    } else if (hasSecondClock
        && calendarOffsetMillis > maxCalendarOffsetMillis + MAX_CALENDAR_LEAD_MILLIS) {
      calendarOffsetMillis = maxCalendarOffsetMillis;
    }
    if (samples.size() >= REGION_COUNT) {
      jointReadings = convertToReadings(samples, afterMillis + 1 - beforeMillis);
    }
    ClockOffsets.Builder offsets =
        ClockOffsets.newBuilder()
            .setCalendarOffsetMillis(calendarOffsetMillis)
            .putAllJointReadings(jointReadings);
    samples.forEach(
        sample ->
            offsets.putMaxWallOffsetsMillis(sample.region(), sample.latestMillis() - beforeMillis));
    unproposedOffsets = offsets.build();
  }

  /** Returns bounds for the start of a sampling that took at most {@code durationMillis}. */
  private static Map<String, ClockReading> convertToReadings(
      List<PeerSampler.ClockSample> samples, long durationMillis) {
    Map<String, ClockReading> readings = new TreeMap<>();
    for (PeerSampler.ClockSample sample : samples) {
      readings.put(
          sample.region(),
          ClockReading.newBuilder()
              .setEarliestMillis(sample.earliestMillis() - durationMillis)
              .setLatestMillis(sample.latestMillis())
              .build());
    }
    return readings;
  }
}
