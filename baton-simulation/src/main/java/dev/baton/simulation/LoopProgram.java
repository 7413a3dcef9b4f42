package dev.baton.simulation;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;

import com.google.protobuf.ByteString;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The code of the simulated tasks that answer updates and continue as new runs, and of those that
 * schedules start. It keeps no state: each decision follows from a loaded history.
 */
final class LoopProgram {
  static final String UPDATE_NAME = "change";
  static final String LOOP_PREFIX = "loop-";
  static final String SCHEDULE_PREFIX = "schedule-";

  /** The update is rejected, and its wait withdrawn. */
  static final ByteString MALFORMED = ByteString.copyFromUtf8("malformed");

  /** The update is accepted, and later ones are rejected during a sleep. */
  static final ByteString PAUSE = ByteString.copyFromUtf8("pause");

  private static final int STEPS_PER_RUN = 3;

  private LoopProgram() {}

  static boolean runsTask(String taskId) {
    return taskId.startsWith(LOOP_PREFIX) || taskId.startsWith(SCHEDULE_PREFIX);
  }

  /** Returns null while the last step is open. */
  static TaskUpdate.@Nullable Builder computeUpdate(String taskId, List<HistoryEvent> events) {
    int stepCount = (int) events.stream().filter(HistoryEvent::hasStepScheduled).count();
    List<StepResult> results =
        events.stream()
            .filter(HistoryEvent::hasStepCompleted)
            .map(event -> event.getStepCompleted().getResult())
            .toList();
    if (results.size() < stepCount) {
      return null;
    }
    TaskUpdate.Builder update = TaskUpdate.newBuilder().setFirstStepIndex(stepCount);
    if (events.stream().anyMatch(HistoryEvent::hasCancelRequested)) {
      return update.setStateChange(StateChanged.newBuilder().setState(TASK_STATE_CANCELLED));
    }
    if (taskId.startsWith(SCHEDULE_PREFIX)) {
      return stepCount == 0
          ? addSleep(update, Math.floorMod(taskId.hashCode(), 2_000))
          : update.setStateChange(StateChanged.newBuilder().setState(TASK_STATE_COMPLETED));
    }
    // The input counts the accepted updates of the earlier runs.
    long acceptedCount =
        Long.parseLong(events.getFirst().getStarted().getInput().toStringUtf8())
            + results.stream()
                .filter(
                    result ->
                        !result.getUpdateId().isEmpty() && !result.getValue().equals(MALFORMED))
                .count();
    ByteString count = ByteString.copyFromUtf8(Long.toString(acceptedCount));
    StepResult lastResult = results.isEmpty() ? StepResult.getDefaultInstance() : results.getLast();
    if (!lastResult.getUpdateId().isEmpty()) {
      addAnswer(update, lastResult, count);
    }
    if (lastResult.getValue().equals(PAUSE)) {
      return addSleep(update.addClosedUpdateNames(UPDATE_NAME), 300);
    }
    if (stepCount >= STEPS_PER_RUN) {
      return update.setStateChange(
          StateChanged.newBuilder()
              .setState(TASK_STATE_COMPLETED)
              .setContinuesAsNewRun(true)
              .setResult(count));
    }
    return addStep(
        update, StepDefinition.newBuilder().setKind(STEP_KIND_UPDATE).setSignalName(UPDATE_NAME));
  }

  private static void addAnswer(TaskUpdate.Builder update, StepResult result, ByteString count) {
    boolean isMalformed = result.getValue().equals(MALFORMED);
    update
        .addUpdateAnswersBuilder()
        .setName(UPDATE_NAME)
        .setUpdateId(result.getUpdateId())
        .setReply(
            UpdateReply.newBuilder()
                .setRejected(isMalformed)
                .setValue(isMalformed ? MALFORMED : count));
    if (isMalformed) {
      update
          .addWithdrawnWaitsBuilder()
          .setStepIndex(update.getFirstStepIndex() - 1)
          .setSignalName(UPDATE_NAME)
          .setResult(result);
    }
  }

  private static TaskUpdate.Builder addSleep(TaskUpdate.Builder update, int durationMillis) {
    return addStep(
        update,
        StepDefinition.newBuilder().setKind(STEP_KIND_SLEEP).setDurationMillis(durationMillis));
  }

  private static TaskUpdate.Builder addStep(
      TaskUpdate.Builder update, StepDefinition.Builder step) {
    return update
        .addSteps(step.setName("step-" + update.getFirstStepIndex()))
        .setBlockedAtCompletedCount(update.getFirstStepIndex());
  }
}
