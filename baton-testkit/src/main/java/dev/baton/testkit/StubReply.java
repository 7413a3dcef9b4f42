package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Header;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StepResult;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a stubbed provider answers one call. A body is mapped to JSON, unless it is a {@code byte[]},
 * a {@link ByteString} or a whole {@link ProviderReply}. Those reach the task unchanged.
 */
public final class StubReply {
  private static final Duration DEFAULT_LATENCY = Duration.ofMillis(100);

  /** The provider's later report of an accepted effect's outcome. */
  record Webhook(Duration delay, StubReply outcome) {}

  private final AttemptStatus status;
  private final ProviderResponse response;
  private final Duration latency;
  private final boolean lost;
  private final @Nullable Webhook webhook;

  private StubReply(
      AttemptStatus status,
      ProviderResponse response,
      Duration latency,
      boolean lost,
      @Nullable Webhook webhook) {
    this.status = status;
    this.response = response;
    this.latency = latency;
    this.lost = lost;
    this.webhook = webhook;
  }

  public static StubReply succeedWith(Object body) {
    return createReply(
        AttemptStatus.ATTEMPT_STATUS_SUCCEEDED,
        body instanceof ProviderReply reply ? reply.statusCode() : 200,
        body);
  }

  /** Replies with {@code text}, such as XML, in UTF-8. */
  public static StubReply succeedWith(String contentType, String text) {
    return succeedWith(text.getBytes(UTF_8)).withContentType(contentType);
  }

  public static StubReply declineWith(int statusCode, Object body) {
    return createReply(AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED, statusCode, body);
  }

  /** Declines with {@code text}, such as a SOAP fault, in UTF-8. */
  public static StubReply declineWith(int statusCode, String contentType, String text) {
    return declineWith(statusCode, text.getBytes(UTF_8)).withContentType(contentType);
  }

  /** A reply that is declared as not applied, such as 429, after which the call is retried. */
  public static StubReply refuseWith(int statusCode) {
    return createReply(AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED, statusCode, Map.of());
  }

  /** The provider does not apply the call and no reply arrives, so that the outcome is unknown. */
  public static StubReply loseRequest() {
    return refuseWith(503).withLostReply();
  }

  /** A 202 reply. The step waits for {@link #withWebhook} or {@link TestTask#resolveEffect}. */
  public static StubReply acceptWith(Object body) {
    return createReply(AttemptStatus.ATTEMPT_STATUS_ACCEPTED, 202, body);
  }

  /**
   * Reports {@code outcome} for an accepted effect, {@code delay} after the provider has received
   * the call. With a delay below the latency, the webhook precedes the reply.
   */
  public StubReply withWebhook(Duration delay, StubReply outcome) {
    checkState(isAccepted(), "Only a reply of acceptWith can have a webhook");
    checkArgument(!delay.isNegative(), "delay=%s is negative", delay);
    checkArgument(!outcome.isAccepted(), "outcome must not be a reply of acceptWith");
    return new StubReply(status, response, latency, lost, new Webhook(delay, outcome));
  }

  /** Labels the body, which stays unchanged. The default for bytes is application/octet-stream. */
  public StubReply withContentType(String contentType) {
    return withResponse(response.toBuilder().setContentType(contentType));
  }

  /** As in a cluster, the task sees the header only if its request has named it. */
  public StubReply withHeader(String name, String value) {
    return withResponse(response.toBuilder().addHeaders(createHeader(name, value)));
  }

  /** The default is 100 ms of simulated time. */
  public StubReply withLatency(Duration latency) {
    checkArgument(!latency.isNegative(), "latency=%s is negative", latency);
    return new StubReply(status, response, latency, lost, webhook);
  }

  /** The provider processes the call but its reply is lost, so that the outcome is unknown. */
  public StubReply withLostReply() {
    return new StubReply(status, response, latency, true, webhook);
  }

  boolean isAccepted() {
    return status == AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
  }

  /**
   * Returns the outcome as a status query, a webhook or an operator reports it: without headers.
   */
  StepResult getResult() {
    checkArgument(!isAccepted(), "A reply of acceptWith is not an outcome");
    Outcome outcome =
        switch (status) {
          case ATTEMPT_STATUS_SUCCEEDED -> Outcome.OUTCOME_SUCCEEDED;
          case ATTEMPT_STATUS_DECLINED_STORED -> Outcome.OUTCOME_DECLINED;
          default -> Outcome.OUTCOME_NOT_APPLIED;
        };
    return StepResult.newBuilder()
        .setOutcome(outcome)
        .setResponse(response.toBuilder().clearHeaders())
        .build();
  }

  AttemptResult buildAttemptResult(ProviderRequest request) {
    return AttemptResult.newBuilder()
        .setStatus(status)
        .setReason(isAccepted() ? "accepted" : "")
        .setResponse(
            response.toBuilder()
                .clearHeaders()
                .addAllHeaders(
                    ReplyHeaders.selectHeaders(request, ReplyHeaders.convertToMap(response))))
        .build();
  }

  AttemptStatus getStatus() {
    return status;
  }

  Duration getLatency() {
    return latency;
  }

  boolean isLost() {
    return lost;
  }

  @Nullable Webhook getWebhook() {
    return webhook;
  }

  /** Returns the reply to a repeat of the call, which is delivered and causes no second webhook. */
  StubReply toStoredReply() {
    return new StubReply(status, response, latency, false, null);
  }

  private StubReply withResponse(ProviderResponse.Builder changedResponse) {
    return new StubReply(status, changedResponse.build(), latency, lost, webhook);
  }

  private static StubReply createReply(AttemptStatus status, int statusCode, Object body) {
    ProviderResponse response = createResponse(body).setStatusCode(statusCode).build();
    return new StubReply(status, response, DEFAULT_LATENCY, false, null);
  }

  private static Header createHeader(String name, String value) {
    return Header.newBuilder().setName(Ascii.toLowerCase(name)).setValue(value).build();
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
              .setBodyOmitted(reply.bodyOmitted())
              .addAllHeaders(
                  reply.headers().entrySet().stream()
                      .map(header -> createHeader(header.getKey(), header.getValue()))
                      .toList());
      case null, default -> response.setBody(Payloads.encodeBody(body));
    };
  }
}
