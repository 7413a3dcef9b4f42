package dev.baton.simulation;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import dev.baton.core.state.Suspensions;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks the history of one finished task, event by event. */
final class HistoryChecker {
  private static final int NO_STEP = -1;

  private final List<StepDefinition> steps = new ArrayList<>();
  private final Map<Integer, StepResult> results = new HashMap<>();
  private final Cluster cluster;
  private final TaskSnapshot snapshot;
  private final BitSet discardedIndexes;
  private final boolean hasTermination;
  private final BitSet indexesAfterCancellation = new BitSet();
  private final Map<Integer, Integer> attemptCounts = new HashMap<>();
  private int signalHolderIndex = NO_STEP;
  private boolean isCancelled;
  private boolean isTimedOut;
  private boolean isSkipped;
  private TaskState state = TASK_STATE_RUNNING;
  private boolean isResumable;

  private HistoryChecker(Cluster cluster, TaskSnapshot snapshot) {
    this.cluster = cluster;
    this.snapshot = snapshot;
    discardedIndexes = DiscardedSteps.findStepIndexes(snapshot.getEventsList());
    hasTermination = snapshot.getEventsList().stream().anyMatch(Clients::isTermination);
  }

  static void checkHistory(Cluster cluster, String taskId) {
    var checker = new HistoryChecker(cluster, cluster.committedLog.readTask(taskId));
    checker.snapshot.getEventsList().forEach(checker::checkEvent);
    checker.checkReplay(taskId);
  }

  private void checkEvent(HistoryEvent event) {
    Invariant.TERMINATION.check(
        state != TASK_STATE_FAILED || !(event.hasStepScheduled() || event.hasStateChanged()),
        "sequence=%d follows the termination in %s",
        event.getSequence(),
        snapshot);
    switch (event.getKindCase()) {
      case STEP_SCHEDULED -> {
        Invariant.SUSPENSION.check(
            state != TASK_STATE_SUSPENDED,
            "sequence=%d precedes the retry in %s",
            event.getSequence(),
            snapshot);
        StepDefinition step = event.getStepScheduled().getDefinition();
        Invariant.SAFE_SKIP.check(
            !(isSkipped && step.getCompensation()), "an attempt follows the skip in %s", snapshot);
        indexesAfterCancellation.set(steps.size(), isCancelled);
        steps.add(step);
      }
      case EFFECT_PROGRESSED -> checkLocalAttempt(event.getEffectProgressed());
      case COMPENSATION_SKIPPED -> checkSkip();
      case WAIT_WITHDRAWN -> recordWithdrawal(event.getWaitWithdrawn().getStepIndex());
      case STEP_COMPLETED -> checkCompletion(event.getStepCompleted());
      case CANCEL_REQUESTED -> {
        checkCondition(event.getCancelRequested().getAttribution());
        isCancelled = true;
        isTimedOut |= event.getCancelRequested().getTimedOut();
      }
      case STATE_CHANGED -> {
        StateChanged change = event.getStateChanged();
        if (change.getAttribution().getActor().equals(Suspensions.ACTOR)) {
          Invariant.AUTOMATIC_RETRY.check(
              isResumable || (isTimedOut && hasOpenLocalStep()),
              "sequence=%d follows neither a resumable suspension nor a local step's in %s",
              event.getSequence(),
              snapshot);
        } else {
          checkCondition(change.getAttribution());
        }
        state = change.getState();
        isResumable = change.getResumable();
      }
      default -> {}
    }
  }

  private void recordWithdrawal(int stepIndex) {
    if (signalHolderIndex == stepIndex) {
      signalHolderIndex = NO_STEP;
      cluster.requeuedSignalCount++;
    }
  }

  private void checkSignal(int stepIndex, StepResult result) {
    String payload = TaskProgram.buildPayload(snapshot.getSummary().getTaskId());
    Invariant.SINGLE_SIGNAL_DELIVERY.check(
        signalHolderIndex == NO_STEP && result.getValue().toStringUtf8().equals(payload),
        "step_index=%d received a changed signal, or one that another wait holds, in %s",
        stepIndex,
        snapshot);
    signalHolderIndex = stepIndex;
  }

  private boolean hasOpenLocalStep() {
    return IntStream.range(0, steps.size())
        .anyMatch(index -> steps.get(index).getLocal() && !results.containsKey(index));
  }

  private void checkLocalAttempt(EffectProgressed progress) {
    StepDefinition step = steps.get(progress.getStepIndex());
    boolean isNewAttempt =
        progress.getAttempt() > attemptCounts.getOrDefault(progress.getStepIndex(), 1);
    attemptCounts.put(progress.getStepIndex(), progress.getAttempt());
    Invariant.LOCAL_ATTEMPT.check(
        !(step.getLocal() && isNewAttempt && isCancelled) || step.getCompensable(),
        "step=%s was repeated after the cancellation in %s",
        step.getName(),
        snapshot);
  }

  private void checkSkip() {
    boolean hasFailed =
        IntStream.range(0, steps.size())
            .filter(index -> steps.get(index).getCompensation() && steps.get(index).hasRequest())
            .mapToObj(results::get)
            .allMatch(result -> result != null && result.getOutcome() != OUTCOME_SUCCEEDED);
    Invariant.SAFE_SKIP.check(hasFailed && !isSkipped, "the skip is not due in %s", snapshot);
    isSkipped = true;
  }

  private void checkCondition(Attribution attribution) {
    String condition = attribution.getReason();
    Invariant.CONDITIONAL_ACTION.check(
        condition.isEmpty()
            || condition.equals(Operator.describeCondition(state, steps.getLast().getName())),
        "an action for %s was applied in %s",
        condition,
        snapshot);
  }

  private void checkCompletion(StepCompleted completion) {
    StepDefinition step = steps.get(completion.getStepIndex());
    StepResult result = completion.getResult();
    Invariant.MONOTONIC_READS.check(
        results.put(completion.getStepIndex(), result) == null,
        "a step completed twice in %s",
        snapshot);
    Invariant.UNINTERRUPTIBLE_STEP.check(
        !step.getUninterruptible()
            || result.getInterruption() != INTERRUPTION_TASK_STOPPING
            || hasTermination,
        "step=%s was interrupted in %s",
        step.getName(),
        snapshot);
    Invariant.LOCAL_ATTEMPT.check(
        !(step.getLocal() && indexesAfterCancellation.get(completion.getStepIndex()))
            || completion.getAttemptCount() == 0,
        "step=%s started after the cancellation in %s",
        step.getName(),
        snapshot);
    if (step.getKind() == STEP_KIND_SIGNAL && result.getOutcome() == OUTCOME_SUCCEEDED) {
      checkSignal(completion.getStepIndex(), result);
    }
    if (discardedIndexes.get(completion.getStepIndex())) {
      Invariant.SAFE_RESET.check(
          (completion.getAttemptCount() == 0 || step.getLocal())
              && !(step.getCompensable() && result.getOutcome() == OUTCOME_SUCCEEDED),
          "step=%s was discarded in %s",
          step.getName(),
          snapshot);
    } else if (step.hasRequest()) {
      ProviderRequest request = step.getRequest();
      checkOutcome(
          step, result, cluster.getProvider(request.getProvider()).getOutcome(request.getPath()));
    } else if (step.getLocal()) {
      String taskId = snapshot.getSummary().getTaskId();
      checkOutcome(
          step, result, cluster.localEffects.getOutcome(taskId, completion.getStepIndex()));
    } else if (step.getKind() == STEP_KIND_LOCAL) {
      checkOutcome(step, result, step.getLocalFailure() ? OUTCOME_DECLINED : OUTCOME_SUCCEEDED);
    }
  }

  private void checkOutcome(StepDefinition step, StepResult result, Outcome expectedOutcome) {
    Invariant.TRUE_OUTCOME.check(
        result.getOutcome() == expectedOutcome,
        "step=%s has outcome=%s, expected %s, in %s",
        step.getName(),
        result.getOutcome(),
        expectedOutcome,
        snapshot);
  }

  private void checkReplay(String taskId) {
    List<StepDefinition> retainedSteps =
        IntStream.range(0, steps.size())
            .filter(index -> !discardedIndexes.get(index))
            .mapToObj(steps::get)
            .toList();
    TaskState finalState = snapshot.getSummary().getState();
    TaskProgram.Evaluation evaluation =
        new TaskProgram(taskId)
            .evaluate(
                results,
                discardedIndexes,
                CompensationDecisions.readDecisions(snapshot.getEventsList()));
    boolean isCancelledBeforeFirstStep = steps.isEmpty() && finalState == TASK_STATE_CANCELLED;
    boolean isTerminatedPrefix =
        hasTermination && Collections.indexOfSubList(evaluation.steps(), retainedSteps) == 0;
    Invariant.REPLAYABLE_HISTORY.check(
        isCancelledBeforeFirstStep
            || isTerminatedPrefix
            || evaluation.equals(new TaskProgram.Evaluation(retainedSteps, finalState)),
        "the saved results do not lead to the saved steps of %s",
        snapshot);
  }
}
