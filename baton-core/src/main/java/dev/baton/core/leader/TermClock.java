package dev.baton.core.leader;

import dev.baton.core.port.ReplicaSample;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ServerRecord;
import dev.baton.protocol.ServerSamples;
import java.util.List;

/**
 * The log time of one term, which is never adjusted. Wall clocks move only the calendar time, which
 * is shown to users and drives no timer.
 */
final class TermClock {
  private static final long SAMPLING_INTERVAL_MILLIS = 1_000;

  private final ShardEnvironment environment;
  private final long offsetMillis;
  private ServerSamples samples;

  /** An upper bound of real time minus log time, unless two wall clocks are behind. */
  private long maxCalendarOffsetMillis;

  private long nextSamplingMillis;
  private boolean areSamplesProposed;

  TermClock(ShardEnvironment environment, long offsetMillis, ServerSamples previousSamples) {
    this.environment = environment;
    this.offsetMillis = offsetMillis;
    samples = previousSamples;
    refreshSamples();
  }

  long getMillis() {
    return environment.monotonicClock().getMillis() + offsetMillis;
  }

  /**
   * Returns the log time plus any real time that it has not counted since {@code step} became
   * uncertain, for deadlines that must never be missed.
   */
  long getLatestMillis(OpenStep step) {
    return getMillis()
        + Math.max(
            0, maxCalendarOffsetMillis - step.getRecord().getUncertainCalendarOffsetMillis());
  }

  /**
   * Sets the time of {@code entry}. A term's first entry, and one each second, gets the samples.
   */
  void stampEntry(LogEntry.Builder entry) {
    if (getMillis() >= nextSamplingMillis) {
      refreshSamples();
    }
    if (!areSamplesProposed) {
      areSamplesProposed = true;
      entry.setSamples(samples);
    }
    entry.setTimeMillis(getMillis());
  }

  private void refreshSamples() {
    // Read first, so that a pause of this thread can only raise the recorded offsets.
    long beforeMillis = getMillis();
    List<ReplicaSample> current = environment.replicaSampler().getSamples();
    long afterMillis = getMillis();
    nextSamplingMillis = afterMillis + SAMPLING_INTERVAL_MILLIS;
    if (current.isEmpty()) {
      return;
    }
    long minOffsetMillis =
        Medians.computeLowMedian(current.stream().mapToLong(ReplicaSample::earliestWallMillis))
            - afterMillis;
    long maxOffsetMillis =
        Medians.computeHighMedian(current.stream().mapToLong(ReplicaSample::latestWallMillis))
            - beforeMillis;
    ServerSamples.Builder next =
        ServerSamples.newBuilder()
            .setCalendarOffsetMillis(
                Math.clamp(samples.getCalendarOffsetMillis(), minOffsetMillis, maxOffsetMillis));
    for (ReplicaSample sample : current) {
      long markerId = sample.diskProof().markerId();
      next.addServers(
          ServerRecord.newBuilder()
              .setNodeName(sample.nodeName())
              .setWallOffsetMillis(sample.latestWallMillis() - beforeMillis)
              .setMarkerId(
                  markerId == 0
                      ? ShardClock.findServer(samples, sample.nodeName()).getMarkerId()
                      : markerId));
    }
    samples = next.build();
    maxCalendarOffsetMillis = maxOffsetMillis;
    areSamplesProposed = false;
  }
}
