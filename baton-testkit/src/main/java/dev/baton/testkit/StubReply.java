package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepResult;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.Map;

/** How a stubbed provider answers one call. */
public final class StubReply {
  private static final Duration DEFAULT_LATENCY = Duration.ofMillis(100);

  private final StepResult result;
  private final Duration latency;
  private final boolean lost;

  private StubReply(StepResult result, Duration latency, boolean lost) {
    this.result = result;
    this.latency = latency;
    this.lost = lost;
  }

  public static StubReply succeedWith(Object body) {
    return createReply(Outcome.OUTCOME_SUCCEEDED, 200, body);
  }

  public static StubReply declineWith(int statusCode, Object body) {
    return createReply(Outcome.OUTCOME_DECLINED, statusCode, body);
  }

  /** A reply that is declared as not applied, such as 429, after which the call is retried. */
  public static StubReply refuseWith(int statusCode) {
    return createReply(Outcome.OUTCOME_NOT_APPLIED, statusCode, Map.of());
  }

  /** The default is 100 ms of simulated time. */
  public StubReply withLatency(Duration latency) {
    checkArgument(!latency.isNegative(), "latency=%s is negative", latency);
    return new StubReply(result, latency, lost);
  }

  /** The provider processes the call but its reply is lost, so that the outcome is unknown. */
  public StubReply withLostReply() {
    return new StubReply(result, latency, true);
  }

  StepResult getResult() {
    return result;
  }

  Duration getLatency() {
    return latency;
  }

  boolean isLost() {
    return lost;
  }

  StubReply withDeliveredReply() {
    return new StubReply(result, latency, false);
  }

  private static StubReply createReply(Outcome outcome, int statusCode, Object body) {
    var response =
        ProviderResponse.newBuilder().setStatusCode(statusCode).setBody(Payloads.encodeValue(body));
    return new StubReply(
        StepResult.newBuilder().setOutcome(outcome).setResponse(response).build(),
        DEFAULT_LATENCY,
        false);
  }
}
