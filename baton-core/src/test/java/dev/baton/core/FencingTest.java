package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.core.port.SendPermit.Decision;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GrantPermit;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FencingTest extends ShardFixture {
  @Test
  void givesTheGatewayNoCallBeforeTheIntentIsCommitted() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));

    proposeCommands();

    assertThat(gateway.calls).isEmpty();
    commitEntries();
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void permitCanBeConsumedOnce() {
    SendPermit permit = startEffect(PLAIN).permit();

    assertThat(List.of(permit.tryConsume(), permit.tryConsume()))
        .containsExactly(Decision.SEND, Decision.DROP);
  }

  @Test
  void holdsACallAfterAPauseUntilANewEntryCommits() {
    SendPermit permit = startEffect(PLAIN).permit();
    advanceClock(Duration.ofSeconds(1));

    assertThat(permit.tryConsume()).isEqualTo(Decision.HOLD);
    settle();
    assertThat(permit.tryConsume()).isEqualTo(Decision.SEND);
  }

  @Test
  void slowCommitDoesNotExtendTheSendLease() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));
    proposeCommands();

    advanceClock(Duration.ofSeconds(1));
    commitEntries();

    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(Decision.HOLD);
  }

  @Test
  void applyRejectsAnUpdateOfASupersededEpoch() {
    startTask(TASK_ID);
    TaskUpdate staleUpdate = buildUpdate(TASK_ID, 0, buildEffect(PLAIN));
    takeOver();
    TaskSnapshot before = getSnapshot(TASK_ID);

    commitUncheckedCommand(
        Command.newBuilder().setUpdateTask(UpdateTask.newBuilder().setUpdate(staleUpdate)));

    assertThat(getSnapshot(TASK_ID)).isEqualTo(before);
  }

  @Test
  void applyRejectsASecondPermitWithoutDeduplication() {
    RecordingGateway.Call call = startEffect(PLAIN);
    call.sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    settle();

    commitUncheckedCommand(
        Command.newBuilder()
            .setGrantPermit(
                GrantPermit.newBuilder()
                    .setStep(listEffects(false).getFirst().getStep())
                    .setAttempt(2)
                    .setEpoch(call.call().ownerEpoch())
                    .setPolicy(
                        SendPolicy.newBuilder()
                            .setEndpointFingerprint(1)
                            .setResendWindowMillis(60_000))));

    assertThat(listEffects(false)).extracting(EffectSummary::getAttemptCount).containsExactly(1);
  }

  @Test
  void transferRevokesAPermitThatIsStillInThePipeline() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));

    replaceWorker(1);
    settle();

    RecordingGateway.Call revoked = gateway.calls.getFirst();
    assertThat(revoked.permit().tryConsume()).isEqualTo(Decision.DROP);
    revoked.completeWith(ATTEMPT_STATUS_NOT_SENT);
    runFor(Duration.ofSeconds(1));
    assertThat(gateway.calls).hasSize(2);
    assertThat(gateway.calls.getLast().call().ownerEpoch())
        .isGreaterThan(revoked.call().ownerEpoch());
  }

  @Test
  void operatorOutcomeRevokesThePermitBeforeItIsCommitted() {
    SendPermit permit = startEffect(PLAIN).permit();

    shard.submitCommand(buildResolution(OUTCOME_NOT_APPLIED).build(), result -> {});

    assertThat(permit.tryConsume()).isEqualTo(Decision.DROP);
  }

  @Test
  void operatorOutcomeWaitsForTheFormerLeadersSendLease() {
    SendPermit permit = startEffect(PLAIN).permit();
    electLeader();
    Command.Builder resolution = buildResolution(OUTCOME_DECLINED);

    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    runFor(Duration.ofSeconds(1));

    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_OK);
    assertThat(permit.tryConsume()).isEqualTo(Decision.HOLD);
  }

  @Test
  void repeatedIntentGrantsNoPermit() {
    startTask(TASK_ID);
    TaskUpdate update = buildUpdate(TASK_ID, 0, buildEffect(PLAIN));

    submitUpdate(update);
    submitUpdate(update);
    settle();

    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.openReservationCount).isZero();
  }

  @Test
  void reportForAnUncommittedPermitDoesNotClearALaterLeadersAttempt() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));
    proposeCommands();
    Shard isolatedShard = shard;
    takeOver();
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    gateway.calls.getFirst().sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    isolatedShard.stopLeading();
    isolatedShard.tick();

    executeCommand(forwardedCommands.getFirst().toBuilder());
    runFor(Duration.ofSeconds(30));

    assertThat(
            forwardedCommands.getFirst().getGatewayReport().getAttempts(0).getResult().getStatus())
        .isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void outcomeAndNextIntentShareOneCommit() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    proposeCommands();
    assertThat(worker.notifications.getLast().hasSpeculative()).isTrue();

    submitUpdate(buildUpdate(TASK_ID, 1, buildEffect(PLAIN).setName("email")));
    proposeCommands();
    commitEntries();

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void rejectsAnIntentThatFollowsFromAnOutcomeThatWasNotSaved() {
    RecordingGateway.Call call = startEffect(PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(Decision.SEND);
    shard.submitCommand(buildResolution(OUTCOME_DECLINED).build(), result -> {});
    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    proposeCommands();

    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("email"));

    assertThat(gateway.calls).hasSize(1);
    assertThat(getOutcomes()).containsExactly(OUTCOME_DECLINED);
    assertThat(worker.notifications.getLast().getWake()).isTrue();
  }
}
