package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  @ExpectedFailure("T-repeated-acknowledgement")
  void keepsListedSuccessThatArrivedAfterTheOperatorReadTheAcceptance() {
    reportAcceptance();
    assertThat(listConflictReasons()).containsExactly("late_acceptance");
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    executeCommand(buildAcknowledgement().setRequestId(1));

    assertThat(listConflictReasons()).containsExactly("late_success");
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
