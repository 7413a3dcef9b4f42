package dev.baton.core.admission;

import dev.baton.protocol.ServerLoad;

/**
 * Limits the growth of a backlog's rate by the load of the other leaders too. Every replica applies
 * the released calls, and a follower's slow apply delays its own shards but no commit.
 *
 * <p>Growth stops at a mean delay, which rises before a standing queue forms. Unlike a client's
 * request, a backlog loses nothing if a burst slows it briefly.
 */
final class BacklogGrowth {
  private static final double TARGET_DELAY_MILLIS = 30;
  private static final double MIN_GAIN = 0.125;
  private static final double SHRINK_GAIN = 0.15;
  private static final double GAIN_PER_SPARE_CPU = 0.5;
  private static final double MIN_CPU_RATIO = 0.01;

  /** A server that is slow for another reason must not stop the backlogs of the others. */
  private static final double MIN_FACTOR = 0.5;

  /** Most of a release's work follows a second or more later, so faster growth would overshoot. */
  static final double MAX_FACTOR = 2;

  private BacklogGrowth() {}

  /** Returns the highest multiple of its recent rate that a backlog may have. */
  static double computeLimit(ClusterDelay cluster) {
    return -cluster.findHighestValue(load -> -computeFactor(load));
  }

  private static double computeFactor(ServerLoad load) {
    double headroom = 1 - load.getShardThreads().getMeanMillis() / TARGET_DELAY_MILLIS;
    if (headroom <= 0) {
      // The mean outlasts a queue by a second, so it would go on shrinking the rate.
      double excess = load.getShardThreads().getStandingMillis() / TARGET_DELAY_MILLIS - 1;
      return Math.clamp(1 - excess * SHRINK_GAIN, MIN_FACTOR, 1);
    }
    double cpuRatio = ClusterDelay.computeCpuRatio(load);
    double spareCpuMultiple = 1 / Math.max(cpuRatio, MIN_CPU_RATIO) - 1;
    return 1
        + headroom * Math.clamp(GAIN_PER_SPARE_CPU * spareCpuMultiple, MIN_GAIN, MAX_FACTOR - 1);
  }
}
