package dev.baton.simulation;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;

import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskState;
import java.util.ArrayList;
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

  private static final int STAGE_COUNT = 5;

  private final String taskId;
  private final List<List<StepDefinition>> stages = new ArrayList<>();

  /** The steps that the known results lead to, and the final state if they lead to the end. */
  record Evaluation(List<StepDefinition> steps, @Nullable TaskState finalState) {}

  TaskProgram(String taskId) {
    this.taskId = taskId;
    SplittableRandom random = new SplittableRandom(taskId.hashCode());
    int signalStageIndex = random.nextInt(2 * STAGE_COUNT);
    for (int stageIndex = 0; stageIndex < STAGE_COUNT; stageIndex++) {
      List<StepDefinition> stage = new ArrayList<>();
      if (stageIndex == signalStageIndex) {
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
  }

  static String buildPath(String taskId, int stepIndex) {
    return "/" + taskId + "/" + stepIndex;
  }

  static String parseTaskId(String path) {
    return path.substring(1, path.lastIndexOf('/'));
  }

  Evaluation evaluate(Map<Integer, StepResult> results) {
    List<StepDefinition> steps = new ArrayList<>();
    int resultHash = 0;
    for (List<StepDefinition> stage : stages) {
      int firstIndex = steps.size();
      for (StepDefinition template : stage) {
        steps.add(completeTemplate(template.toBuilder(), steps.size(), resultHash));
      }
      boolean isStopping = false;
      for (int index = firstIndex; index < steps.size(); index++) {
        StepResult result = results.get(index);
        if (result == null) {
          return new Evaluation(steps, null);
        }
        resultHash = 31 * resultHash + result.toByteString().hashCode();
        isStopping |= result.getInterruption() == INTERRUPTION_TASK_STOPPING;
      }
      if (isStopping) {
        steps.add(
            completeTemplate(
                buildEffect(SimulatedProvider.Kind.PLAIN).setCompensation(true),
                steps.size(),
                resultHash));
        return new Evaluation(
            steps, results.containsKey(steps.size() - 1) ? TASK_STATE_CANCELLED : null);
      }
    }
    return new Evaluation(steps, TASK_STATE_COMPLETED);
  }

  private StepDefinition completeTemplate(
      StepDefinition.Builder step, int stepIndex, int resultHash) {
    if (step.hasRequest()) {
      step.getRequestBuilder().setPath(buildPath(taskId, stepIndex));
    }
    return step.setName(stepIndex + "-" + resultHash).build();
  }

  private static StepDefinition drawStep(SplittableRandom random) {
    SimulatedProvider.Kind[] kinds = SimulatedProvider.Kind.values();
    StepDefinition.Builder effect = buildEffect(kinds[random.nextInt(kinds.length)]);
    return switch (random.nextInt(10)) {
      case 0 -> StepDefinition.newBuilder().setKind(STEP_KIND_LOCAL).build();
      case 1, 2 ->
          StepDefinition.newBuilder()
              .setKind(STEP_KIND_SLEEP)
              .setDurationMillis(random.nextInt(1_000))
              .build();
      case 3 -> effect.setDurationMillis(random.nextInt(2_000)).build();
      default -> effect.build();
    };
  }

  private static StepDefinition.Builder buildEffect(SimulatedProvider.Kind provider) {
    return StepDefinition.newBuilder()
        .setKind(STEP_KIND_EFFECT)
        .setRequest(ProviderRequest.newBuilder().setProvider(provider.name()));
  }
}
