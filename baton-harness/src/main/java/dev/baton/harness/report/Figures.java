package dev.baton.harness.report;

import dev.baton.harness.check.LatencySamples;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.check.TaskExample;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run, as docs/measurement.md defines them. Times count from the start of the
 * measurement. A figure without observations is NaN, and one that never ended is infinite.
 *
 * @param startMonotonicSeconds the start of the measurement on the harness's monotonic clock
 * @param takeoverSeconds the longest takeover of any fault or heal that left a quorum
 * @param medianTakeoverSeconds the median over the faults, without the heals
 * @param peakCallDelayMillis the highest peak call delay of any fault or heal that left a quorum
 * @param medianPeakCallDelayMillis the median over the faults, without the heals
 * @param total the whole measurement; its latencies leave out the takeovers
 * @param stallCountBeforeFaults how often too many tasks were overdue before any fault
 */
public record Figures(
    double startMonotonicSeconds,
    double takeoverSeconds,
    double medianTakeoverSeconds,
    double peakCallDelayMillis,
    double medianPeakCallDelayMillis,
    Phase total,
    Latency callDelayWithTakeovers,
    double startFractionWithin15Seconds,
    int stallCountBeforeFaults,
    List<Stall> stalls,
    List<Transition> transitions,
    List<Phase> phases,
    List<Provider> providers,
    List<ProcessUsage> processes,
    @Nullable SignalBurst signalBurst,
    List<TaskExample> mostDelayedTasks,
    List<TaskExample> lastTasksOfStalls,
    List<Sample> samples) {

  /** A distribution of latencies. */
  public record Latency(
      long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    static Latency summarizeMicros(Histogram micros) {
      return new Latency(
          micros.getTotalCount(),
          findPercentileMillis(micros, 50),
          findPercentileMillis(micros, 99),
          findPercentileMillis(micros, 99.9),
          findPercentileMillis(micros, 100));
    }

    private static double findPercentileMillis(Histogram micros, double percentile) {
      if (micros.getTotalCount() == 0) {
        return Double.NaN;
      }
      long value = micros.getValueAtPercentile(percentile);
      return value >= LatencySamples.UNBOUNDED_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
    }
  }

  /**
   * A fault or a heal.
   *
   * @param peakCallDelayMillis the highest p99.9 of call delay in any 2 s of ready times until the
   *     next fault or heal
   * @param peakCallDelayMillisByOrigin the same for each sending region and trigger, such as
   *     b/sleep
   * @param stallEndSeconds how long after it each stall ended; the last is the takeover time
   * @param quorumLost no majority was left, so no takeover was possible
   * @param exposure null for a heal
   */
  public record Transition(
      String description,
      double timeSeconds,
      double takeoverSeconds,
      double peakCallDelayMillis,
      Map<String, Double> peakCallDelayMillisByOrigin,
      List<Double> stallEndSeconds,
      boolean quorumLost,
      @Nullable Exposure exposure) {}

  /**
   * A period in which over 0.1% of the live tasks had an overdue call.
   *
   * @param callCountsByRegion the overdue calls, by the region that sent them in the end
   * @param callCountsByTrigger the overdue calls, by what they followed
   */
  public record Stall(
      double startSeconds,
      double endSeconds,
      int peakOverdueTaskCount,
      Map<String, Long> callCountsByRegion,
      Map<String, Long> callCountsByTrigger) {}

  /**
   * The calls that a fault exposed, by what became of them.
   *
   * @param callDelay the exposed call delay at all providers
   * @param deduplicatedCallDelay the exposed call delay at the providers that deduplicate
   */
  public record Exposure(
      double resolutionSeconds,
      int reconciledCount,
      int operatorCount,
      int unresolvedCount,
      Latency callDelay,
      Latency deduplicatedCallDelay) {}

  /**
   * The period from the end of one takeover to the next fault or heal.
   *
   * @param diskBytesPerPayloadByte that of the region whose servers wrote most
   */
  public record Phase(
      String description,
      double startSeconds,
      double endSeconds,
      double callsPerSecond,
      double cpuMicrosPerCall,
      double diskBytesPerPayloadByte,
      Latency callDelay,
      Latency startLatency,
      Latency readLatency) {}

  /**
   * One provider.
   *
   * @param busyQueriesPerSecond the mean over the seconds in which at least half the cap was used
   */
  public record Provider(
      String name,
      Latency callDelay,
      int statusQueryCount,
      int statusQueryCap,
      double busyQueriesPerSecond,
      int peakQueriesPerSecond,
      int queriesOverCapCount) {}

  /**
   * One process, over all its restarts. Growth compares the peaks of the middle and the last third
   * of the longest period without a fault or heal.
   */
  public record ProcessUsage(
      String name,
      Role role,
      double meanCores,
      long peakResidentBytes,
      long peakDiskBytes,
      double residentGrowthPercent,
      double diskGrowthPercent) {}

  /** How long it took until every signalled task had reached a provider or was listed. */
  public record SignalBurst(long taskCount, double recoverySeconds) {}

  /**
   * One point of the chart.
   *
   * @param callDelay of the calls that became ready since the last point, and count for a takeover
   */
  public record Sample(
      double timeSeconds,
      double callsPerSecond,
      int liveTaskCount,
      int overdueTaskCount,
      int unresolvedEffectCount,
      Latency callDelay) {}
}
