package dev.baton.core.state;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class TaskTableTest {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private ShardState state = new ShardState(store);

  @Test
  void storesAndClearsEveryFieldOfTheProgress() {
    TaskProgress.Builder expected = TaskProgress.newBuilder();
    for (FieldDescriptor field : TaskProgress.getDescriptor().getFields()) {
      if (field.isRepeated()) {
        expected.addRepeatedField(field, buildValue(field));
      } else if (field.getNumber() != TaskProgress.LATEST_STEP_FIELD_NUMBER) {
        expected.setField(field, buildValue(field));
      }
    }
    state
        .getTasks()
        .editProgress(createTask("trip", 1))
        .editMessage(progress -> progress.mergeFrom(expected.build()));
    reloadState();
    Task task = state.getTasks().findLiveTask("trip");

    assertThat(task.getProgress().buildMessage()).isEqualTo(expected.build());
    assertThat(Task.parseArchivedTask(task.encodeArchivedTask()).getProgress().buildMessage())
        .isEqualTo(expected.build());
    assertThat(state.getTasks().getLiveHistoryBytes()).isEqualTo(expected.getHistoryBytes());
    assertThat(task.isStopping()).isTrue();

    state.getTasks().editProgress(task).editMessage(TaskProgress.Builder::clear);
    assertThat(task.getProgress().buildMessage()).isEqualTo(TaskProgress.getDefaultInstance());
    assertThat(state.getTasks().getLiveHistoryBytes()).isZero();
    assertThat(task.isStopping()).isFalse();
  }

  @Test
  void showsAnOldViewAsExpiredAfterAnotherTaskHasTakenItsRecord() {
    Task finished = createTask("first", 1);
    state
        .getTasks()
        .editProgress(finished)
        .editMessage(progress -> progress.setState(TASK_STATE_COMPLETED));
    saveChanges();
    Task successor = createTask("second", 2);

    assertThat(successor.number).isEqualTo(finished.number);
    assertThat(finished).isNotEqualTo(successor);
    assertThat(finished.isExpired()).isTrue();
    assertThat(finished.getId()).isEqualTo("first");
    assertThatIllegalStateException().isThrownBy(() -> state.getTasks().editProgress(finished));
  }

  @Test
  void keepsTheOpenStepsThroughRandomChangesAndReloads() {
    var random = new Random(1);
    NavigableMap<Integer, OpenStepRecord> expected = new TreeMap<>();
    createTask("trip", 1);

    for (int round = 0; round < 2_000; round++) {
      Task task = state.getTasks().findLiveTask("trip");
      List<OpenStep> steps = task.getOpenSteps();
      assertThat(steps)
          .extracting(OpenStep::getRecord)
          .containsExactlyElementsOf(expected.values());

      OpenStepRecord.Builder record =
          OpenStepRecord.newBuilder()
              .setKind(STEP_KIND_SLEEP)
              .setName("n".repeat(random.nextInt(300)));
      int position = random.nextInt(40);
      if (position >= steps.size()) {
        expected.put(round, record.setStepIndex(round).build());
        state.getSteps().createStep(task, record.build());
      } else if (random.nextBoolean()) {
        int stepIndex = steps.get(position).getIndex();
        expected.put(stepIndex, record.setStepIndex(stepIndex).build());
        state.getSteps().updateStep(task.findOpenStep(stepIndex), record.build());
        assertThat(steps.get(position).getRecord()).isEqualTo(record.build());
      } else {
        OpenStepRecord removed = expected.remove(steps.get(position).getIndex());
        state.getSteps().removeStep(steps.get(position));
        assertThat(steps.get(position).getRecord()).isEqualTo(removed);
      }
      if (random.nextInt(20) == 0) {
        reloadState();
      }
    }
  }

  @Test
  void keepsTheLastReadRecordInTheViewOfAClosedStep() {
    Task task = createTask("trip", 1);
    OpenStepRecord record =
        OpenStepRecord.newBuilder().setKind(STEP_KIND_SLEEP).setName("wait").build();
    OpenStep step = state.getSteps().createStep(task, record);
    assertThat(step.getRecord()).isEqualTo(record);

    state
        .getSteps()
        .updateStep(task.findOpenStep(0), record.toBuilder().setAttemptCount(1).build());
    assertThat(step.getAttemptCount()).isEqualTo(1);
    state.getSteps().removeStep(task.findOpenStep(0));

    assertThat(step.getRecord()).isEqualTo(record);
  }

  private static Object buildValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> field.getNumber();
      case LONG -> (long) field.getNumber();
      case BOOLEAN -> true;
      case STRING -> field.getName();
      case BYTE_STRING -> ByteString.copyFromUtf8(field.getName());
      case ENUM -> field.getEnumType().findValueByNumber(1);
      default -> TaskProgress.newBuilder().newBuilderForField(field).build();
    };
  }

  private Task createTask(String taskId, long instance) {
    return state
        .getTasks()
        .createTask(
            TaskHeader.newBuilder().setTaskId(taskId).setInstance(instance).build(),
            TaskProgress.newBuilder().setState(TASK_STATE_RUNNING).build());
  }

  private void saveChanges() {
    state.getTasks().finishCommand(0);
    state.finishEntry(1);
    state.saveChanges();
  }

  private void reloadState() {
    saveChanges();
    state = new ShardState(store);
  }
}
