package dev.baton.sdk.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.StepDefinition;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.TaskCancelledException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Schedules the local effects of one execution, and gives them the task's thread. */
final class LocalStepRunner {
  private final StepScheduler scheduler;
  private final Execution execution;

  /** The compensations that have a further attempt or status query ahead. */
  private final List<LocalEffectRun> compensationRuns = new ArrayList<>(0);

  LocalStepRunner(StepScheduler scheduler) {
    this.scheduler = scheduler;
    execution = scheduler.getExecution();
  }

  /**
   * Returns a step that has completed, or that only an operator can complete. {@code listener}
   * receives it before anything can interrupt this method.
   *
   * @throws TaskCancelledException if the task stops and nothing depends on the unknown outcome
   */
  Step runStep(
      StepDefinition definition,
      LocalStep<?> request,
      boolean suspendsOnFailure,
      Consumer<Step> listener) {
    Step recordedStep = scheduler.matchRecordedStep(definition);
    if (recordedStep == null) {
      scheduler.requireOwnership();
    }
    Step step = recordedStep != null ? recordedStep : execution.addStep(definition);
    listener.accept(step);
    LocalEffect effect = step.getLocalEffect();
    if (effect != null && effect.isAbandoned()) {
      throw detachStep(step);
    }
    if (step.isCompleted()) {
      return step;
    }
    if (scheduler.isLimitedToRecordedSteps()) {
      step.detach();
      throw new UnrecordedStepError();
    }
    scheduler.requireNoRecordedStep("ran local step \"" + step.getName() + "\"");
    var run = new LocalEffectRun(scheduler, definition, step, request, suspendsOnFailure);
    if (recordedStep == null) {
      run.runFirstAttempt();
    }
    do {
      scheduler.awaitCondition(() -> step.isCompleted() || run.isDue());
    } while (!step.isCompleted() && run.advance());
    if (run.isDenied() && !definition.getCompensable()) {
      run.abandon();
      throw detachStep(step);
    }
    return step;
  }

  /** Runs the first attempt. Any further ones run in {@link #awaitCondition}. */
  Step startCompensation(StepDefinition definition, LocalStep<?> request) {
    scheduler.requireOwnership();
    Step step = execution.addStep(definition);
    resumeCompensation(definition, step, request).runFirstAttempt();
    return step;
  }

  /** Lets {@link #awaitCondition} continue the attempts of an open compensation. */
  @CanIgnoreReturnValue
  LocalEffectRun resumeCompensation(StepDefinition definition, Step step, LocalStep<?> request) {
    var run =
        new LocalEffectRun(scheduler, definition, step, request, /* suspendsOnFailure= */ false);
    compensationRuns.add(run);
    return run;
  }

  /** As {@link StepScheduler#awaitCondition}, and meanwhile retries the open compensations. */
  void awaitCondition(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      compensationRuns.removeIf(LocalEffectRun::isCompleted);
      List<LocalEffectRun> runs = List.copyOf(compensationRuns);
      scheduler.awaitCondition(
          () -> condition.getAsBoolean() || runs.stream().anyMatch(LocalEffectRun::isDue));
      for (LocalEffectRun run : runs) {
        if (run.isDue()) {
          scheduler.requireNoRecordedStep("retried a compensation");
          if (!run.advance()) {
            compensationRuns.remove(run);
          }
        }
      }
    }
  }

  private static RuntimeException detachStep(Step step) {
    step.detach();
    return new TaskCancelledException(step.getName());
  }
}
