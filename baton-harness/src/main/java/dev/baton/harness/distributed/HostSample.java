package dev.baton.harness.distributed;

import java.util.Map;

/**
 * What one host's machine did in the {@code intervalNanos} before {@code timeNanos}.
 *
 * @param runningNanos the CPU time of the server's and the workers' threads
 * @param queuedNanos the time for which those threads waited for a core
 * @param metrics the server's gauges, and the increases of its counters; empty without a reply
 */
record HostSample(
    long timeNanos,
    long intervalNanos,
    String hostName,
    MachineCounters machine,
    Map<ThreadKind, Long> runningNanos,
    long queuedNanos,
    Map<String, Double> metrics) {
  static final String FILE_NAME = "host.jsonl";

  double getMetric(String series) {
    return metrics.getOrDefault(series, 0.0);
  }
}
