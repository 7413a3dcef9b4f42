package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.Election;
import dev.baton.core.port.ReplicaSample;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ServerRecord;
import dev.baton.protocol.ServerSamples;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries a shard's log time from one term to the next. See journal/shard-clock.md.
 *
 * <p>Invariant: log time never advances faster than real time, so no timer or retention ends early.
 * A term's clock runs on its leader's monotonic clock, and starts at a lower bound of what the
 * previous term's clock would show.
 */
public final class ShardClock {
  /** Log time of format 3 followed one wall clock, and lagged it by less than this. */
  private static final long UNRECORDED_WALL_OFFSET_MILLIS = 1_000;

  private final ShardEnvironment environment;

  /** Log time minus monotonic time, in {@link #offsetTerm}. */
  private long offsetMillis;

  private long offsetTerm = -1;

  public ShardClock(ShardEnvironment environment) {
    this.environment = environment;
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
  }
}
