package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskState;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ShardSummaryTest extends ShardFixture {
  @Test
  void countsTasksThatWaitForAnOperator() {
    startTask("running");
    startTask("suspended");
    changeState("suspended", 0, TaskState.TASK_STATE_SUSPENDED);
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TaskState.TASK_STATE_COMPENSATING);
    changeState(TASK_ID, 0, TaskState.TASK_STATE_COMPENSATION_FAILED);

    assertThat(querySummary().getSuspendedTaskCount()).isEqualTo(1);
    assertThat(querySummary().getCompensationFailedTaskCount()).isEqualTo(1);
  }

  @Test
  void countsConflictedEffects() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(Outcome.OUTCOME_NOT_APPLIED));
    call.completeWith(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofSeconds(10));

    assertThat(querySummary().getConflictedCountsByProviderMap()).isEqualTo(Map.of(PLAIN, 1L));
  }

  private ShardSummary querySummary() {
    return executeQuery(Query.newBuilder().setGetSummary(true)).getSummary();
  }
}
