package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import dev.baton.protocol.StageDelay;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;

/** Condenses the periodic samples of one stage's delay into a {@link StageDelay}. */
final class DelayWindow {
  /** A count instead of a duration, because a pause of the process yields only one sample. */
  static final int STANDING_SAMPLE_COUNT = 10;

  private static final long MEAN_WINDOW_NANOS = SECONDS.toNanos(1);

  private record Sample(long delayMillis, long weightNanos) {}

  private final Queue<Long> latestDelaysMillis = EvictingQueue.create(STANDING_SAMPLE_COUNT);
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long totalWeightNanos;

  /** {@code elapsedNanos} is the time since the previous sample. */
  void recordSample(long delayMillis, long elapsedNanos) {
    latestDelaysMillis.add(delayMillis);
    samples.add(new Sample(delayMillis, elapsedNanos));
    totalWeightNanos += elapsedNanos;
    while (totalWeightNanos - samples.element().weightNanos() >= MEAN_WINDOW_NANOS) {
      totalWeightNanos -= samples.remove().weightNanos();
    }
  }

  StageDelay computeDelay() {
    long standingMillis = latestDelaysMillis.stream().reduce(Math::min).orElse(0L);
    double weightedSum = 0;
    for (Sample sample : samples) {
      weightedSum += (double) sample.delayMillis() * sample.weightNanos();
    }
    return StageDelay.newBuilder()
        .setStandingMillis(Math.clamp(standingMillis, 0, Integer.MAX_VALUE))
        .setMeanMillis((int) (weightedSum / Math.max(1, totalWeightNanos)))
        .build();
  }
}
