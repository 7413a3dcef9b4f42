package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.DEDUPLICATING_AND_QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.StepDefinition;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The calls that a provider with deduplication still must not get again. */
class ResendRulesTest extends ShardFixture {
  private static final Duration FIVE_SECONDS = Duration.ofSeconds(5);
  private static final AttemptResult FINAL_ERROR =
      AttemptResult.newBuilder().setStatus(ATTEMPT_STATUS_UNKNOWN).setForbidsResend(true).build();

  @BeforeEach
  void declareMethods() {
    gateway.deduplicatedMethods = Set.of("POST", "PATCH");
  }

  @ParameterizedTest
  @CsvSource({"POST, 2", "PATCH, 2", "DELETE, 1"})
  void resendsOnlyDeclaredMethodAfterLostReply(String method, int expectedCallCount) {
    startCall(method).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);

    runFor(FIVE_SECONDS);

    assertThat(gateway.calls).hasSize(expectedCallCount);
  }

  @ParameterizedTest
  @CsvSource({"POST, 2", "DELETE, 1"})
  void resendsOnlyDeclaredMethodAfterTakeover(String method, int expectedCallCount) {
    startCall(method);

    takeOver();
    runFor(FIVE_SECONDS);

    assertThat(gateway.calls).hasSize(expectedCallCount);
  }

  @Test
  void repeatsUndeclaredMethodOnlyWhileNoAttemptMayHaveApplied() {
    startCall("DELETE").sendAndCompleteWith(ATTEMPT_STATUS_NOT_APPLIED);
    runFor(Duration.ofSeconds(1));
    gateway.calls.getLast().sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);

    // The provider did not promise to record the key of the attempt that has been sent.
    gateway.deduplicatedMethods = Set.of("POST", "DELETE");
    runFor(FIVE_SECONDS);

    assertThat(gateway.calls).hasSize(2);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void stopsResendingWhenProviderForbidsIt() {
    startEffect(DEDUPLICATING).callback().accept(FINAL_ERROR);
    runFor(FIVE_SECONDS);
    takeOver();
    runFor(FIVE_SECONDS);

    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void keepsQueryingWhenProviderForbidsResend() {
    startEffect(DEDUPLICATING_AND_QUERYABLE).callback().accept(FINAL_ERROR);
    runFor(Duration.ofSeconds(1));
    gateway.statusQueries.getFirst().accept(new StatusQueryResult.NotFound());
    runFor(FIVE_SECONDS);

    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.statusQueries).hasSize(2);
  }

  private RecordingGateway.Call startCall(String method) {
    StepDefinition.Builder step = buildEffect(DEDUPLICATING);
    step.getRequestBuilder().setMethod(method);
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, step);
    return gateway.calls.getLast();
  }
}
