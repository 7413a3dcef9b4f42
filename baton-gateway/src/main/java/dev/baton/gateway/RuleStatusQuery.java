package dev.baton.gateway;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.StatusQueryRule;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.StatusQuery;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepResult;
import java.util.List;

/** Parses replies to status queries by the first of {@code status_query.rules} that matches. */
final class RuleStatusQuery implements StatusQuery {
  private final List<StatusQueryRule> rules;

  RuleStatusQuery(List<StatusQueryRule> rules) {
    this.rules = rules;
  }

  @Override
  public StatusQueryResult parseReply(String effectKey, ProviderReply reply) {
    var matcher = new ReplyMatcher(reply, ReplyMatcher.Source.DIRECT);
    for (StatusQueryRule rule : rules) {
      Match match = matcher.matchCondition(rule.when());
      if (match != Match.NO) {
        return match == Match.YES ? applyRule(rule, reply) : new StatusQueryResult.Inconclusive();
      }
    }
    return new StatusQueryResult.Inconclusive();
  }

  private static StatusQueryResult applyRule(StatusQueryRule rule, ProviderReply reply) {
    return switch (rule.state()) {
      case SUCCEEDED -> extractResult(Outcome.OUTCOME_SUCCEEDED, rule, reply);
      case DECLINED -> extractResult(Outcome.OUTCOME_DECLINED, rule, reply);
      case IN_PROGRESS -> new StatusQueryResult.InProgress();
      case NOT_FOUND -> new StatusQueryResult.NotFound();
    };
  }

  private static StatusQueryResult extractResult(
      Outcome outcome, StatusQueryRule rule, ProviderReply reply) {
    ProviderResponse.Builder response = reply.toResponse().toBuilder();
    if (rule.resultPointer() != null) {
      ByteString body =
          JsonBodies.findValue(reply.body(), JsonPointer.compile(rule.resultPointer()));
      if (body == null) {
        return new StatusQueryResult.Inconclusive();
      }
      response.setBody(body);
    }
    return new StatusQueryResult.Completed(
        StepResult.newBuilder().setOutcome(outcome).setResponse(response).build());
  }
}
