package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.query.SkipPlanner;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompensationSkipTest extends ShardFixture {
  private final StepDefinition.Builder refund =
      buildEffect(RecordingGateway.PLAIN).setCompensation(true).setCompensatedStepName("capture");

  @BeforeEach
  void failCompensation() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, refund);
    executeCommand(buildResolution(Outcome.OUTCOME_DECLINED));
    changeState(TASK_ID, 1, TASK_STATE_COMPENSATION_FAILED);
  }

  private Command.Builder planSkip() {
    TaskSnapshot task = getSnapshot(TASK_ID);
    var planner = new SkipPlanner("capture");
    task.getEventsList().forEach(planner::addEvent);
    var plan =
        (SkipPlanner.Planned) planner.planSkip(task.getSummary(), Attribution.getDefaultInstance());
    return Command.newBuilder().setSkipCompensation(plan.command());
  }

  private void retryTask() {
    executeCommand(Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId(TASK_ID)));
  }

  @Test
  void skipRejectsTheAttemptThatARetryIsAboutToSave() {
    retryTask();
    TaskUpdate attempt = buildUpdate(TASK_ID, 1, refund);

    assertThat(executeCommand(planSkip())).isEqualTo(RESULT_CODE_OK);
    submitUpdate(attempt);
    settle();

    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void refusesASkipThatAnAttemptHasOvertaken() {
    retryTask();
    Command.Builder skip = planSkip();

    scheduleStep(TASK_ID, 1, refund);

    assertThat(executeCommand(skip)).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void workerThatDoesNotKnowSkipsSendsNothingAfterATakeover() {
    executeCommand(planSkip());
    takeOver();
    worker =
        new RecordingWorker(
            worker.getHello().toBuilder().setWorkerName("old").setFormatVersion(3).build());
    shard.setWorkers(List.of(worker));
    runFor(Duration.ofSeconds(1));

    scheduleStep(TASK_ID, 1, refund);
    changeState(TASK_ID, 2, TASK_STATE_COMPENSATION_FAILED);

    assertThat(gateway.calls).hasSize(1);
    assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);
  }
}
