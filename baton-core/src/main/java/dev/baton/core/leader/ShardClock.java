package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.ClockOffsets;
import dev.baton.protocol.FormatVersions;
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

  /** Keeps the samples' rounding errors from moving the calendar time backward. */
  private static final long MAX_CALENDAR_LEAD_MILLIS = 100;

  private final String region;
  private final ShardEnvironment environment;
  private final long startMillis;
  private final long startNanos;
  private long calendarOffsetMillis;

  /** An upper bound of real time minus log time, unless two wall clocks are behind. */
  private long maxCalendarOffsetMillis;

  /** By region. Until the first sampling, they are relative to the previous term's log time. */
  private Map<String, Long> maxWallOffsetsMillis;

  private @Nullable ClockOffsets unproposedOffsets;
  private long nextSamplingMillis;
  private long lastStampNanos;

  ShardClock(
      String region, ShardEnvironment environment, long startMillis, ClockOffsets previousOffsets) {
    this.region = region;
    this.environment = environment;
    this.startMillis = startMillis;
    calendarOffsetMillis = previousOffsets.getCalendarOffsetMillis();
    maxWallOffsetsMillis = previousOffsets.getMaxWallOffsetsMillisMap();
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

  long getLastStampNanos() {
    return lastStampNanos;
  }

  void stampEntry(LogEntry.Builder entry) {
    entry.setTimeMillis(getMillis());
    lastStampNanos = environment.monotonicClock().getNanos();
    if (unproposedOffsets != null && entry.getFormatVersion() > FormatVersions.OLDEST_LOG_ENTRY) {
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
    boolean isFirstSampling = nextSamplingMillis == startMillis;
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
    Map<String, Long> offsets = new TreeMap<>();
    samples.forEach(sample -> offsets.put(sample.region(), sample.latestMillis() - beforeMillis));
    addSilentRegion(offsets, isFirstSampling);
    maxWallOffsetsMillis = offsets;
    unproposedOffsets =
        ClockOffsets.newBuilder()
            .setCalendarOffsetMillis(calendarOffsetMillis)
            .putAllMaxWallOffsetsMillis(offsets)
            .build();
  }

  /**
   * Keeps the offset of the one region that does not answer. The log time that a change of term has
   * lost is the larger change of the other two offsets, so one clock's jump cannot lower it.
   */
  private void addSilentRegion(Map<String, Long> offsets, boolean isFirstSampling) {
    Map<String, Long> previous = maxWallOffsetsMillis;
    if (offsets.size() != 2 || !previous.keySet().containsAll(offsets.keySet())) {
      return;
    }
    long lostMillis =
        isFirstSampling
            ? offsets.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - requireNonNull(previous.get(entry.getKey())))
                .max()
                .orElseThrow()
            : 0;
    previous.forEach((name, offsetMillis) -> offsets.putIfAbsent(name, offsetMillis + lostMillis));
  }
}
