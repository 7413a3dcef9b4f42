package dev.baton.server.load;

import org.jspecify.annotations.Nullable;

/**
 * Cumulative CPU counters at one instant.
 *
 * @param pausedNanos the time for which no thread of this process could run
 * @param counters null on an operating system other than Linux
 */
record CpuSample(
    long timeNanos,
    long processNanos,
    long pausedNanos,
    int processorCount,
    @Nullable CpuCounters counters) {
  /** See {@code cpu_used_millicores} and {@code cpu_available_millicores} in peer.proto. */
  record Usage(double usedCores, double availableCores) {}

  private static final double FAIR_SHARE = 0.5;

  /** Returns whether both samples count the same cores, and the same kind of limit. */
  boolean isComparableTo(CpuSample other) {
    if (counters == null || other.counters == null) {
      return counters == null && other.counters == null;
    }
    return counters.cores().equals(other.counters.cores())
        && (counters.quota() == null) == (other.counters.quota() == null);
  }

  Usage computeUsageSince(CpuSample first) {
    double elapsedNanos = Math.max(1, timeNanos - first.timeNanos);
    double processCores = (processNanos - first.processNanos) / elapsedNanos;
    double usedCores = processCores;
    double spareCores = processorCount - processCores;
    if (counters != null && first.counters != null) {
      double busyCores = (counters.busyNanos() - first.counters.busyNanos()) / elapsedNanos;
      double stealCores = (counters.stealNanos() - first.counters.stealNanos()) / elapsedNanos;
      spareCores = (counters.idleNanos() - first.counters.idleNanos()) / elapsedNanos;
      // Workers on the same cores grow with the load, and unrelated processes do not. Without a
      // way to tell them apart, other processes count up to this process's own use.
      usedCores = Math.clamp(busyCores, processCores, 2 * processCores);
      // The scheduler also gives this process a share of the time that other processes use.
      spareCores =
          Math.max(
              spareCores,
              FAIR_SHARE * (busyCores + stealCores + spareCores) - (usedCores + stealCores));
      // The hypervisor would withhold the same share of the idle time if it were used.
      if (busyCores > 0) {
        spareCores *= busyCores / (busyCores + stealCores);
      }
      CpuCounters.Quota quota = counters.quota();
      CpuCounters.Quota firstQuota = first.counters.quota();
      if (quota != null && firstQuota != null) {
        double groupCores = (quota.usedNanos() - firstQuota.usedNanos()) / elapsedNanos;
        if (quota.coreCount() - groupCores < spareCores) {
          spareCores = quota.coreCount() - groupCores;
          usedCores = groupCores;
        }
      }
    }
    double runningShare = 1 - Math.min(1, (pausedNanos - first.pausedNanos) / elapsedNanos);
    return new Usage(usedCores, usedCores + Math.max(0, spareCores) * runningShare);
  }
}
