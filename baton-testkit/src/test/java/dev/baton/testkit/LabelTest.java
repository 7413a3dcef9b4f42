package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskContext;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LabelTest extends EnvironmentFixture {

  @ParameterizedTest
  @EnumSource
  void savesTheLatestValueWithoutAStep(Faults faults) {
    injectFaults(faults);
    deployCode(
        (context, input) -> {
          context.putLabel("phase", "holding");
          context.putLabel("reference", context.runEffect("seat", createRequest("seat")).id());
          context.putLabel("phase", "waiting");
          context.awaitSignal("confirmed", Void.class);
          context.putLabel("phase", "confirmed");
          return input;
        });
    TestTask task =
        environment.startTask(
            "task-1", "test", "input", StartOptions.DEFAULT.withLabels(Map.of("shop", "7")));
    environment.advanceTime(Duration.ofMinutes(1));
    assertThat(task.getLabels())
        .containsOnly(entry("shop", "7"), entry("reference", "seat-1"), entry("phase", "waiting"));

    task.sendSignal("confirmed", true);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(task.getLabels()).hasSize(3).containsEntry("phase", "confirmed");
    assertThat(task.getStepNames()).containsExactly("seat", "confirmed");
  }

  @Test
  void failedReplayRestoresNoEarlierValue() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.putLabel("phase", "first");
              context.sleep("first", Duration.ZERO);
              context.putLabel("phase", "second");
              context.sleep("second", Duration.ofHours(1));
              return input;
            });
    environment.advanceTime(Duration.ofMinutes(1));

    deployCode(
        (context, input) -> {
          context.putLabel("phase", "first");
          return input;
        });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getLabels()).containsOnly(entry("phase", "second"));
  }

  @Test
  void refusesTheLabelThatExceedsTheLimit() {
    TestTask task = startTask((context, input) -> putLabels(context, "key", 33));

    assertThat(task.getReason()).contains("Label 'key32' exceeds the limit of 32 labels");
    assertThat(task.getLabels()).hasSize(32);
  }

  @Test
  void serverCountsTheLabelsOfEarlierCode() {
    TestTask task = startTask((context, input) -> putLabels(context, "old", 20));

    deployCode(
        (context, input) -> {
          context.sleep("delay", Duration.ofHours(1));
          context.putLabel("old0", "changed");
          for (int index = 0; index < 20; index++) {
            context.putLabel("new" + index, input);
          }
          return input;
        });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).isEqualTo("The task would exceed the limit of 32 labels.");
    assertThat(task.getLabels()).hasSize(20).containsEntry("old0", "value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a=b"})
  void refusesAKeyThatAFilterCannotName(String key) {
    TestTask task =
        startTask(
            (context, input) -> {
              context.putLabel(key, input);
              return input;
            });

    assertThat(task.getReason()).contains("must not be empty or contain '='");
  }

  private static int putLabels(TaskContext context, String keyPrefix, int labelCount) {
    for (int index = 0; index < labelCount; index++) {
      context.putLabel(keyPrefix + index, "value");
    }
    context.sleep("delay", Duration.ofHours(1));
    return labelCount;
  }
}
