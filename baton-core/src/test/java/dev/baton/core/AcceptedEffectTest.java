package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.DEDUPLICATING_AND_QUERYABLE;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FireTimer;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.StepId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptedEffectTest extends ShardFixture {
  private static final ProviderResponse REPLY =
      ProviderResponse.newBuilder()
          .setStatusCode(202)
          .setBody(ByteString.copyFromUtf8("{\"reference\":7}"))
          .build();
  private static final AttemptResult ACCEPTANCE =
      AttemptResult.newBuilder()
          .setStatus(ATTEMPT_STATUS_ACCEPTED)
          .setReason("accepted")
          .setResponse(REPLY)
          .build();

  @Test
  void isListedAfterTenMinutesUntilItIsResolved() {
    startEffect(PLAIN).callback().accept(ACCEPTANCE);
    settle();
    runFor(Duration.ofSeconds(599));
    assertThat(listEffects(false)).isEmpty();

    runFor(Duration.ofSeconds(2));

    assertListedAsOverdue();
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));
    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void isNotResentAfterTheProvidersTimeoutOrATakeover() {
    startEffect(DEDUPLICATING)
        .callback()
        .accept(ACCEPTANCE.toBuilder().setAcceptedTimeoutMillis(5_000).build());
    runFor(Duration.ofSeconds(6));
    assertListedAsOverdue();

    takeOver();
    runFor(Duration.ofMinutes(1));

    assertListedAsOverdue();
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void isNotResentIfAStatusQueryDoesNotFindItAfterTheTimeout() {
    startEffect(DEDUPLICATING_AND_QUERYABLE)
        .callback()
        .accept(ACCEPTANCE.toBuilder().setAcceptedTimeoutMillis(5_000).build());
    runFor(Duration.ofSeconds(6));

    gateway.statusQueries.getLast().accept(new StatusQueryResult.NotFound());
    runFor(Duration.ofMinutes(1));

    assertListedAsOverdue();
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void savesTheReplyOnce() {
    startEffect(PLAIN).callback().accept(ACCEPTANCE);
    runFor(Duration.ofHours(1));

    assertThat(listSavedReplies()).containsExactly(REPLY);
  }

  @Test
  void keepsTheRulesOfFormat3AndIsListedAfterTheUpgrade() {
    String effectKey = startEffect(PLAIN).call().effectKey();
    StepId step = findEffects(List.of(effectKey)).getFirst().getStep();
    var report =
        ReportAttempt.newBuilder()
            .setStep(step)
            .setAttempt(1)
            .setPermitTerm(term)
            .setResult(ACCEPTANCE);

    commitFormat3Command(Duration.ZERO, Command.newBuilder().setReportAttempt(report));
    commitFormat3Command(
        Duration.ofHours(1),
        Command.newBuilder().setFireTimer(FireTimer.newBuilder().setStep(step)));
    assertThat(listSavedReplies()).isEmpty();
    assertThat(listEffects(false)).isEmpty();

    takeOver();
    assertListedAsOverdue();
  }

  private List<ProviderResponse> listSavedReplies() {
    return getSnapshot(TASK_ID).getEventsList().stream()
        .filter(event -> event.getEffectProgressed().hasAcceptedResponse())
        .map(event -> event.getEffectProgressed().getAcceptedResponse())
        .toList();
  }

  private void assertListedAsOverdue() {
    assertThat(listEffects(false))
        .isEqualTo(getSnapshot(TASK_ID).getUnresolvedEffectsList())
        .extracting(EffectSummary::getReason)
        .containsExactly("accepted_timeout");
  }
}
