package dev.baton.simulation;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic code of a simulated task: stages of parallel steps, derived from the task's ID.
 * Each step name contains a hash of the earlier results, so a step that was built on a result that
 * was not saved shows in the history.
 */
final class TaskProgram {
  static final String SIGNAL_NAME = "confirmed";

  /** Set to the name of each step, in the update that schedules it. */
  static final String STEP_LABEL = "step";

  /** Starts the ID of a task that uses no feature of entry format 7. */
  static final String OLD_TASK_PREFIX = "old-";

  /** What the compensation of every new task claims to reverse. */
  static final String COMPENSATED_STEP_NAME = "hold";

  private static final int STAGE_COUNT = 5;

  private final String taskId;
  private final boolean hasLostWait;
  private final List<List<StepDefinition>> stages = new ArrayList<>();

  /** The steps that follow an interrupted stage, one at a time. */
  private final List<StepDefinition> stopSteps = new ArrayList<>();

  /** The steps that the known results lead to, and the final state if they lead to the end. */
  record Evaluation(List<StepDefinition> steps, @Nullable TaskState finalState) {}

  TaskProgram(String taskId) {
    this.taskId = taskId;
    SplittableRandom random = new SplittableRandom(taskId.hashCode());
    int signalStageIndex = random.nextInt(2 * STAGE_COUNT);
    hasLostWait = !isOldTask(taskId) && signalStageIndex > 1 && signalStageIndex < STAGE_COUNT;
    for (int stageIndex = 0; stageIndex < STAGE_COUNT; stageIndex++) {
      List<StepDefinition> stage = new ArrayList<>();
      if (stageIndex == signalStageIndex || (stageIndex == 0 && hasLostWait)) {
        stage.add(
            StepDefinition.newBuilder()
                .setKind(STEP_KIND_SIGNAL)
                .setSignalName(SIGNAL_NAME)
                .build());
      }
      do {
        stage.add(drawStep(random));
      } while (random.nextInt(4) == 0);
      stages.add(stage);
    }
    ChildSteps.addSteps(taskId, stages);
    stopSteps.add(
        buildEffect(SimulatedProvider.Kind.PLAIN)
            .setCompensation(true)
            .setCompensatedStepName(isOldTask(taskId) ? "" : COMPENSATED_STEP_NAME)
            .build());
    if (!isOldTask(taskId) && random.nextBoolean()) {
      stopSteps.add(buildEffect(SimulatedProvider.Kind.PLAIN).setUninterruptible(true).build());
    }
  }

  /** The first step then waits for the signal and is never read, as if it had lost awaitAny. */
  boolean hasLostWait() {
    return hasLostWait;
  }

  static boolean isOldTask(String taskId) {
    return taskId.startsWith(OLD_TASK_PREFIX);
  }

  /** Returns the text that all payloads of the task contain, and nothing else does. */
  static String buildPayload(String taskId) {
    return "payload-of-" + taskId;
  }

  /** A step that runs again after a reset has another index, but the same position and path. */
  static String buildPath(String taskId, String stepName) {
    return "/" + taskId + "/" + stepName.substring(0, stepName.indexOf(':'));
  }

  static String parseTaskId(String path) {
    return path.substring(1, path.lastIndexOf('/'));
  }

  /** The program sees only the steps that are not discarded, at consecutive positions. */
  Evaluation evaluate(
      Map<Integer, StepResult> resultsByIndex,
      BitSet discardedIndexes,
      CompensationDecisions decisions) {
    Map<Integer, StepResult> results = new HashMap<>();
    resultsByIndex.forEach(
        (index, result) -> {
          if (!discardedIndexes.get(index)) {
            results.put(index - discardedIndexes.get(0, index).cardinality(), result);
          }
        });
    List<StepDefinition> steps = new ArrayList<>();
    int resultHash = 0;
    for (List<StepDefinition> stage : stages) {
      int firstIndex = steps.size();
      for (StepDefinition template : stage) {
        steps.add(completeTemplate(template, steps.size(), resultHash));
      }
      boolean isStopping = false;
      for (int index = Math.max(firstIndex, hasLostWait ? 1 : 0); index < steps.size(); index++) {
        StepResult result = results.get(index);
        if (result == null) {
          return new Evaluation(steps, null);
        }
        resultHash = 31 * resultHash + result.toByteString().hashCode();
        isStopping |= result.getInterruption() == INTERRUPTION_TASK_STOPPING;
      }
      if (isStopping) {
        return evaluateStopSteps(steps, results, resultHash, decisions);
      }
    }
    return decisions.isCompensatedByParent()
        ? evaluateStopSteps(steps, results, resultHash, decisions)
        : new Evaluation(steps, TASK_STATE_COMPLETED);
  }

  /** A new task repeats a failed compensation at each retry, until it succeeds or is skipped. */
  private Evaluation evaluateStopSteps(
      List<StepDefinition> steps,
      Map<Integer, StepResult> results,
      int resultHash,
      CompensationDecisions decisions) {
    for (StepDefinition template :
        Iterables.concat(ChildSteps.listCompensations(steps, results), stopSteps)) {
      boolean mustSucceed = !template.getCompensatedStepName().isEmpty();
      boolean isDone = false;
      for (int count = 0; !isDone && count < Math.max(1, decisions.maxAttempts()); count++) {
        steps.add(completeTemplate(template, steps.size(), resultHash));
        StepResult result = results.get(steps.size() - 1);
        if (result == null) {
          return new Evaluation(steps, null);
        }
        isDone = !mustSucceed || result.getOutcome() == OUTCOME_SUCCEEDED;
      }
      if (!isDone && !decisions.isSkipped()) {
        return new Evaluation(steps, TASK_STATE_COMPENSATION_FAILED);
      }
    }
    return new Evaluation(steps, TASK_STATE_CANCELLED);
  }

  private StepDefinition completeTemplate(StepDefinition template, int position, int resultHash) {
    StepDefinition.Builder step = template.toBuilder().setName(position + ":" + resultHash);
    if (step.hasRequest()) {
      step.getRequestBuilder()
          .setPath(buildPath(taskId, step.getName()))
          .setBody(ByteString.copyFromUtf8(buildPayload(taskId)));
    }
    return step.build();
  }

  private StepDefinition drawStep(SplittableRandom random) {
    SimulatedProvider.Kind[] kinds = SimulatedProvider.Kind.values();
    StepDefinition.Builder effect = buildEffect(kinds[random.nextInt(kinds.length)]);
    StepDefinition.Builder step =
        switch (random.nextInt(10)) {
          case 0 -> StepDefinition.newBuilder().setKind(STEP_KIND_LOCAL);
          case 1, 2 ->
              StepDefinition.newBuilder()
                  .setKind(STEP_KIND_SLEEP)
                  .setDurationMillis(random.nextInt(1_000));
          case 3 -> effect.setDurationMillis(random.nextInt(2_000));
          default -> effect;
        };
    if (isOldTask(taskId)) {
      return step.build();
    }
    if (random.nextInt(8) == 0) {
      return StepDefinition.newBuilder()
          .setKind(STEP_KIND_EFFECT)
          .setLocal(true)
          .setCompensable(random.nextBoolean())
          .build();
    }
    return step.getKind() == STEP_KIND_LOCAL
        ? step.setLocalFailure(random.nextBoolean()).setCompensable(random.nextBoolean()).build()
        : step.setUninterruptible(random.nextInt(8) == 0).build();
  }

  private static StepDefinition.Builder buildEffect(SimulatedProvider.Kind provider) {
    return StepDefinition.newBuilder()
        .setKind(STEP_KIND_EFFECT)
        .setRequest(ProviderRequest.newBuilder().setProvider(provider.name()));
  }
}
