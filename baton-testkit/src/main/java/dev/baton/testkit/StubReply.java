package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepResult;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.Map;

/**
 * How a stubbed provider answers one call. A body is mapped to JSON, unless it is a {@code byte[]},
 * a {@link ByteString} or a whole {@link ProviderReply}. Those reach the task unchanged.
 */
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
    return createReply(
        Outcome.OUTCOME_SUCCEEDED,
        body instanceof ProviderReply reply ? reply.statusCode() : 200,
        body);
  }

  /** Replies with {@code text}, such as XML, in UTF-8. */
  public static StubReply succeedWith(String contentType, String text) {
    return succeedWith(
        new ProviderReply(
            200, contentType, ByteString.copyFromUtf8(text), /* bodyOmitted= */ false));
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
    var response = createResponse(body).setStatusCode(statusCode);
    return new StubReply(
        StepResult.newBuilder().setOutcome(outcome).setResponse(response).build(),
        DEFAULT_LATENCY,
        false);
  }

  private static ProviderResponse.Builder createResponse(Object body) {
    var response = ProviderResponse.newBuilder();
    return switch (body) {
      case byte[] bytes -> createResponse(ByteString.copyFrom(bytes));
      case ByteString bytes -> response.setContentType("application/octet-stream").setBody(bytes);
      case ProviderReply reply ->
          response
              .setContentType(reply.contentType())
              .setBody(reply.body())
              .setBodyOmitted(reply.bodyOmitted());
      case null, default -> response.setBody(Payloads.encodeValue(body));
    };
  }
}
