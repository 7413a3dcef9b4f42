package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;
import static dev.baton.protocol.TaskAction.TASK_ACTION_CANCEL;
import static dev.baton.protocol.TaskAction.TASK_ACTION_RETRY;
import static dev.baton.protocol.TaskAction.TASK_ACTION_TERMINATE;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.baton.protocol.Command;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSummary;
import dev.baton.protocol.TerminateTask;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskFilterTest extends ShardFixture {
  @Test
  void selectsByVersionAndStartTime() {
    startTask("first");
    runFor(Duration.ofSeconds(1));
    replaceWorker(2);
    startTask("second");
    long startedAtMillis = getSnapshot("second").getSummary().getStartedAtMillis();

    assertThat(listTaskIds(TaskFilter.newBuilder().setTypeVersion(2))).containsExactly("second");
    assertThat(listTaskIds(TaskFilter.newBuilder().setStartedFromMillis(startedAtMillis)))
        .containsExactly("second");
    assertThat(listTaskIds(TaskFilter.newBuilder().setStartedBeforeMillis(startedAtMillis)))
        .containsExactly("first");
  }

  @Test
  void selectsOnlyTheTasksThatAnActionWouldChange() {
    List.of("running", "suspended", "completed").forEach(this::startTask);
    changeState("suspended", 0, TASK_STATE_SUSPENDED);
    changeState("completed", 0, TASK_STATE_COMPLETED);
    startEffect(RecordingGateway.PLAIN);
    cancelTask();

    assertThat(listTaskIds(TaskFilter.newBuilder().setAction(TASK_ACTION_RETRY)))
        .containsExactly("suspended");
    assertThat(listTaskIds(TaskFilter.newBuilder().setAction(TASK_ACTION_CANCEL)))
        .containsExactlyInAnyOrder("running", "suspended");
    assertThat(listTaskIds(TaskFilter.newBuilder().setAction(TASK_ACTION_TERMINATE)))
        .containsExactlyInAnyOrder("running", "suspended", TASK_ID);
  }

  @Test
  void selectsATimedOutTaskUntilItIsCancelled() {
    startTaskWithTimeout(Duration.ofSeconds(1));
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofHours(1)));
    runFor(Duration.ofSeconds(2));
    TaskFilter.Builder filter = TaskFilter.newBuilder().setAction(TASK_ACTION_CANCEL);
    assertThat(listTaskIds(filter)).containsExactly(TASK_ID);

    assertThat(cancelTask()).isEqualTo(RESULT_CODE_OK);

    assertThat(listTaskIds(filter)).isEmpty();
  }

  @Test
  void commandSkipsATaskThatNoLongerMatchesItsCondition() {
    startTask(TASK_ID);
    Command.Builder termination =
        Command.newBuilder()
            .setTerminateTask(
                TerminateTask.newBuilder()
                    .setTaskId(TASK_ID)
                    .setCondition(TaskFilter.newBuilder().setState(TASK_STATE_SUSPENDED)));
    TaskSnapshot running = getSnapshot(TASK_ID);

    assertThat(executeCommand(termination)).isEqualTo(RESULT_CODE_STALE_COMMAND);
    assertThat(getSnapshot(TASK_ID)).isEqualTo(running);

    changeState(TASK_ID, 0, TASK_STATE_SUSPENDED);
    assertThat(executeCommand(termination)).isEqualTo(RESULT_CODE_OK);
  }

  private List<String> listTaskIds(TaskFilter.Builder filter) {
    var query = ListTasks.newBuilder().setFilter(filter).setLimit(100);
    return Lists.transform(
        executeQuery(Query.newBuilder().setListTasks(query)).getTasks().getTasksList(),
        TaskSummary::getTaskId);
  }
}
