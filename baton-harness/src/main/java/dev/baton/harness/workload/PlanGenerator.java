package dev.baton.harness.workload;

import dev.baton.harness.workload.TaskPlan.StepKind;
import dev.baton.harness.workload.WorkloadSettings.CallCount;
import dev.baton.harness.workload.WorkloadSettings.CallMix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws task plans and their regions. The same random sequence gives the same plans. */
public final class PlanGenerator {
  /** The index of the signal in a plan from {@link #drawWaitingPlan}. */
  public static final int WITHHELD_SIGNAL_STEP_INDEX = 1;

  private final WorkloadSettings settings;
  private final List<ProviderSettings> providers;
  private final double[] providerWeights;
  private final double[] regionWeights;
  private final RandomGenerator random;

  public PlanGenerator(
      WorkloadSettings settings, List<ProviderSettings> providers, RandomGenerator random) {
    this.settings = settings;
    this.providers = providers;
    this.providerWeights = providers.stream().mapToDouble(ProviderSettings::callShare).toArray();
    this.regionWeights = settings.regionShares().stream().mapToDouble(share -> share).toArray();
    this.random = random;
  }

  public int drawRegionIndex() {
    return drawWeightedIndex(regionWeights);
  }

  public TaskPlan drawPlan() {
    return drawPlanOfDuration(drawDurationMillis());
  }

  /**
   * Draws the remainder of a task that is live at a random moment of the steady state. A task is
   * live with a probability proportional to its duration, and its age is uniform.
   */
  public TaskPlan drawPartlyFinishedPlan() {
    double durationMillis;
    do {
      durationMillis = drawDurationMillis();
    } while (random.nextDouble() * settings.taskDuration().max().toMillis() > durationMillis);
    TaskPlan plan = drawPlanOfDuration(durationMillis);
    double ageMillis = random.nextDouble() * durationMillis;
    int stepIndex = 0;
    while (plan.findStageEnd(stepIndex) < plan.getStepCount()
        && ageMillis >= estimateStageMillis(plan, stepIndex)) {
      ageMillis -= estimateStageMillis(plan, stepIndex);
      stepIndex = plan.findStageEnd(stepIndex);
    }
    var remainder = new TaskPlan.Builder();
    if (!plan.isCall(stepIndex)) {
      remainder.addStep(plan.getKind(stepIndex), plan.getWaitMillis(stepIndex) - (int) ageMillis);
      stepIndex++;
    }
    return remainder.copySteps(plan, stepIndex).build();
  }

  /**
   * Draws a call, a withheld signal and a call. The first call shows which region runs the task.
   */
  public TaskPlan drawWaitingPlan() {
    return new TaskPlan.Builder()
        .addStep(StepKind.CALL, drawWeightedIndex(providerWeights))
        .addStep(StepKind.SIGNAL, TaskPlan.WITHHELD_SIGNAL_MILLIS)
        .addStep(StepKind.CALL, drawWeightedIndex(providerWeights))
        .build();
  }

  /** Draws one call, which follows a sleep if {@code sleepMillis} is positive. */
  public TaskPlan drawSingleCallPlan(int sleepMillis) {
    var plan = new TaskPlan.Builder();
    if (sleepMillis > 0) {
      plan.addStep(StepKind.SLEEP, sleepMillis);
    }
    return plan.addStep(StepKind.CALL, drawWeightedIndex(providerWeights)).build();
  }

  /** The waits share the part of {@code durationMillis} that the calls are not expected to take. */
  private TaskPlan drawPlanOfDuration(double durationMillis) {
    List<StepKind> predecessors = drawPredecessors(drawCallCount());
    int[] providerIndexes = new int[predecessors.size()];
    double[] waitWeights = new double[predecessors.size()];
    double waitMillis = durationMillis;
    for (int callIndex = 0; callIndex < predecessors.size(); callIndex++) {
      StepKind predecessor = predecessors.get(callIndex);
      providerIndexes[callIndex] = drawWeightedIndex(providerWeights);
      if (predecessor != StepKind.PARALLEL_CALL) {
        waitMillis -= providers.get(providerIndexes[callIndex]).meanLatency().toMillis();
      }
      if (isWait(predecessor)) {
        waitWeights[callIndex] = random.nextExponential();
      }
    }
    double millisPerWeight = Math.max(0, waitMillis) / Arrays.stream(waitWeights).sum();
    var plan = new TaskPlan.Builder();
    for (int callIndex = 0; callIndex < predecessors.size(); callIndex++) {
      StepKind kind = predecessors.get(callIndex);
      if (isWait(kind)) {
        plan.addStep(kind, Math.max(1, (int) (waitWeights[callIndex] * millisPerWeight)));
        kind = StepKind.CALL;
      }
      plan.addStep(kind, providerIndexes[callIndex]);
    }
    return plan.build();
  }

  /** Gives every task the call mix, not only the mean task, so that short plans have a wait too. */
  private List<StepKind> drawPredecessors(int callCount) {
    CallMix mix = settings.callMix();
    List<StepKind> kinds = new ArrayList<>(List.of(StepKind.CALL));
    kinds.addAll(Collections.nCopies(roundRandomly(callCount * mix.afterSleep()), StepKind.SLEEP));
    kinds.addAll(
        Collections.nCopies(roundRandomly(callCount * mix.afterSignal()), StepKind.SIGNAL));
    kinds.addAll(
        Collections.nCopies(roundRandomly(callCount * mix.parallel()), StepKind.PARALLEL_CALL));
    kinds.addAll(Collections.nCopies(Math.max(0, callCount - kinds.size()), StepKind.CALL));
    Collections.shuffle(kinds.subList(1, kinds.size()), random);
    return kinds.subList(0, callCount);
  }

  /** Draws from a power distribution, which spans the whole range and has the given mean. */
  private int drawCallCount() {
    CallCount count = settings.callCount();
    if (count.mean().equals(count.min())) {
      return count.min();
    }
    double exponent = (double) (count.max() - count.mean()) / (count.mean() - count.min());
    return count.min()
        + roundRandomly((count.max() - count.min()) * Math.pow(random.nextDouble(), exponent));
  }

  private double drawDurationMillis() {
    var duration = settings.taskDuration();
    double excessMillis =
        duration.mean().minus(duration.min()).toMillis() * random.nextExponential();
    return Math.min(duration.min().toMillis() + excessMillis, (double) duration.max().toMillis());
  }

  private long estimateStageMillis(TaskPlan plan, int stepIndex) {
    return plan.isCall(stepIndex)
        ? providers.get(plan.getProviderIndex(stepIndex)).meanLatency().toMillis()
        : plan.getWaitMillis(stepIndex);
  }

  private static boolean isWait(StepKind kind) {
    return kind == StepKind.SLEEP || kind == StepKind.SIGNAL;
  }

  private int roundRandomly(double value) {
    return (int) (value + random.nextDouble());
  }

  private int drawWeightedIndex(double[] weights) {
    double remainder = random.nextDouble() * Arrays.stream(weights).sum();
    int index = 0;
    while (index < weights.length - 1 && remainder >= weights[index]) {
      remainder -= weights[index++];
    }
    return index;
  }
}
