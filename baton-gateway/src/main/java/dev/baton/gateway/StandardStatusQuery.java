package dev.baton.gateway;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.StatusQuery;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepResult;
import java.util.Map;

/** Parses the standard reply format, which has the members state, status_code and body. */
final class StandardStatusQuery implements StatusQuery {
  private static final JsonPointer BODY_POINTER = JsonPointer.compile("/body");

  private final ReplyClassifier classifier;

  StandardStatusQuery(ReplyClassifier classifier) {
    this.classifier = classifier;
  }

  @Override
  public StatusQueryResult parseReply(String effectKey, ProviderReply reply) {
    JsonNode document = JsonBodies.parseTree(reply.body());
    String state = document.path("state").asText();
    if (reply.statusCode() == 404 && state.equals("not_found")) {
      return new StatusQueryResult.NotFound();
    }
    if (reply.statusCode() == 200 && state.equals("in_progress")) {
      return new StatusQueryResult.InProgress();
    }
    JsonNode statusCode = document.path("status_code");
    if (reply.statusCode() != 200 || !state.equals("completed") || !statusCode.isInt()) {
      return new StatusQueryResult.Inconclusive();
    }
    ByteString body =
        document.has("body") ? JsonBodies.findValue(reply.body(), BODY_POINTER) : ByteString.EMPTY;
    var storedReply =
        new ProviderReply(
            statusCode.intValue(),
            Map.of(),
            requireNonNullElse(body, ByteString.EMPTY),
            body == null || reply.bodyOmitted());
    Classification classification =
        classifier.classifyStoredReply(
            document.hasNonNull("body")
                ? storedReply
                : createReplyWithoutBody(statusCode.intValue()));
    StepResult.Builder result = StepResult.newBuilder().setResponse(storedReply.toResponse());
    return switch (classification) {
      case SUCCEEDED ->
          new StatusQueryResult.Completed(result.setOutcome(Outcome.OUTCOME_SUCCEEDED).build());
      case DECLINED, DECLINED_STORED ->
          new StatusQueryResult.Completed(result.setOutcome(Outcome.OUTCOME_DECLINED).build());
      case ACCEPTED -> new StatusQueryResult.InProgress();
      case NOT_APPLIED, UNKNOWN, UNKNOWN_WITHOUT_RESEND -> new StatusQueryResult.Inconclusive();
    };
  }

  /** The provider may not have stored the body, so only the status code shows that it was empty. */
  private static ProviderReply createReplyWithoutBody(int statusCode) {
    boolean isEmpty = ReplyMatcher.isNoContentStatus(statusCode);
    return new ProviderReply(statusCode, Map.of(), ByteString.EMPTY, /* bodyOmitted= */ !isEmpty);
  }
}
