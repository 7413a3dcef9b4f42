package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

<<<<<<< HEAD
import dev.baton.core.port.PeerSampler;
||||||| 866e7f8
=======
import dev.baton.core.port.Election;
import dev.baton.core.port.ReplicaSample;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.core.port.ShardEnvironment;
<<<<<<< HEAD
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.ClockOffsets;
import dev.baton.protocol.ClockReading;
import dev.baton.protocol.FormatVersions;
||||||| 866e7f8
import dev.baton.core.state.ShardState;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.protocol.LogEntry;
<<<<<<< HEAD
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
||||||| 866e7f8
=======
import dev.baton.protocol.ServerRecord;
import dev.baton.protocol.ServerSamples;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.ArrayList;
import java.util.List;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

/**
<<<<<<< HEAD
 * The log time of one term. It runs on the monotonic clock and is never adjusted, so no timer or
 * retention ends early. Wall clocks move only the calendar time.
||||||| 866e7f8
 * The source of a shard's log time. It follows the time in applied entries on the monotonic clock,
 * so that a jump of a wall clock, or a change of leader to a server whose wall clock differs,
 * neither fires timers early nor delays them. The wall clock sets it only when this process has not
 * seen the log advance in real time; otherwise it is approached gradually.
=======
 * Carries a shard's log time from one term to the next. See journal/shard-clock.md.
 *
 * <p>Invariant: log time never advances faster than real time, so no timer or retention ends early.
 * A term's clock runs on its leader's monotonic clock, and starts at a lower bound of what the
 * previous term's clock would show.
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
 */
<<<<<<< HEAD
final class ShardClock {
  private static final long SAMPLING_INTERVAL_MILLIS = 1_000;
  private static final int REGION_COUNT = 3;

  /** Keeps the samples' rounding errors from moving the calendar time backward. */
  private static final long MAX_CALENDAR_LEAD_MILLIS = 100;
||||||| 866e7f8
public final class ShardClock {
  private static final long MIN_OBSERVATION_MILLIS = 1_000;
  private static final long MAX_OFFSET_DIFFERENCE_MILLIS = 400;

  /** One millisecond of correction in each such interval is a rate of 500 parts per million. */
  private static final long SLEW_INTERVAL_MILLIS = 2_000;
=======
public final class ShardClock {
  /** Log time of format 3 followed one wall clock, and lagged it by less than this. */
  private static final long UNRECORDED_WALL_OFFSET_MILLIS = 1_000;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  private final String region;
  private final ShardEnvironment environment;
  private final long startMillis;
  private final long startNanos;
  private long calendarOffsetMillis;

<<<<<<< HEAD
  /** An upper bound of real time minus log time, unless two wall clocks are behind. */
  private long maxCalendarOffsetMillis;
||||||| 866e7f8
  /** Log time minus monotonic time. */
  private long offsetMillis;
=======
  /** Log time minus monotonic time, in {@link #offsetTerm}. */
  private long offsetMillis;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

<<<<<<< HEAD
  private Map<String, ClockReading> jointReadings;
  private @Nullable ClockOffsets unproposedOffsets;
  private long nextSamplingMillis;
  private long lastStampNanos;
||||||| 866e7f8
  private boolean isSynchronized;
  private long candidateOffsetMillis;
  private long candidateObservedAtMillis;
  private long slewedAtMillis;
=======
  private long offsetTerm = -1;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  ShardClock(
      String region, ShardEnvironment environment, long startMillis, ClockOffsets previousOffsets) {
    this.region = region;
    this.environment = environment;
<<<<<<< HEAD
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
||||||| 866e7f8
  }

  /**
   * Records another leader's entry. A replay of old entries does not synchronize the clock, because
   * their offsets do not stay the same over time.
   */
  public void observeEntry(LogEntry entry) {
    long entryTimeMillis = entry.getTimeMillis();
    long monotonicMillis = getMonotonicMillis();
    long entryOffsetMillis = entryTimeMillis - monotonicMillis;
    if (isSynchronized) {
      // An entry can only be late, so the highest offset of a term is the most accurate. A new
      // leader's clock is behind by such a delay, and its timers must not fire early here.
      long maxDecreaseMillis =
          entry.getSequence() == 1 ? MAX_OFFSET_DIFFERENCE_MILLIS : takeSlewMillis();
      offsetMillis = Math.max(offsetMillis - maxDecreaseMillis, entryOffsetMillis);
    } else if (Math.abs(entryOffsetMillis - candidateOffsetMillis) > MAX_OFFSET_DIFFERENCE_MILLIS) {
      candidateOffsetMillis = entryOffsetMillis;
      candidateObservedAtMillis = monotonicMillis;
    } else if (monotonicMillis - candidateObservedAtMillis >= MIN_OBSERVATION_MILLIS) {
      setTime(entryTimeMillis);
    }
  }

  /** Called by the leader when it starts, and then regularly. */
  void followWallClock(ShardState state) {
    long wallMillis = environment.wallClock().millis();
    if (!isSynchronized) {
      setTime(wallMillis);
    }
    long slewMillis = takeSlewMillis();
    offsetMillis += Math.clamp(wallMillis - getMillis(), -slewMillis, slewMillis);
    if (getMillis() < state.getTimeMillis()) {
      setTime(state.getTimeMillis());
    }
  }

  long getMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /** Returns the later of log time and wall time, for deadlines that must never be missed. */
  long getLatestMillis() {
    return Math.max(getMillis(), environment.wallClock().millis());
  }

  private void setTime(long timeMillis) {
    slewedAtMillis = getMonotonicMillis();
    offsetMillis = timeMillis - slewedAtMillis;
    isSynchronized = true;
  }

  private long takeSlewMillis() {
    long slewMillis = (getMonotonicMillis() - slewedAtMillis) / SLEW_INTERVAL_MILLIS;
    slewedAtMillis += slewMillis * SLEW_INTERVAL_MILLIS;
    return slewMillis;
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(environment.monotonicClock().getNanos());
=======
  }

  /** Records an entry that a follower applies, which is always after its leader has stamped it. */
  public void observeEntry(long term, LogEntry entry) {
    offsetTerm = term;
    offsetMillis = entry.getTimeMillis() - environment.monotonicClock().getMillis();
  }

  TermClock startTerm(Election election, ShardRecordOrBuilder record, List<ReplicaSample> samples) {
    long monotonicMillis = environment.monotonicClock().getMillis();
    // The last entry was stamped before it was received, which is a round trip before its apply.
    long receivedAtMillis = Math.ceilDiv(election.lastForeignEntryNanos(), MILLISECONDS.toNanos(1));
    long timeMillis =
        Math.max(
            record.getTimeMillis() + Math.max(0, monotonicMillis - receivedAtMillis),
            estimateFromWallClocks(record, samples));
    if (offsetTerm == record.getLastTerm()) {
      timeMillis = Math.max(timeMillis, monotonicMillis + offsetMillis);
    }
    offsetTerm = election.term();
    offsetMillis = timeMillis - monotonicMillis;
    return new TermClock(environment, offsetMillis, record.getSamples());
  }

  /**
   * Returns a time since the last entry that was not exceeded, unless two wall clocks are wrong.
   */
  static long computeMaxLogAgeMillis(ShardRecordOrBuilder record, List<ReplicaSample> samples) {
    return Medians.computeHighMedian(
            samples.stream()
                .mapToLong(
                    sample -> {
                      ServerRecord server = findServer(record.getSamples(), sample.nodeName());
                      return sample.latestWallMillis()
                          - (server.hasWallOffsetMillis()
                              ? server.getWallOffsetMillis()
                              : record.getSamples().getCalendarOffsetMillis());
                    }))
        - record.getTimeMillis();
  }

  static ServerRecord findServer(ServerSamples samples, String nodeName) {
    return samples.getServersList().stream()
        .filter(server -> server.getNodeName().equals(nodeName))
        .findFirst()
        .orElse(ServerRecord.getDefaultInstance());
  }

  /**
   * Counts the time since the last entry as far as two regions' wall clocks have both advanced.
   * Each clock is compared with its own earlier reading, so a constant error has no effect.
   */
  private static long estimateFromWallClocks(
      ShardRecordOrBuilder record, List<ReplicaSample> samples) {
    if (!record.hasSamples()) {
      return Medians.computeLowMedian(samples.stream().mapToLong(ReplicaSample::earliestWallMillis))
          - UNRECORDED_WALL_OFFSET_MILLIS;
    }
    List<Long> estimates = new ArrayList<>();
    for (ReplicaSample sample : samples) {
      ServerRecord server = findServer(record.getSamples(), sample.nodeName());
      if (server.hasWallOffsetMillis()) {
        estimates.add(sample.earliestWallMillis() - server.getWallOffsetMillis());
      }
    }
    return estimates.size() < 2
        ? 0
        : Medians.computeLowMedian(estimates.stream().mapToLong(Long::longValue));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
