package dev.baton.core;

import static com.google.common.collect.Iterables.getOnlyElement;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_CALL_IN_FLIGHT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.LossTerms;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.GrantPermit;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.Query;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend, "not applied" and a release do what the operator means. */
final class OperatorDecisionTest extends ShardFixture {
  /** The request timeout, the retransmission, the lease and their margin take 45.8 s. */
  private static final Duration DELIVERY_TIME = Duration.ofSeconds(46);

  @Test
  void resendsSameKeyAndBytesOnceThroughRepeatsAndTakeovers() {
    RecordingGateway.Call lostCall = loseCall();
    runFor(DELIVERY_TIME);
    gateway.hasCapacity = false;

    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_OK);
    assertThat(listEffects(false)).isEmpty();
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_DUPLICATE);
    gateway.hasCapacity = true;
    takeOver();
    runFor(Duration.ofSeconds(1));
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_DUPLICATE);
    gateway.calls.get(1).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(DELIVERY_TIME);
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(Command.newBuilder().setResendEffect(buildResend())))
        .isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(DELIVERY_TIME);

    assertThat(gateway.calls).hasSize(2);
    assertThat(gateway.calls.get(1).call().effectKey()).isEqualTo(lostCall.call().effectKey());
    assertThat(gateway.calls.get(1).call().request()).isEqualTo(lostCall.call().request());
    assertThat(resendEffect(2)).isEqualTo(RESULT_CODE_OK);
    runFor(Duration.ofMillis(300));
    gateway.calls.get(2).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
    assertThat(resendEffect(2)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(resendEffect(3)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
  }

  @Test
  void refusesBothDecisionsUntilTheListedDeadlineWhichNoTakeoverRestarts() {
    loseCall();
    runFor(Duration.ofSeconds(1));
    long deadlineMillis = getOnlyElement(listEffects(false)).getInFlightUntilMillis();
    runFor(Duration.ofSeconds(40));
    takeOver();

    List<CommandResult> results = new ArrayList<>();
    shard.submitCommand(buildResolution(OUTCOME_NOT_APPLIED).build(), results::add);
    assertThat(getOnlyElement(results).getCode()).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);
    assertThat(getOnlyElement(results).getMessage())
        .contains(Instant.ofEpochMilli(deadlineMillis).toString(), "sender_off");
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);

    runFor(Duration.ofMillis(deadlineMillis - getTrueWallMillis() + 100));
    assertThat(executeCommand(buildResolution(OUTCOME_NOT_APPLIED))).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void ignoresWallClockOfTheLeader() {
    loseCall();
    wallClockOffsetMillis += Duration.ofHours(1).toMillis();
    takeOver();

    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);
  }

  @Test
  void waivesTheWaitForASenderThatIsOffUnlessItReports() {
    long senderTerm = term;
    loseCall();
    executeCommand(
        Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addOpenTerms(senderTerm)));
    var resend = Command.newBuilder().setResendEffect(buildResend().setSenderOff(true));

    assertThat(executeCommand(resend)).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);
    runFor(Duration.ofSeconds(2));
    assertThat(executeCommand(resend)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void refusesNotAppliedWhileTheLeadersOwnCallIsOpenOrRetransmitted() {
    RecordingGateway.Call call = startEffect(PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    Command.Builder resolution = buildResolution(OUTCOME_NOT_APPLIED);
    resolution.getResolveEffectBuilder().setSenderOff(true);

    assertThat(executeCommand(resolution)).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);
    call.completeWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(Duration.ofSeconds(11));
    assertThat(executeCommand(resolution)).isEqualTo(RESULT_CODE_CALL_IN_FLIGHT);
    runFor(Duration.ofSeconds(2));
    assertThat(executeCommand(resolution)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void resendsAtOnceAfterAnAmbiguousReply() {
    startEffect(PLAIN)
        .callback()
        .accept(
            AttemptResult.newBuilder()
                .setResponse(ProviderResponse.newBuilder().setStatusCode(500))
                .build());
    settle();

    assertThat(resendEffect(2)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void refusesResendForACancelledTask() {
    loseCall();
    runFor(DELIVERY_TIME);
    cancelTask();

    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(getOutcomes()).isEmpty();
  }

  @Test
  void refusesResendOfAnAcceptedEffect() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_ACCEPTED);
    settle();

    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsSuccessOfBothAttemptsAsADuplicate(boolean isLostCallFirst) {
    long senderTerm = term;
    loseCall();
    runFor(DELIVERY_TIME);
    resendEffect(1);
    runFor(Duration.ofMillis(300));
    assertThat(gateway.calls.get(1).permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);

    if (isLostCallFirst) {
      reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);
      reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);
      assertThat(listEffects(true)).isEmpty();
    }
    gateway.calls.get(1).completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);

    assertThat(getOnlyElement(listEffects(true)).getReason()).isEqualTo("duplicate_success");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ATTEMPT_STATUS_SUCCEEDED", "ATTEMPT_STATUS_ACCEPTED"})
  void dropsUnsentResendOnceTheLostCallHasArrived(AttemptStatus status) {
    long senderTerm = term;
    loseCall();
    runFor(DELIVERY_TIME);
    gateway.hasCapacity = false;
    resendEffect(1);

    reportFirstAttempt(senderTerm, status);
    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(10));

    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void resumesCompensationForALateSuccess() {
    long senderTerm = term;
    failTaskAfterNotApplied();
    takeOver();
    long epoch = getSnapshot(TASK_ID).getSummary().getOwnerEpoch();

    reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(getOnlyElement(listEffects(true)).getReason()).isEqualTo("late_success");
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("refund").setCompensation(true));
    assertThat(gateway.calls.get(1).call().ownerEpoch()).isEqualTo(epoch);
    gateway.calls.get(1).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    changeState(TASK_ID, 2, TASK_STATE_FAILED);
    reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);
    assertThat(getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void onlyListsASuccessThatIsOverAnHourLate() {
    long senderTerm = term;
    failTaskAfterNotApplied();
    runFor(Duration.ofMinutes(70));
    assertThat(shard.buildSummary().getLiveTaskCount()).isZero();

    reportFirstAttempt(senderTerm, ATTEMPT_STATUS_SUCCEEDED);

    assertThat(getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listEffects(true)).hasSize(1);
  }

  @Test
  void deletesPayloadsOfATaskThatAwaitsALateSuccess() {
    failTaskAfterNotApplied();

    assertThat(
            executeCommand(
                Command.newBuilder()
                    .setDeletePayloads(DeletePayloads.newBuilder().setTaskId(TASK_ID))))
        .isEqualTo(RESULT_CODE_OK);
    takeOver();

    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    assertThat(shard.buildSummary().getLiveTaskCount()).isZero();
  }

  @Test
  void sendsCompensationOfAReleasedTask() {
    holdEffect();
    assertThat(shard.buildSummary().getHeldTaskCount()).isOne();

    assertThat(releaseTask(1)).isEqualTo(RESULT_CODE_OK);
    takeOver();
    runFor(DELIVERY_TIME);
    assertThat(shard.buildSummary().getHeldTaskCount()).isZero();
    assertThat(shard.buildSummary().getHeldEffectCount()).isOne();
    assertThat(gateway.calls).isEmpty();
    assertThat(getOnlyElement(listEffects(false)).getReason()).isEqualTo("data_loss");

    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_COMPENSATING);
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("void").setCompensation(true));
    assertThat(getOnlyElement(gateway.calls).permit().tryConsume())
        .isEqualTo(SendPermit.Decision.SEND);
    assertThat(releaseTask(2)).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @Test
  void holdsReleasedTaskAgainIfTheLostWritesHaveSentItsEffect() {
    holdEffect();
    releaseTask(1);

    executeCommand(buildResolution(OUTCOME_SUCCEEDED));
    assertThat(releaseTask(2))
        .as("release before the next step")
        .isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("ticket"));
    releaseTask(1);
    runFor(DELIVERY_TIME);

    assertThat(gateway.calls).isEmpty();
    assertThat(getSnapshot(TASK_ID).getSummary().getHeld()).isTrue();
  }

  @Test
  void resendsHeldEffectAndContinues() {
    holdEffect();
    releaseTask(1);

    assertThat(resendEffect(0)).isEqualTo(RESULT_CODE_OK);
    runFor(Duration.ofSeconds(1));
    assertThat(resendEffect(0)).isEqualTo(RESULT_CODE_DUPLICATE);
    getOnlyElement(gateway.calls).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("ticket"));

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void ignoresRepeatOfAResendThatLostWritesMayHaveSent() {
    holdEffect();
    gateway.hasCapacity = false;
    resendEffect(0);
    lossTerms = new LossTerms(term, term);
    takeOver();
    gateway.hasCapacity = true;

    assertThat(resendEffect(0)).isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(Duration.ofSeconds(10));

    assertThat(gateway.calls).isEmpty();
    assertThat(resendEffect(1)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void applyRejectsAPermitForAHeldEffect() {
    startTask(TASK_ID);
    lossTerms = new LossTerms(term, term);
    takeOver();
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.DEDUPLICATING));

    commitUncheckedCommand(
        Command.newBuilder()
            .setGrantPermit(
                GrantPermit.newBuilder()
                    .setStep(listEffects(false).getFirst().getStep())
                    .setAttempt(1)
                    .setEpoch(getSnapshot(TASK_ID).getSummary().getOwnerEpoch())
                    .setPolicy(
                        SendPolicy.newBuilder()
                            .setEndpointFingerprint(1)
                            .setResendWindowMillis(60_000))));

    assertThat(listEffects(false)).extracting(EffectSummary::getAttemptCount).containsExactly(0);
  }

  @Test
  void holdsReleasedTaskAfterAnotherLoss() {
    holdEffect();
    releaseTask(1);

    lossTerms = new LossTerms(term, term);
    takeOver();

    assertThat(shard.buildSummary().getHeldTaskCount()).isOne();
  }

  @Test
  void keepsHeldEffectOfAReleasedTaskWhenLaterDisksAreConfirmed() {
    holdEffect();
    releaseTask(1);
    suspectLoss();
    assertThat(resendEffect(0)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(releaseTask(2)).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);

    confirmDisks();
    runFor(DELIVERY_TIME);

    assertThat(gateway.calls).isEmpty();
    assertThat(shard.buildSummary().getHeldTaskCount()).isZero();
  }

  @Test
  void listsAndReleasesOnlyHeldTasks() {
    holdEffect();
    startTask("later");

    var listing =
        ListTasks.newBuilder().setLimit(10).setFilter(TaskFilter.newBuilder().setHeld(true));
    assertThat(executeQuery(Query.newBuilder().setListTasks(listing)).getTasks().getTasksList())
        .extracting(TaskSummary::getTaskId)
        .containsExactly(TASK_ID);
    assertThat(
            executeCommand(
                Command.newBuilder().setReleaseTask(ReleaseTask.newBuilder().setTaskId("later"))))
        .isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void listsOverdueEffectWithAReasonAfterTheDisksAreConfirmed(int entryFormat) {
    startShardInFormat(entryFormat);
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    suspectLoss();

    confirmDisks();

    assertThat(getOnlyElement(listEffects(false)).getReason()).isEqualTo("provider_unavailable");
  }

  /** Returns a call that was sent by a leader which has since fallen silent. */
  private RecordingGateway.Call loseCall() {
    RecordingGateway.Call call = startEffect(PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    takeOver();
    return call;
  }

  private void failTaskAfterNotApplied() {
    loseCall();
    runFor(DELIVERY_TIME);
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_FAILED);
  }

  private void holdEffect() {
    startTask(TASK_ID);
    lossTerms = new LossTerms(term, term);
    takeOver();
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
  }

  private void suspectLoss() {
    lossTerms = new LossTerms(0, term);
    advanceClock(Duration.ofMinutes(11));
    takeOver();
    runFor(Duration.ofMinutes(2));
  }

  private void confirmDisks() {
    assertThat(
            executeCommand(
                Command.newBuilder().setDecideDataLoss(DecideDataLoss.getDefaultInstance())))
        .isEqualTo(RESULT_CODE_OK);
  }

  private ResendEffect.Builder buildResend() {
    return ResendEffect.newBuilder()
        .setStep(buildResolution(OUTCOME_NOT_APPLIED).getResolveEffect().getStep());
  }

  private ResultCode resendEffect(int attempt) {
    return executeCommand(Command.newBuilder().setResendEffect(buildResend().setAttempt(attempt)));
  }

  private ResultCode releaseTask(long requestId) {
    return executeCommand(
        Command.newBuilder()
            .setRequestId(requestId)
            .setReleaseTask(ReleaseTask.newBuilder().setTaskId(TASK_ID)));
  }

  private void reportFirstAttempt(long senderTerm, AttemptStatus status) {
    var report =
        ReportAttempt.newBuilder()
            .setStep(buildResend().getStep())
            .setAttempt(1)
            .setPermitTerm(senderTerm)
            .setResult(AttemptResult.newBuilder().setStatus(status));
    executeCommand(
        Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addAttempts(report)));
  }
}
