package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import dev.baton.protocol.ServerDelays;
import dev.baton.server.shard.LocalShards;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Optional;

/** Measures this server's delays in consecutive periods. Not thread-safe. */
public final class DelaySampler {
  private static final Duration MIN_PERIOD = Duration.ofSeconds(1);

  private final LocalShards localShards;
  private final Timer commitLatency;
  private final Stopwatch sinceLastSample = Stopwatch.createStarted();
  private long lastCommitCount;
  private double lastCommitSumMillis;
  private int meanCommitMillis;

  public DelaySampler(LocalShards localShards, Timer commitLatency) {
    this.localShards = localShards;
    this.commitLatency = commitLatency;
  }

  /** Returns a sample once a second. A pause of the process yields only one. */
  Optional<ServerDelays> pollSample(boolean leadsAnyShard) {
    Duration period = sinceLastSample.elapsed();
    if (period.compareTo(MIN_PERIOD) < 0) {
      return Optional.empty();
    }
    sinceLastSample.reset().start();
    long commitCount = commitLatency.count();
    double commitSumMillis = commitLatency.totalTime(MILLISECONDS);
    // A leader that is idle or very slow has periods without a commit, which repeat the last mean.
    if (!leadsAnyShard) {
      meanCommitMillis = 0;
    } else if (commitCount > lastCommitCount) {
      meanCommitMillis =
          (int) ((commitSumMillis - lastCommitSumMillis) / (commitCount - lastCommitCount));
    }
    lastCommitCount = commitCount;
    lastCommitSumMillis = commitSumMillis;
    return Optional.of(
        ServerDelays.newBuilder()
            .setThreadLagMillis(Ints.saturatedCast(localShards.takeMedianThreadLagMillis(period)))
            .setCommitLatencyMillis(meanCommitMillis)
            .build());
  }
}
