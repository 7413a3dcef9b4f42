package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.Election;
import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.ClockOffsets;
import dev.baton.protocol.ClockReading;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Carries a shard's log time from one term to the next. See journal/shard-clock.md. */
public final class TermStartClock {
  /** A quorum has just answered, so a second region's sample takes about one round trip. */
  private static final long SAMPLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final String region;
  private final ShardEnvironment environment;
  private @Nullable ShardClock lastLocalClock;

  public TermStartClock(String region, ShardEnvironment environment) {
    this.region = region;
    this.environment = environment;
  }

  /** Returns false while a sample that would count the time without a leader is still expected. */
  public boolean canStartTerm(ShardState state, long electedAtNanos) {
    return state.isFormat3()
        || !environment.peers().getClockSamples().isEmpty()
        || environment.monotonicClock().getNanos() - electedAtNanos >= SAMPLE_TIMEOUT_NANOS;
  }

  /** Returns a clock that starts at a lower bound of what the previous term's clock would show. */
  ShardClock startTerm(ShardState state, Election election) {
    long timeMillis =
        state.getRecord().getLastTerm() == 0
            ? environment.wallClock().millis()
            : Math.max(estimateFromWallClocks(state), estimateFromLastEntry(state, election));
    lastLocalClock =
        new ShardClock(region, environment, timeMillis, state.getRecord().getClockOffsets());
    return lastLocalClock;
  }

  /** The last entry has existed since this process received or stamped it. */
  private long estimateFromLastEntry(ShardState state, Election election) {
    long nowNanos = environment.monotonicClock().getNanos();
    long ageNanos = nowNanos - election.lastForeignEntryNanos();
    if (lastLocalClock != null) {
      ageNanos = Math.min(ageNanos, nowNanos - lastLocalClock.getLastStampNanos());
    }
    return state.getTimeMillis() + NANOSECONDS.toMillis(Math.max(0, ageNanos));
  }

  /**
   * Counts the time that two regions' wall clocks have both advanced. Each clock is compared with
   * its own earlier reading, so a constant error has no effect. Format 3 has no such readings.
   *
   * <p>A region that stopped before the others has no reading. Its offset is derived from theirs,
   * so it can only confirm the estimate of a region that has one.
   */
  private long estimateFromWallClocks(ShardState state) {
    ClockOffsets clocks = state.getRecord().getClockOffsets();
    Map<String, Long> offsets = clocks.getMaxWallOffsetsMillisMap();
    if (offsets.size() < 2) {
      return Long.MIN_VALUE;
    }
    List<PeerSampler.ClockSample> samples = WallClocks.listSamples(region, environment);
    List<PeerSampler.ClockSample> recorded =
        samples.stream().filter(sample -> offsets.containsKey(sample.region())).toList();
    if (recorded.isEmpty() || samples.size() < 2) {
      return Long.MIN_VALUE;
    }
    ToLongFunction<PeerSampler.ClockSample> estimator =
        sample -> sample.earliestMillis() - computeMaxOffsetMillis(clocks, sample.region());
    return recorded.size() >= 2
        ? WallClocks.computeLowMedian(recorded.stream().mapToLong(estimator))
        : samples.stream().mapToLong(estimator).min().orElseThrow();
  }

  /**
   * Returns an upper bound of the wall clock of {@code region} minus log time. Each recorded region
   * gives one for an unrecorded region, and the highest holds if either of their clocks is correct.
   */
  private static long computeMaxOffsetMillis(ClockOffsets clocks, String region) {
    Map<String, Long> offsets = clocks.getMaxWallOffsetsMillisMap();
    Long recordedMillis = offsets.get(region);
    return recordedMillis != null
        ? recordedMillis
        : offsets.entrySet().stream()
            .mapToLong(other -> other.getValue() + getMaxSkewMillis(clocks, region, other.getKey()))
            .max()
            .orElseThrow();
  }

  /**
   * Returns an upper bound of the wall clock of {@code region} minus that of {@code otherRegion} at
   * their last joint sampling, or 0 without one.
   */
  private static long getMaxSkewMillis(ClockOffsets clocks, String region, String otherRegion) {
    ClockReading reading = clocks.getJointReadingsMap().get(region);
    ClockReading otherReading = clocks.getJointReadingsMap().get(otherRegion);
    return reading == null || otherReading == null
        ? 0
        : reading.getLatestMillis() - otherReading.getEarliestMillis();
  }
}
