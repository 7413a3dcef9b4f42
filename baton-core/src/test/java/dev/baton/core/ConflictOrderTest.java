package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ReportStatusQuery;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After not_applied, a provider's acceptance and its webhook's success arrive in either order. */
final class ConflictOrderTest extends ShardFixture {
  private RecordingGateway.Call call;

  @BeforeEach
  void saveNotAppliedDuringCall() {
    call = startEffect(PLAIN);
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
  }

  @Test
  void listsSuccessOnceAfterAnAcknowledgedAcceptance() {
    reportAcceptance();
    acknowledgeConflict();

    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(listConflictReasons()).containsExactly("late_success");
    acknowledgeConflict();
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));
    assertThat(listConflictReasons()).isEmpty();
  }

  @Test
  void replacesListedAcceptanceWithSuccess() {
    reportAcceptance();

    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(listConflictReasons()).containsExactly("late_success");
  }

  @Test
  void keepsListedSuccessAfterAcceptance() {
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    reportAcceptance();

    assertThat(listConflictReasons()).containsExactly("late_success");
  }

  @Test
  void keepsListedSuccessAfterRepeatedAcknowledgementOfAcceptance() {
    reportAcceptance();
    executeCommand(buildAcknowledgement().setRequestId(1));
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    executeCommand(buildAcknowledgement().setRequestId(1));

    assertThat(listConflictReasons()).containsExactly("late_success");
    executeCommand(buildAcknowledgement().setRequestId(2));
    assertThat(listConflictReasons()).isEmpty();
  }

  @Test
  void keepsListedSuccessAfterRepetitionOfRedundantAcknowledgement() {
    reportAcceptance();
    acknowledgeConflict();
    executeCommand(buildAcknowledgement().setRequestId(1));
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    executeCommand(buildAcknowledgement().setRequestId(1));

    assertThat(listConflictReasons()).containsExactly("late_success");
  }

  @Test
  void keepsListedSuccessThatArrivedAfterTheOperatorReadTheAcceptance() {
    reportAcceptance();
    assertThat(findListedConflict()).isEqualTo("late_acceptance");
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(executeCommand(buildAcknowledgement("late_acceptance").setRequestId(1)))
        .isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(executeCommand(buildAcknowledgement("late_acceptance").setRequestId(1)))
        .isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);

    assertThat(listConflictReasons()).containsExactly("late_success");
    assertThat(findListedConflict()).isEqualTo("late_success");
    assertThat(executeCommand(buildAcknowledgement("late_success"))).isEqualTo(RESULT_CODE_OK);
    assertThat(listConflictReasons()).isEmpty();
    assertThat(findListedConflict()).isEmpty();
  }

  @Test
  void confirmsRepeatedAcknowledgementOfAcceptanceWhileSuccessIsListed() {
    reportAcceptance();
    executeCommand(buildAcknowledgement("late_acceptance").setRequestId(1));
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(executeCommand(buildAcknowledgement("late_acceptance").setRequestId(1)))
        .isEqualTo(RESULT_CODE_DUPLICATE);

    assertThat(listConflictReasons()).containsExactly("late_success");
  }

  @Test
  void keepsConflictThatWasListedAfterARefusedAcknowledgement() {
    Command.Builder acknowledgement = buildAcknowledgement("").setRequestId(1);
    assertThat(executeCommand(acknowledgement)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(executeCommand(acknowledgement)).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);

    assertThat(listConflictReasons()).containsExactly("late_success");
  }

  @ParameterizedTest
  @CsvSource({
    "RESOLVE_EFFECT, false",
    "RESOLVE_EFFECT, true",
    "GATEWAY_REPORT, true",
    "REPORT_ATTEMPT, true",
    "REPORT_STATUS_QUERY, true"
  })
  void keepsSuccessThatWasUncommittedWhenTheAcknowledgementArrived(
      Command.KindCase source, boolean isProposed) {
    reportAcceptance();
    Command acknowledgement = buildAcknowledgement("late_acceptance").build();
    shard.submitCommand(buildSuccess(source).build(), result -> {});
    if (isProposed) {
      proposeCommands();
    }

    List<ResultCode> codes = new ArrayList<>();
    shard.submitCommand(acknowledgement, result -> codes.add(result.getCode()));
    settle();

    assertThat(listConflictReasons()).containsExactly("late_success");
    assertThat(codes).containsExactly(RESULT_CODE_NOT_LEADER);
    assertThat(executeCommand(acknowledgement.toBuilder())).isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
  }

  private Command.Builder buildSuccess(Command.KindCase source) {
    Command.Builder resolution = buildResolution(OUTCOME_SUCCEEDED);
    StepId step = resolution.getResolveEffect().getStep();
    var report = ReportAttempt.newBuilder().setStep(step).setAttempt(1).setPermitTerm(term);
    report.getResultBuilder().setStatus(ATTEMPT_STATUS_SUCCEEDED);
    return switch (source) {
      case REPORT_ATTEMPT -> Command.newBuilder().setReportAttempt(report);
      case GATEWAY_REPORT ->
          Command.newBuilder().setGatewayReport(GatewayReport.newBuilder().addAttempts(report));
      case REPORT_STATUS_QUERY ->
          Command.newBuilder()
              .setReportStatusQuery(
                  ReportStatusQuery.newBuilder()
                      .setStep(step)
                      .setResult(resolution.getResolveEffect().getResult()));
      default -> resolution;
    };
  }

  private String findListedConflict() {
    return findEffects(List.of(call.call().effectKey())).getFirst().getListedConflict();
  }

  private Command.Builder buildAcknowledgement(String expectedConflict) {
    Command.Builder command = buildAcknowledgement();
    command.getResolveEffectBuilder().setExpectedConflict(expectedConflict);
    return command;
  }

  private void reportAcceptance() {
    call.completeWith(ATTEMPT_STATUS_ACCEPTED);
    settle();
  }

  private void acknowledgeConflict() {
    assertThat(listConflictReasons()).hasSize(1);
    executeCommand(buildAcknowledgement());
  }

  private Command.Builder buildAcknowledgement() {
    Command.Builder command = buildResolution(OUTCOME_NOT_APPLIED);
    command.getResolveEffectBuilder().clearResult().setAcknowledgeConflict(true);
    return command;
  }

  private List<String> listConflictReasons() {
    return listEffects(true).stream().map(EffectSummary::getReason).toList();
  }
}
