package dev.baton.gateway;

import com.google.common.primitives.Longs;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StepResult;
import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;

/** Builds the results that the gateway reports to the core. */
final class AttemptResults {
  static final String RESPONSE_TRUNCATED = "response_truncated";

  /** Netty's date parser throws for a longer value. */
  private static final int MAX_RETRY_AFTER_LENGTH = 64;

  private AttemptResults() {}

  static AttemptResult createResult(AttemptStatus status, String reason) {
    return AttemptResult.newBuilder().setStatus(status).setReason(reason).build();
  }

  /**
   * The result is journaled. Of a reply that is no outcome it holds only the status code, because
   * an error page can echo the request and its credentials.
   */
  static AttemptResult createResult(
      Classification classification, ProviderRequest request, ProviderReply reply) {
    ProviderResponse response =
        switch (classification) {
          case SUCCEEDED, DECLINED, DECLINED_STORED, ACCEPTED -> buildResponse(request, reply);
          case NOT_APPLIED, UNKNOWN, UNKNOWN_WITHOUT_RESEND ->
              ProviderResponse.newBuilder().setStatusCode(reply.statusCode()).build();
        };
    AttemptResult.Builder result =
        AttemptResult.newBuilder()
            .setResponse(response)
            .setRetryAfterMillis(getRetryAfter(reply).toMillis());
    switch (classification) {
      case SUCCEEDED -> result.setStatus(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
      case DECLINED -> result.setStatus(AttemptStatus.ATTEMPT_STATUS_DECLINED);
      case DECLINED_STORED -> result.setStatus(AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED);
      case ACCEPTED ->
          result.setStatus(AttemptStatus.ATTEMPT_STATUS_ACCEPTED).setReason("accepted");
      case NOT_APPLIED ->
          result
              .setStatus(AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED)
              .setReason("not_applied_response");
      case UNKNOWN, UNKNOWN_WITHOUT_RESEND ->
          result
              .setStatus(AttemptStatus.ATTEMPT_STATUS_UNKNOWN)
              .setReason("ambiguous_response")
              .setForbidsResend(classification == Classification.UNKNOWN_WITHOUT_RESEND);
    }
    return result.build();
  }

  private static ProviderResponse buildResponse(ProviderRequest request, ProviderReply reply) {
    ProviderResponse response = reply.toResponse();
    return request.getReplyHeaderNamesCount() == 0
        ? response
        : response.toBuilder()
            .addAllHeaders(ReplyHeaders.selectHeaders(request, reply.headers()))
            .build();
  }

  /**
   * The decline is final if {@code answer} has the stored decline or shows that there is none.
   * Otherwise the attempt is unknown, so that reconciliation repeats the status query.
   */
  static AttemptResult resolveTruncatedDecline(AttemptResult decline, StatusQueryResult answer) {
    AttemptResult.Builder result = decline.toBuilder();
    if (answer instanceof StatusQueryResult.Completed(StepResult stored)
        && stored.getOutcome() == Outcome.OUTCOME_DECLINED) {
      if (!stored.getResponse().getBody().isEmpty()) {
        result.setResponse(
            stored.getResponse().toBuilder().addAllHeaders(decline.getResponse().getHeadersList()));
      }
      return result.clearReason().build();
    }
    if (answer instanceof StatusQueryResult.NotFound) {
      return result.clearReason().build();
    }
    return result
        .setStatus(AttemptStatus.ATTEMPT_STATUS_UNKNOWN)
        .setResponse(
            ProviderResponse.newBuilder().setStatusCode(decline.getResponse().getStatusCode()))
        .build();
  }

  /** Returns the delay in the Retry-After header, which holds seconds or a date, or else zero. */
  static Duration getRetryAfter(ProviderReply reply) {
    String value = reply.headers().get("retry-after");
    if (value == null || value.length() > MAX_RETRY_AFTER_LENGTH) {
      return Duration.ZERO;
    }
    Long seconds = Longs.tryParse(value);
    if (seconds == null) {
      var date = DateFormatter.parseHttpDate(value);
      seconds =
          date == null ? 0 : date.toInstant().getEpochSecond() - Instant.now().getEpochSecond();
    }
    return Duration.ofSeconds(Math.clamp(seconds, 0, Limits.MAX_RETRY_AFTER.toSeconds()));
  }
}
