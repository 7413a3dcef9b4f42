package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.SendPermit;
import dev.baton.core.query.Resolutions;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every call that needs an operator's attention is listed. */
final class EffectListingTest extends ShardFixture {
  @Test
  void comparesOutcomeWithAnEffectThatACancellationDropped() {
    startEffect(PLAIN);
    cancelTask();
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("dropped"));

    assertThat(resolveEffect(1, OUTCOME_NOT_APPLIED)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(resolveEffect(1, OUTCOME_SUCCEEDED)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(listEffects(true)).extracting(EffectSummary::getStepName).containsExactly("dropped");
  }

  @Test
  void listsDecliningWebhookAfterTheProvidersSuccess() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();

    resolveEffect(0, OUTCOME_DECLINED);

    assertThat(listReasons(true)).containsExactly("late_decline");
  }

  @Test
  void listsAcceptanceAfterNotApplied() {
    RecordingGateway.Call call = startEffect(PLAIN);
    resolveEffect(0, OUTCOME_NOT_APPLIED);

    call.completeWith(ATTEMPT_STATUS_ACCEPTED);
    settle();

    assertThat(listReasons(true)).containsExactly("late_acceptance");
  }

  @ParameterizedTest
  @CsvSource({
    PLAIN + ", 200, 1",
    DEDUPLICATING + ", 200, 1",
    QUERYABLE + ", 200, 1",
    PLAIN + ", 503, 0"
  })
  void listsUnreadableSuccessAfterNotApplied(String provider, int statusCode, int expectedCount) {
    RecordingGateway.Call call = startEffect(provider);
    resolveEffect(0, OUTCOME_NOT_APPLIED);

    call.callback()
        .accept(
            AttemptResult.newBuilder()
                .setResponse(
                    ProviderResponse.newBuilder().setStatusCode(statusCode).setBodyOmitted(true))
                .build());
    settle();

    assertThat(listReasons(true)).isEqualTo(Collections.nCopies(expectedCount, "late_success"));
  }

  @Test
  void listsSuccessAfterTheTasksExpiryUntilItIsAcknowledged() {
    RecordingGateway.Call call = expireTaskWithOpenAttempt();

    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    runFor(ID_RETENTION);

    assertThat(listReasons(true)).containsExactly("late_success");
    acknowledgeConflict(call);
    assertThat(listEffects(true)).isEmpty();
  }

  @Test
  void findsNoEffectForAWebhookAfterTheTasksExpiry() {
    RecordingGateway.Call call = expireTaskWithOpenAttempt();

    assertThat(findEffects(List.of(call.call().effectKey()))).isEmpty();
  }

  @Test
  void removesOutcomeOfAnOpenAttemptWithTheTaskId() {
    expireTaskWithOpenAttempt();

    runFor(ID_RETENTION);

    List<byte[]> keys = new ArrayList<>();
    store.scan(Keyspace.INDEX, new byte[0], new byte[] {-1}, (key, value) -> keys.add(key));
    assertThat(keys).isEmpty();
  }

  @Test
  void listsAcceptedEffectAfterTenMinutesWithoutResendingIt() {
    startEffect(RecordingGateway.DEDUPLICATING).sendAndCompleteWith(ATTEMPT_STATUS_ACCEPTED);
    runFor(Duration.ofMinutes(9));
    assertThat(listEffects(false)).isEmpty();

    runFor(Duration.ofMinutes(2));
    assertThat(listEffects(false)).hasSize(1);
    electLeader();
    assertThat(listEffects(false))
        .hasSize(1)
        .isEqualTo(getSnapshot(TASK_ID).getUnresolvedEffectsList());

    runFor(Duration.ofSeconds(1));
    resolveEffect(0, OUTCOME_SUCCEEDED);
    assertThat(listEffects(false)).isEmpty();
    assertThat(shard.buildSummary().getUnresolvedCountsByProviderMap()).isEmpty();
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void listsQueryThatHasFailedForAMinute() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setKind(STEP_KIND_QUERY));
    gateway.calls.getLast().sendAndCompleteWith(ATTEMPT_STATUS_NOT_APPLIED);
    runFor(Duration.ofSeconds(55));
    assertThat(listEffects(false)).isEmpty();

    runFor(Duration.ofSeconds(10));

    assertThat(listReasons(false)).containsExactly("test_reason");
  }

  @Test
  void recordsEachAttempt() {
    startEffect(PLAIN);
    for (int count = 0; count < 3; count++) {
      gateway.calls.getLast().completeWith(ATTEMPT_STATUS_NOT_APPLIED);
      runFor(Duration.ofSeconds(1));
    }

    assertThat(getSnapshot(TASK_ID).getEventsList())
        .filteredOn(HistoryEvent::hasEffectProgressed)
        .extracting(event -> event.getEffectProgressed().getAttempt())
        .containsExactly(1, 2, 3);
  }

  @Test
  void recordsReplyOfAnAcceptance() {
    ProviderResponse response =
        ProviderResponse.newBuilder()
            .setStatusCode(202)
            .setBody(ByteString.copyFromUtf8("17"))
            .build();

    startEffect(PLAIN)
        .callback()
        .accept(
            AttemptResult.newBuilder()
                .setStatus(ATTEMPT_STATUS_ACCEPTED)
                .setResponse(response)
                .build());
    settle();

    assertThat(getSnapshot(TASK_ID).getEventsList().getLast().getEffectProgressed().getResponse())
        .isEqualTo(response);
  }

  @Test
  void listsProvidersSuccessOnceAfterAnAcknowledgedConflict() {
    RecordingGateway.Call call = startEffect(PLAIN);
    resolveEffect(0, OUTCOME_NOT_APPLIED);
    resolveEffect(0, OUTCOME_SUCCEEDED);
    acknowledgeConflict(call);

    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();

    assertThat(listReasons(true)).containsExactly("late_success");
    ReportAttempt report = committedEntries.getLast().getCommands(0).getReportAttempt();
    acknowledgeConflict(call);
    executeCommand(
        Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addAttempts(report)));
    assertThat(listEffects(true)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "ATTEMPT_STATUS_DECLINED, ATTEMPT_STATUS_DECLINED",
    "ATTEMPT_STATUS_DECLINED, ATTEMPT_STATUS_NOT_SENT",
    "ATTEMPT_STATUS_NOT_SENT, ATTEMPT_STATUS_DECLINED"
  })
  void listsDeclineOnceNoOpenAttemptCanHaveApplied(
      AttemptStatus resendStatus, AttemptStatus firstStatus) {
    Shard formerLeader = shard;
    startEffect(RecordingGateway.DEDUPLICATING);
    takeOver();
    resolveEffect(0, OUTCOME_SUCCEEDED);
    gateway.calls.get(1).completeWith(resendStatus);
    settle();
    assertThat(listEffects(true)).isEmpty();

    formerLeader.stopLeading();
    gateway.calls.getFirst().completeWith(firstStatus);
    settle();
    formerLeader.tick();
    executeCommand(forwardedCommands.getFirst().toBuilder());

    assertThat(listReasons(true)).containsExactly("late_decline");
  }

  @Test
  void refusesAcknowledgementOfAnEffectWithoutAConflict() {
    assertThat(acknowledgeConflict(startEffect(PLAIN))).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
  }

  @Test
  void refusesNotAppliedWhileAReturnedFormerLeaderHasOpenCalls() {
    long senderTerm = sendEffectAndTakeOver();
    runFor(Duration.ofMinutes(1));
    assertThat(listReasons(false)).containsExactly("gateway_unreachable");

    executeCommand(
        Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addOpenTerms(senderTerm)));

    assertThat(resolveEffect(0, OUTCOME_NOT_APPLIED))
        .isEqualTo(ResultCode.RESULT_CODE_CALL_IN_FLIGHT);
    assertThat(getOutcomes()).isEmpty();
    runFor(Duration.ofSeconds(2));
    assertThat(resolveEffect(0, OUTCOME_NOT_APPLIED)).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void refusesOnlyNotAppliedWhileALiveFormerLeaderHoldsThePermit() {
    liveLeaderTerms.add(term);
    sendEffectAndTakeOver();

    assertThat(resolveEffect(0, OUTCOME_NOT_APPLIED))
        .isEqualTo(ResultCode.RESULT_CODE_CALL_IN_FLIGHT);
    assertThat(resolveEffect(0, OUTCOME_SUCCEEDED)).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void savesNoNotAppliedWhileAnAttemptCanStillArrive() {
    assertThat(startEffect(PLAIN).permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    takeOver();

    resolveEffect(0, OUTCOME_NOT_APPLIED);

    assertThat(getOutcomes()).isEmpty();
  }

  /** Returns the term of the effect's permit. */
  private long sendEffectAndTakeOver() {
    assertThat(startEffect(PLAIN).permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    long senderTerm = term;
    takeOver();
    return senderTerm;
  }

  private ResultCode acknowledgeConflict(RecordingGateway.Call call) {
    StepId step = findEffects(List.of(call.call().effectKey())).getFirst().getStep();
    return executeCommand(
        Command.newBuilder()
            .setResolveEffect(
                ResolveEffect.newBuilder().setAcknowledgeConflict(true).setStep(step)));
  }

  private RecordingGateway.Call expireTaskWithOpenAttempt() {
    RecordingGateway.Call call = startEffect(PLAIN);
    resolveEffect(0, OUTCOME_NOT_APPLIED);
    changeState(TASK_ID, 1, TASK_STATE_FAILED);
    // The task first waits for a late success.
    runFor(HISTORY_RETENTION.multipliedBy(2).plusMinutes(20));
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    return call;
  }

  private List<String> listReasons(boolean conflicted) {
    return Lists.transform(listEffects(conflicted), EffectSummary::getReason);
  }

  private ResultCode resolveEffect(int stepIndex, Outcome outcome) {
    String effectKey =
        getSnapshot(TASK_ID).getEventsList().stream()
            .filter(HistoryEvent::hasStepScheduled)
            .toList()
            .get(stepIndex)
            .getStepScheduled()
            .getEffectKey();
    ResolveEffect resolution =
        ResolveEffect.newBuilder().setResult(StepResult.newBuilder().setOutcome(outcome)).build();
    return executeCommand(
        Resolutions.buildCommand(findEffects(List.of(effectKey)).getFirst(), resolution));
  }
}
