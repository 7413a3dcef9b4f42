package dev.baton.simulation;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the state that remains when every task has finished. */
final class FinalStateChecker {
  private FinalStateChecker() {}

  static void checkHistory(Cluster cluster, String taskId) {
    TaskSnapshot snapshot = cluster.committedLog.readTask(taskId);
    List<StepDefinition> steps = new ArrayList<>();
    Map<Integer, StepResult> results = new HashMap<>();
    for (HistoryEvent event : snapshot.getEventsList()) {
      if (event.hasStepScheduled()) {
        steps.add(event.getStepScheduled().getDefinition());
      } else if (event.hasStepCompleted()) {
        StepCompleted completion = event.getStepCompleted();
        Invariant.MONOTONIC_READS.check(
            results.put(completion.getStepIndex(), completion.getResult()) == null,
            "a step completed twice in %s",
            snapshot);
        checkOutcome(
            cluster,
            steps.get(completion.getStepIndex()),
            completion.getResult().getOutcome(),
            snapshot);
      }
    }
    boolean isCancelledBeforeFirstStep =
        steps.isEmpty() && snapshot.getSummary().getState() == TASK_STATE_CANCELLED;
    TaskProgram.Evaluation evaluation = new TaskProgram(taskId).evaluate(results);
    boolean isTerminatedPrefix =
        snapshot.getEventsList().stream().anyMatch(Clients::isTermination)
            && Collections.indexOfSubList(evaluation.steps(), steps) == 0;
    Invariant.REPLAYABLE_HISTORY.check(
        isCancelledBeforeFirstStep
            || isTerminatedPrefix
            || evaluation.equals(
                new TaskProgram.Evaluation(steps, snapshot.getSummary().getState())),
        "the saved results do not lead to the saved steps of %s",
        snapshot);
  }

  static void checkReplicas(Cluster cluster) {
    long expectedDigest = computeDigest(cluster.committedLog.getStore());
    for (Machine machine : cluster.listAssignedMachines()) {
      Invariant.DETERMINISTIC_APPLY.check(
          computeDigest(machine.getServer().saveStore()) == expectedDigest,
          "the store of region=%d differs",
          machine.region);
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

  private static void checkOutcome(
      Cluster cluster, StepDefinition step, Outcome savedOutcome, TaskSnapshot snapshot) {
    if (step.hasRequest()) {
      ProviderRequest request = step.getRequest();
      Outcome expectedOutcome =
          cluster.getProvider(request.getProvider()).getOutcome(request.getPath());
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
