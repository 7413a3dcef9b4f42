package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskSummary;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerLabelTest extends ShardFixture {
  @Test
  void findsALiveAndAnArchivedTaskByTheLatestValue() {
    startTask(TASK_ID);
    putLabel(0, "reference", "old");
    putLabel(1, "reference", "ZM12");
    assertThat(listTaskIds("ZM12")).containsExactly(TASK_ID);

    takeOver();
    changeState(TASK_ID, 2, TASK_STATE_COMPLETED);

    assertThat(getSnapshot(TASK_ID).getSummary().getState()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(listTaskIds("ZM12")).containsExactly(TASK_ID);
    assertThat(listTaskIds("old")).isEmpty();
  }

  @Test
  void refusesAnOversizedValue() {
    startTask(TASK_ID);

    putLabel(0, "reference", "x".repeat(256));

    TaskSummary summary = getSnapshot(TASK_ID).getSummary();
    assertThat(summary.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(summary.getLabelsMap()).isEmpty();
  }

  private void putLabel(int stepIndex, String key, String value) {
    submitUpdate(
        buildUpdate(TASK_ID, stepIndex, buildSleep(Duration.ofHours(1))).toBuilder()
            .putLabels(key, value)
            .build());
    settle();
  }

  private List<String> listTaskIds(String reference) {
    ListTasks.Builder query = ListTasks.newBuilder().setLimit(10);
    query.getFilterBuilder().putLabels("reference", reference);
    return executeQuery(Query.newBuilder().setListTasks(query)).getTasks().getTasksList().stream()
        .map(TaskSummary::getTaskId)
        .toList();
  }
}
