package dev.baton.simulation;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks the state that remains when every task has finished. */
final class FinalStateChecker {
  private FinalStateChecker() {}

  static void checkHistory(SimulatedShard shard, TaskSnapshot snapshot) {
    checkStateChanges(snapshot);
    BitSet discardedIndexes = DiscardedSteps.findStepIndexes(snapshot.getEventsList());
    List<StepDefinition> allSteps = new ArrayList<>();
    Map<Integer, StepResult> results = new HashMap<>();
    for (HistoryEvent event : snapshot.getEventsList()) {
      if (event.hasStepScheduled()) {
        allSteps.add(event.getStepScheduled().getDefinition());
      } else if (event.hasStepCompleted()) {
        StepCompleted completion = event.getStepCompleted();
        Invariant.MONOTONIC_READS.check(
            results.put(completion.getStepIndex(), completion.getResult()) == null,
            "a step completed twice in %s",
            snapshot);
        StepDefinition step = allSteps.get(completion.getStepIndex());
        if (discardedIndexes.get(completion.getStepIndex())) {
          Invariant.AT_MOST_ONCE.check(
              completion.getAttemptCount() == 0,
              "a reset discarded step=%s, which has had an attempt, in %s",
              step.getName(),
              snapshot);
        } else {
          checkOutcome(shard, step, completion.getResult().getOutcome(), snapshot);
        }
      }
    }
    List<StepDefinition> steps =
        IntStream.range(0, allSteps.size())
            .filter(index -> !discardedIndexes.get(index))
            .mapToObj(allSteps::get)
            .toList();
    boolean isCancelledBeforeFirstStep =
        allSteps.isEmpty() && snapshot.getSummary().getState() == TASK_STATE_CANCELLED;
    TaskSummary summary = snapshot.getSummary();
    TaskProgram.Evaluation evaluation =
        new TaskProgram(summary.getTaskId(), summary.getInstance())
            .evaluate(results, discardedIndexes);
    Invariant.REPLAYABLE_HISTORY.check(
        snapshot.getEventsList().stream().anyMatch(Operator::isTermination)
            ? Collections.indexOfSubList(evaluation.steps(), steps) == 0
            : isCancelledBeforeFirstStep
                || evaluation.equals(new TaskProgram.Evaluation(steps, summary.getState())),
        "the saved results do not lead to the saved steps of %s",
        snapshot);
  }

  static void checkReplicas(SimulatedShard shard) {
    long expectedDigest = computeDigest(shard.committedLog.getStore());
    for (SimulatedHost host : shard.listVoters()) {
      Invariant.DETERMINISTIC_APPLY.check(
          computeDigest(host.saveState().store()) == expectedDigest,
          "the store of server=%s differs",
          host.server.name);
    }
  }

  static long computeDigest(StateStore store) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (Keyspace keyspace : Keyspace.values()) {
      store.scan(
          keyspace,
          new byte[0],
          new byte[] {-1},
          (key, value) -> {
            hasher.putBytes(key).putBytes(value);
            return true;
          });
    }
    return hasher.hash().asLong();
  }

  private static void checkStateChanges(TaskSnapshot snapshot) {
    boolean isSuspended = false;
    boolean isTerminated = false;
    for (HistoryEvent event : snapshot.getEventsList()) {
      Invariant.TERMINATION.check(
          !isTerminated || !(event.hasStepScheduled() || event.hasStateChanged()),
          "the event with sequence=%d follows the termination of %s",
          event.getSequence(),
          snapshot);
      TaskState state = event.getStateChanged().getState();
      boolean isRunning =
          event.hasStepScheduled() || state == TASK_STATE_RUNNING || state == TASK_STATE_COMPLETED;
      Invariant.SUSPENSION.check(
          !isSuspended || !isRunning || Operator.isRetry(event),
          "the event with sequence=%d precedes the retry of %s",
          event.getSequence(),
          snapshot);
      if (event.hasStateChanged()) {
        isSuspended = state == TASK_STATE_SUSPENDED || state == TASK_STATE_COMPENSATION_FAILED;
        isTerminated = Operator.isTermination(event);
      }
    }
    Invariant.TERMINATION.check(
        !isTerminated || snapshot.getSummary().getState() == TASK_STATE_FAILED,
        "the state is not failed in %s",
        snapshot);
  }

  private static void checkOutcome(
      SimulatedShard shard, StepDefinition step, Outcome savedOutcome, TaskSnapshot snapshot) {
    if (step.hasRequest()) {
      ProviderRequest request = step.getRequest();
      Outcome expectedOutcome =
          shard.getProvider(request.getProvider()).getOutcome(request.getPath());
      Invariant.TRUE_OUTCOME.check(
          savedOutcome == expectedOutcome,
          "path=%s has outcome=%s, expected %s, in %s",
          request.getPath(),
          savedOutcome,
          expectedOutcome,
          snapshot);
    }
  }
}
