package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests how many commits a planned handover costs the calls that it overlaps. */
class HandoverTest extends ShardFixture {
  private int preparationCount;

  @Test
  void sendsTheCallOfAPermitThatWasProposedBeforeTheHandover() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN)));

    startHandover();
    settle();

    assertThat(preparationCount).isZero();
    assertThat(gateway.calls.getLast().permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    proposeCommands();
    assertThat(preparationCount).isOne();
  }

  @Test
  void revokesAPermitThatTheGatewayDoesNotUseInTime() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);

    startHandover();
    runFor(Duration.ofMillis(50));

    assertThat(preparationCount).isOne();
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @Test
  void successorReplacesAnUnusedPermitWithoutAReportOfTheFormerLeader() {
    startEffect(RecordingGateway.PLAIN);
    startHandover();
    runFor(Duration.ofMillis(50));

    electLeader();
    runFor(Duration.ofMillis(20));

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void reportsPermitsAsUnsentInsteadOfAwaitingASlowCommit() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN)));
    startHandover();

    proposeCommands();
    assertThat(preparationCount).isZero();

    advanceClock(Duration.ofMillis(500));
    proposeCommands();
    assertThat(preparationCount).isOne();

    shard.stopLeading();
    advanceClock(Duration.ofMillis(20));
    proposeCommands();
    assertThat(gateway.calls).isEmpty();
    assertThat(
            forwardedCommands.getLast().getGatewayReport().getAttempts(0).getResult().getStatus())
        .isEqualTo(AttemptStatus.ATTEMPT_STATUS_NOT_SENT);
  }

  @Test
  void successorSendsAnIntentOfTheHandoverInItsFirstCommit() {
    startTask(TASK_ID);
    startHandover();
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN));
    assertThat(gateway.calls).isEmpty();

    electLeader();
    proposeCommands();
    commitEntries();

    assertThat(gateway.calls).hasSize(1);
    assertThat(worker.histories).isEmpty();
  }

  @Test
  void replacesARevokedFirstPermitWithoutABackoff() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    replaceWorker(1);
    settle();
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);

    call.callback()
        .accept(
            AttemptResult.newBuilder()
                .setStatus(AttemptStatus.ATTEMPT_STATUS_NOT_SENT)
                .setReason(SendPermit.REVOCATION_REASON)
                .build());
    settle();

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void leavesALocalEffectToTheSuccessor() {
    startTask(TASK_ID);
    startHandover();

    scheduleStep(
        TASK_ID,
        0,
        StepDefinition.newBuilder()
            .setName("charge")
            .setKind(StepKind.STEP_KIND_EFFECT)
            .setLocal(true));

    assertThat(getSnapshot(TASK_ID).getEventsCount()).isOne();
  }

  @Test
  void refusesASecondHandover() {
    startHandover();

    assertThat(shard.prepareHandover(() -> {})).isFalse();
  }

  @Test
  void showsAFormerLeadersResultBeforeItsCommit() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    startHandover();
    settle();
    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofMillis(20));
    Command report = forwardedCommands.getLast();
    electLeader();
    settle();

    shard.submitCommand(report, result -> {});

    assertThat(worker.notifications.getLast().hasSpeculative()).isTrue();
    scheduleStep(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN).setName("confirm"));
    assertThat(gateway.calls).hasSize(2);
  }

  private void startHandover() {
    assertThat(shard.prepareHandover(() -> preparationCount++)).isTrue();
  }
}
