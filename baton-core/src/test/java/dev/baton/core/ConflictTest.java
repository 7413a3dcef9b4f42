package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_UNSPECIFIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConflictTest extends ShardFixture {
  @Test
  void lateAcceptanceConflictsWithNotApplied() {
    acceptAfterResolution(OUTCOME_NOT_APPLIED);

    assertConflict(PLAIN, "late_accepted", OUTCOME_NOT_APPLIED);
  }

  /** A provider's webhook can overtake the reply that announces it. */
  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_SUCCEEDED", "OUTCOME_DECLINED"})
  void lateAcceptanceIsConsistentWithAProvidersOutcome(Outcome outcome) {
    acceptAfterResolution(outcome);

    assertThat(listEffects(true)).isEmpty();
  }

  @Test
  void successAfterAnAcknowledgedAcceptanceIsListedAgain() {
    acceptAfterResolution(OUTCOME_NOT_APPLIED);
    assertThat(acknowledgeConflict()).isEqualTo(RESULT_CODE_OK);

    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertConflict(PLAIN, "late_success", OUTCOME_NOT_APPLIED);
  }

  @Test
  void oneAcknowledgementCoversAnAcceptanceAndItsSuccess() {
    acceptAfterResolution(OUTCOME_NOT_APPLIED);
    changeState(TASK_ID, 1, TASK_STATE_FAILED);
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));
    assertConflict(PLAIN, "late_success", OUTCOME_NOT_APPLIED);

    acknowledgeConflict();
    runFor(HISTORY_RETENTION.multipliedBy(2));

    assertThat(shard.buildSummary().getConflictedCountsByProviderMap()).isEmpty();
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
  }

  @Test
  void decliningWebhookConflictsOnceWithTheProvidersOwnSuccess() {
    RecordingGateway.Call call = startEffect(PLAIN);
    call.sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    Command.Builder decline = buildResolution(OUTCOME_DECLINED);
    decline
        .getResolveEffectBuilder()
        .getEffectBuilder()
        .setStepName("capture")
        .setProvider(PLAIN)
        .setEffectKey(call.call().effectKey());

    assertThat(executeCommand(decline)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    takeOver();
    assertConflict(PLAIN, "late_decline", OUTCOME_SUCCEEDED);

    acknowledgeConflict();
    executeCommand(decline);
    assertThat(listEffects(true)).isEmpty();
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void storedDeclineOfAResendConflictsWithTheProvidersOwnSuccess() {
    deliverSuccessDuringReconciliation(DEDUPLICATING);

    gateway.calls.getLast().completeWith(ATTEMPT_STATUS_DECLINED_STORED);
    settle();

    assertConflict(DEDUPLICATING, "late_decline", OUTCOME_SUCCEEDED);
  }

  @Test
  void decliningStatusQueryConflictsWithTheProvidersOwnSuccess() {
    deliverSuccessDuringReconciliation(QUERYABLE);

    answerStatusQueryWithDecline();

    assertConflict(QUERYABLE, "late_decline", OUTCOME_SUCCEEDED);
  }

  @Test
  void ignoresADeclineForAnExpiredTask() {
    deliverSuccessDuringReconciliation(QUERYABLE);
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    runFor(HISTORY_RETENTION.multipliedBy(2));

    answerStatusQueryWithDecline();

    assertThat(listEffects(true)).isEmpty();
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
  }

  @Test
  void refusesAResolutionWhoseBodyTheHistoryCannotHold() {
    startEffect(PLAIN);
    Command.Builder resolution = buildResolution(OUTCOME_SUCCEEDED);
    resolution
        .getResolveEffectBuilder()
        .getResultBuilder()
        .getResponseBuilder()
        .setBody(
            ByteString.copyFrom(
                new byte[Limits.MAX_HISTORY_BYTES + Limits.EFFECT_REPLY_RESERVE_BYTES]));

    assertThat(executeCommand(resolution)).isEqualTo(RESULT_CODE_LIMIT_EXCEEDED);
    assertThat(getOutcomes()).isEmpty();
  }

  /** The new leader's resend or status query is still open afterward. */
  private void deliverSuccessDuringReconciliation(String provider) {
    String effectKey = startEffect(provider).call().effectKey();
    var report =
        ReportAttempt.newBuilder()
            .setStep(findEffects(List.of(effectKey)).getFirst().getStep())
            .setAttempt(1)
            .setPermitTerm(term)
            .setResult(AttemptResult.newBuilder().setStatus(ATTEMPT_STATUS_SUCCEEDED));
    takeOver();
    executeCommand(
        Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addAttempts(report)));
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  private void answerStatusQueryWithDecline() {
    StepResult decline = StepResult.newBuilder().setOutcome(OUTCOME_DECLINED).build();
    gateway.statusQueries.getLast().accept(new StatusQueryResult.Completed(decline));
    settle();
  }

  private void acceptAfterResolution(Outcome outcome) {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(outcome));
    call.completeWith(ATTEMPT_STATUS_ACCEPTED);
    settle();
  }

  private ResultCode acknowledgeConflict() {
    Command.Builder acknowledgement = buildResolution(OUTCOME_UNSPECIFIED);
    acknowledgement.getResolveEffectBuilder().setAcknowledgeConflict(true);
    return executeCommand(acknowledgement);
  }

  private void assertConflict(String provider, String reason, Outcome savedOutcome) {
    assertThat(listEffects(true))
        .extracting(
            EffectSummary::getStepName, EffectSummary::getReason, EffectSummary::getSavedOutcome)
        .containsExactly(tuple("capture", reason, savedOutcome));
    assertThat(shard.buildSummary().getConflictedCountsByProviderMap())
        .isEqualTo(Map.of(provider, 1L));
  }
}
