package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class UninterruptibleStepTest extends ShardFixture {
  @Test
  void sleepOutlastsACancellationAndTheStartOfCompensations() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofMinutes(1)).setUninterruptible(true));

    cancelTask();
    changeState(TASK_ID, 1, TASK_STATE_COMPENSATING);
    takeOver();
    assertThat(getOutcomes()).isEmpty();

    runFor(Duration.ofMinutes(1));
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void sendsAnEffectAfterTheTaskTimeoutAndDoesNotCountItAsDropped() {
    startTaskWithTimeout(Duration.ofSeconds(1));
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofHours(1)));
    runFor(Duration.ofSeconds(2));

    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setUninterruptible(true));
    changeState(TASK_ID, 2, TASK_STATE_COMPLETED);
    assertThat(getState()).isEqualTo(TASK_STATE_COMPLETED);

    gateway.calls.getLast().sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED, OUTCOME_SUCCEEDED);
  }

  @Test
  void sendsAnEffectWhoseFirstPermitACancellationHasRevoked() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setUninterruptible(true));

    cancelTask();
    gateway.calls.getFirst().completeWith(ATTEMPT_STATUS_NOT_SENT);
    runFor(Duration.ofSeconds(5));

    assertThat(gateway.calls).hasSize(2);
    assertThat(gateway.calls.getLast().permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
  }

  @Test
  void terminationDropsAnUnsentEffect() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setUninterruptible(true));

    terminateTask();

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }
}
