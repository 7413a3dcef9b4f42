package dev.baton.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.harness.workload.Settings.FRACTION;
import static dev.baton.harness.workload.Settings.POSITIVE_DURATION;
import static dev.baton.harness.workload.Settings.createDefaults;
import static dev.baton.harness.workload.Settings.resolveValue;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Range;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the clients send. An absent key has the value of the Zimlo workload.
 *
 * @param regionShares each region's share of the starts, in the order of the regions
 * @param repeatedStartFraction the starts that are also sent to a second region
 * @param allRegionStartFraction the starts that are sent to all regions at once
 * @param statusReadsPerSecond by default four for each start
 * @param preloadedTaskCount partly finished tasks that are started first, to skip the ramp; by
 *     default the steady-state number of live tasks
 * @param waitingTaskCount further preloaded tasks, which wait for a signal that only a signal burst
 *     sends
 * @param waitingTasksDueAfter if set, the waiting tasks sleep instead, and all their timers are due
 *     this long after the start of the preload
 * @param operatorDelay how long an effect is listed before the simulated operator decides it
 */
public record WorkloadSettings(
    Long seed,
    Double startsPerSecond,
    List<Double> regionShares,
    Double repeatedStartFraction,
    Double allRegionStartFraction,
    TaskDuration taskDuration,
    CallCount callCount,
    CallMix callMix,
    Integer requestBytes,
    Double statusReadsPerSecond,
    Integer preloadedTaskCount,
    Duration preloadDuration,
    Integer waitingTaskCount,
    @Nullable Duration waitingTasksDueAfter,
    Duration operatorDelay) {

  public WorkloadSettings {
    seed = requireNonNullElse(seed, 1L);
    startsPerSecond =
        resolveValue("starts_per_second", startsPerSecond, 2000.0, Range.greaterThan(0.0));
    regionShares = List.copyOf(requireNonNullElse(regionShares, List.of(0.60, 0.25, 0.15)));
    checkArgument(
        regionShares.stream().allMatch(FRACTION)
            && Math.abs(regionShares.stream().mapToDouble(share -> share).sum() - 1) < 0.02,
        "region_shares=%s, expected fractions whose sum is 1",
        regionShares);
    repeatedStartFraction =
        resolveValue("repeated_start_fraction", repeatedStartFraction, 0.02, FRACTION);
    allRegionStartFraction =
        resolveValue("all_region_start_fraction", allRegionStartFraction, 0.0, FRACTION);
    taskDuration = requireNonNullElseGet(taskDuration, () -> createDefaults(TaskDuration.class));
    callCount = requireNonNullElseGet(callCount, () -> createDefaults(CallCount.class));
    callMix = requireNonNullElseGet(callMix, () -> createDefaults(CallMix.class));
    requestBytes = resolveValue("request_bytes", requestBytes, 1000, Range.closed(0, 60_000));
    statusReadsPerSecond =
        resolveValue(
            "status_reads_per_second",
            statusReadsPerSecond,
            4 * startsPerSecond,
            Range.atLeast(0.0));
    int steadyTaskCount = (int) (startsPerSecond * taskDuration.mean().toMillis() / 1000);
    preloadedTaskCount =
        resolveValue("preloaded_task_count", preloadedTaskCount, steadyTaskCount, Range.atLeast(0));
    preloadDuration =
        resolveValue(
            "preload_duration",
            preloadDuration,
            taskDuration.mean().dividedBy(4),
            POSITIVE_DURATION);
    waitingTaskCount = resolveValue("waiting_task_count", waitingTaskCount, 0, Range.atLeast(0));
    operatorDelay =
        resolveValue("operator_delay", operatorDelay, Duration.ofSeconds(5), POSITIVE_DURATION);
  }

  /** Returns these settings with another seed, and with every rate and task count multiplied. */
  public WorkloadSettings withSeedAndScale(long newSeed, double factor) {
    return new WorkloadSettings(
        newSeed,
        startsPerSecond * factor,
        regionShares,
        repeatedStartFraction,
        allRegionStartFraction,
        taskDuration,
        callCount,
        callMix,
        requestBytes,
        statusReadsPerSecond * factor,
        (int) (preloadedTaskCount * factor),
        preloadDuration,
        (int) (waitingTaskCount * factor),
        waitingTasksDueAfter,
        operatorDelay);
  }

  public double computeCallsPerSecond() {
    return startsPerSecond * callCount.mean();
  }

  /** A task lasts {@code min} plus an exponentially distributed time, and at most {@code max}. */
  public record TaskDuration(Duration min, Duration mean, Duration max) {
    public TaskDuration {
      mean = resolveValue("mean", mean, Duration.ofSeconds(200), POSITIVE_DURATION);
      min =
          resolveValue(
              "min", min, mean.multipliedBy(3).dividedBy(5), Range.closed(Duration.ZERO, mean));
      max = resolveValue("max", max, mean.multipliedBy(12), Range.atLeast(mean));
    }
  }

  /** The number of provider calls of a task. */
  public record CallCount(Integer min, Integer mean, Integer max) {
    /** With a wait before each call, the steps of a task still fit a 64-bit mask. */
    private static final int LIMIT = Long.SIZE / 2 - 1;

    public CallCount {
      max = resolveValue("max", max, 30, Range.closed(1, LIMIT));
      min = resolveValue("min", min, 5, Range.closed(1, max));
      mean = resolveValue("mean", mean, 15, Range.closed(min, max));
    }
  }

  /**
   * The fractions of calls that follow a sleep, follow a signal, and run in parallel with the
   * preceding call. The other calls follow a call.
   */
  public record CallMix(Double afterSleep, Double afterSignal, Double parallel) {
    public CallMix {
      afterSleep = resolveValue("after_sleep", afterSleep, 0.2, FRACTION);
      afterSignal = resolveValue("after_signal", afterSignal, 0.1, FRACTION);
      parallel = resolveValue("parallel", parallel, 0.2, FRACTION);
      double sum = afterSleep + afterSignal + parallel;
      checkArgument(sum < 1.001, "The sum of call_mix is %s, expected at most 1", sum);
    }
  }
}
