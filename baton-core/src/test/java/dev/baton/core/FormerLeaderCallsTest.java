package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests the calls that are still open when a term ends. */
class FormerLeaderCallsTest extends ShardFixture {
  @Test
  void plannedHandoverWaivesTheWaitAndKeepsOpenCallsPending() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    assertThat(shard.prepareHandover(() -> {})).isTrue();
    runFor(Duration.ofMillis(50));

    electLeader();
    settle();

    assertThat(getSnapshot(TASK_ID).getSummary().getOwnerEpoch())
        .isGreaterThan(call.call().ownerEpoch());
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(3));
    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("gateway_unreachable");
  }

  @Test
  void keepsItsOwnOpenCallPendingWhenItLeadsAgain() {
    startEffect(RecordingGateway.PLAIN);

    startNextTerm();
    runFor(Duration.ofSeconds(1));

    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void expiresAFailedLeadersPermitBeforeAnImmediateHandover() {
    startEffect(RecordingGateway.DEDUPLICATING);
    electLeader();
    advanceClock(Duration.ofSeconds(1));

    assertThat(shard.prepareHandover(() -> {})).isTrue();
    settle();
    electLeader();
    runFor(Duration.ofMillis(200));

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void resendsASilentLeadersCallAtOnceAndListsItTwoSecondsLater() {
    startEffect(RecordingGateway.DEDUPLICATING);

    takeOver();
    assertThat(gateway.calls).hasSize(2);
    assertThat(listEffects(false)).isEmpty();

    runFor(Duration.ofSeconds(1));
    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("gateway_unreachable");
    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void listsACallWhoseListingAnEarlierLeaderHasDeferred() {
    startEffect(RecordingGateway.PLAIN);
    takeOver();

    takeOver();
    runFor(Duration.ofSeconds(1));

    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void waitsForTheGatewayOfAnEarlierTermWhenItsSuccessorFails() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    assertThat(shard.prepareHandover(() -> {})).isTrue();
    runFor(Duration.ofMillis(50));
    takeOver();

    takeOver();

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(2));
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void keepsTheCallsOfALiveFormerLeaderPendingWhileItConfirmsThem() {
    startEffect(RecordingGateway.PLAIN);
    GatewayReport confirmation = GatewayReport.newBuilder().addOpenTerms(term).build();
    areAllVotersAlive = true;

    electLeader();
    for (int second = 0; second < 5; second++) {
      runFor(Duration.ofSeconds(1));
      executeCommand(Command.newBuilder().setGatewayReport(confirmation));
    }

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(3));
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void keepsTheCallsOfAFormerLeaderPendingIfItsPauseEndsRightAfterTheElection() {
    startEffect(RecordingGateway.PLAIN);
    GatewayReport confirmation = GatewayReport.newBuilder().addOpenTerms(term).build();

    electLeader();
    runFor(Duration.ofMillis(500));
    executeCommand(Command.newBuilder().setGatewayReport(confirmation));
    runFor(Duration.ofMillis(500));

    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void waitsLongerForTheConfirmationOfAServerThatHasNeverBeenSilent() {
    startEffect(RecordingGateway.PLAIN);
    liveLeaderTerms.add(term);

    electLeader();
    runFor(Duration.ofSeconds(19));

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(1));
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void listsUnconfirmedCallsAsSoonAsTheirServerIsSilent() {
    startEffect(RecordingGateway.PLAIN);
    liveLeaderTerms.add(term);
    electLeader();
    runFor(Duration.ofSeconds(3));

    liveLeaderTerms.clear();
    settle();

    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void keepsConfirmingOpenCallsWhileItsReportsAwaitTheirCommit() {
    for (int index = 0; index < 40; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildEffect(RecordingGateway.PLAIN));
    }
    shard.stopLeading();
    for (int index = 0; index < 40; index++) {
      gateway.calls.get(index).completeWith(ATTEMPT_STATUS_NOT_SENT);
      runFor(Duration.ofMillis(20));
    }
    forwardedCommands.clear();

    runFor(Duration.ofSeconds(1));

    assertThat(forwardedCommands)
        .extracting(Command::getGatewayReport)
        .hasSize(4)
        .containsOnly(GatewayReport.newBuilder().addOpenTerms(term).build());
  }

  @Test
  void sendsAResultWhileItsConfirmationsAreUnanswered() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    shard.stopLeading();
    runFor(Duration.ofSeconds(2));

    call.completeWith(ATTEMPT_STATUS_NOT_SENT);
    runFor(Duration.ofMillis(20));

    assertThat(forwardedCommands.getLast().getGatewayReport().getAttemptsList()).hasSize(1);
  }

  @Test
  void countsAResultAsUnsavedUntilItsCommit() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);

    proposeCommands();
    assertThat(shard.areResultsSaved()).isFalse();

    commitEntries();
    assertThat(shard.areResultsSaved()).isTrue();
  }

  @Test
  void countsAResultOfAnEarlierTermAsUnsavedWhenItLeadsAgain() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);

    startNextTerm();
    settle();

    assertThat(shard.areResultsSaved()).isFalse();
  }
}
