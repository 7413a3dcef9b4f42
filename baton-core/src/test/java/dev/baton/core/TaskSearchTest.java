package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.core.port.Keyspace;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskPage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskSearchTest extends ShardFixture {
  /** Task n has the label parity=n%2. Tasks 0 to 3 have failed, and 4 to 7 have completed. */
  private void createTasks() {
    for (int index = 0; index < 10; index++) {
      StartTask.Builder start = buildStart(Integer.toString(index));
      start
          .getSpecificationBuilder()
          .putLabels("parity", Integer.toString(index % 2))
          .putLabels("order", start.getTaskId());
      executeCommand(Command.newBuilder().setStartTask(start));
      if (index < 8) {
        changeState(start.getTaskId(), 0, index < 4 ? TASK_STATE_FAILED : TASK_STATE_COMPLETED);
      }
    }
  }

  @Test
  void findsOpenAndCompletedEffectsOfSeveralTasksInOneQuery() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    scheduleStep(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN).setName("open"));
    startTask("archived");
    scheduleStep("archived", 0, buildEffect(RecordingGateway.PLAIN));
    gateway.calls.getLast().sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    changeState("archived", 1, TASK_STATE_COMPLETED);
    List<String> keys = new ArrayList<>();
    gateway.calls.forEach(call -> keys.add(call.call().effectKey()));
    keys.add(
        EffectKeys.deriveKey(
            "other", StepId.newBuilder().setTaskId(TASK_ID).build(), 0, "unknown"));

    assertThat(findEffects(keys))
        .extracting(
            EffectSummary::getEffectKey,
            effect -> effect.getStep().getTaskId(),
            effect -> effect.getStep().getStepIndex())
        .containsExactlyInAnyOrder(
            tuple(keys.get(0), TASK_ID, 0),
            tuple(keys.get(1), TASK_ID, 1),
            tuple(keys.get(2), "archived", 0));
  }

  @Test
  void findsLiveAndFinishedTasksThatMatchEveryFilter() {
    createTasks();

    assertThat(listTaskIds(TaskFilter.newBuilder().putLabels("parity", "1")))
        .containsExactlyInAnyOrder("1", "3", "5", "7", "9");
    assertThat(listTaskIds(TaskFilter.newBuilder().setState(TASK_STATE_FAILED)))
        .containsExactlyInAnyOrder("0", "1", "2", "3");
    assertThat(
            listTaskIds(
                TaskFilter.newBuilder().setState(TASK_STATE_COMPLETED).putLabels("parity", "0")))
        .containsExactlyInAnyOrder("4", "6");
    assertThat(
            listTaskIds(TaskFilter.newBuilder().putLabels("parity", "0").putLabels("order", "2")))
        .containsExactly("2");
    assertThat(listTaskIds(TaskFilter.newBuilder().putLabels("parity", "2"))).isEmpty();
  }

  @Test
  void expiryRemovesTheIndexEntries() {
    createTasks();
    shard.saveState();
    assertThat(listIndexKeys("parity=0")).hasSize(4);

    runFor(HISTORY_RETENTION.plusMinutes(1));

    assertThat(listIndexKeys("parity=0")).isEmpty();
    assertThat(listTaskIds(TaskFilter.newBuilder().putLabels("parity", "0"))).containsExactly("8");
  }

  @Test
  void readsOnlyTheRequestedEvents() {
    startEffect(RecordingGateway.PLAIN);
    cancelTask();

    var read = GetTask.newBuilder().setTaskId(TASK_ID).setFirstSequence(1).setMaxEventCount(1);

    assertThat(executeQuery(Query.newBuilder().setGetTask(read)).getTask().getEventsList())
        .extracting(HistoryEvent::getSequence)
        .containsExactly(1);
  }

  private List<byte[]> listIndexKeys(String term) {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = StateKeys.encodeSearchPrefix(term);
    store.scan(
        Keyspace.INDEX, prefix, StateKeys.computePrefixEnd(prefix), (key, value) -> keys.add(key));
    return keys;
  }

  private List<String> listTaskIds(TaskFilter.Builder filter) {
    ListTasks.Builder query = ListTasks.newBuilder().setFilter(filter);
    List<String> taskIds = new ArrayList<>();
    do {
      TaskPage page = executeQuery(Query.newBuilder().setListTasks(query.setLimit(2))).getTasks();
      page.getTasksList().forEach(task -> taskIds.add(task.getTaskId()));
      query.setAfter(page.getNextCursor());
    } while (!query.getAfter().isEmpty());
    return taskIds;
  }
}
