package dev.baton.gateway;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.baton.gateway.ReplyMatcher.Source;
import dev.baton.gateway.config.DeduplicationConfig;
import dev.baton.gateway.config.HttpSyntax;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ResponseRule;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.ResponseClassifier;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies a provider's replies by its plug-in, then its rules, then the defaults. */
final class ReplyClassifier {
  private static final Logger logger = LoggerFactory.getLogger(ReplyClassifier.class);
  private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');
  private static final ByteString QUOTE = ByteString.copyFromUtf8("\"");

  private final ProviderConfig config;
  private final @Nullable ResponseClassifier plugin;

  ReplyClassifier(ProviderConfig config, @Nullable ResponseClassifier plugin) {
    this.config = config;
    this.plugin = plugin;
  }

  Classification classifyReply(String method, String path, ProviderReply reply) {
    boolean isStored = isStoredResult(reply);
    Classification outcome = classifyByPlugin(method, path, reply, reply.bodyOmitted());
    return outcome != null
        ? markStored(outcome, isStored)
        : classifyByRules(
            reply, Source.DIRECT, rule -> Match.of(matchesOperation(rule, method, path)), isStored);
  }

  /**
   * Classifies the stored reply that a status query returned, whose body is a JSON value or
   * omitted. The outcome is unknown unless every direct reply that could have been stored in this
   * form, for any operation and with any headers, has that outcome.
   */
  Classification classifyStoredReply(ProviderReply reply) {
    if (!reply.body().startsWith(QUOTE)) {
      return classifyStoredForm(
          reply, reply.body().isEmpty() ? Source.STORED_TEXT : Source.STORED_JSON);
    }
    // The string is either the whole JSON body, or the text of a body of any type.
    var text = ByteString.copyFromUtf8(JsonBodies.parseTree(reply.body()).asText());
    Classification outcome = classifyStoredForm(reply, Source.STORED_JSON);
    Classification textOutcome =
        classifyStoredForm(
            new ProviderReply(reply.statusCode(), reply.headers(), text, false),
            Source.STORED_TEXT);
    return outcome == textOutcome ? outcome : Classification.UNKNOWN;
  }

  private Classification classifyStoredForm(ProviderReply reply, Source source) {
    Classification pluginOutcome = classifyByPlugin("", "", reply, /* isPartial= */ true);
    if (pluginOutcome == null) {
      return classifyByRules(
          reply,
          source,
          rule -> isForAnyOperation(rule) ? Match.YES : Match.UNDECIDABLE,
          /* isStored= */ true);
    }
    // Given the operation, the plug-in could have left the reply to that operation's rule.
    Classification outcome = markStored(pluginOutcome, /* isStored= */ true);
    var matcher = new ReplyMatcher(reply, source);
    for (ResponseRule rule : config.responseRules()) {
      if (!isForAnyOperation(rule)
          && markStored(rule.outcome(), /* isStored= */ true) != outcome
          && matcher.matchCondition(rule.when()) != Match.NO) {
        return Classification.UNKNOWN;
      }
    }
    return outcome;
  }

  /** Returns unknown if the outcome depends on whether an undecidable rule matches. */
  private Classification classifyByRules(
      ProviderReply reply,
      Source source,
      Function<ResponseRule, Match> operationMatcher,
      boolean isStored) {
    var matcher = new ReplyMatcher(reply, source);
    Classification outcome = null;
    for (ResponseRule rule : config.responseRules()) {
      Match match = operationMatcher.apply(rule);
      if (match != Match.NO) {
        match = match.and(matcher.matchCondition(rule.when()));
      }
      if (match != Match.NO) {
        outcome = mergeOutcomes(outcome, markStored(rule.outcome(), isStored));
        if (match == Match.YES) {
          return outcome;
        }
      }
    }
    return mergeOutcomes(outcome, markStored(classifyStatusCode(reply.statusCode()), isStored));
  }

  private static Classification mergeOutcomes(
      @Nullable Classification earlier, Classification later) {
    if (earlier == null || earlier == later) {
      return later;
    }
    return isDecline(earlier) && isDecline(later)
        ? Classification.DECLINED
        : Classification.UNKNOWN;
  }

  static boolean isDecline(Classification outcome) {
    return outcome == Classification.DECLINED || outcome == Classification.DECLINED_STORED;
  }

  private static Classification markStored(Classification outcome, boolean isStored) {
    return isStored && outcome == Classification.DECLINED
        ? Classification.DECLINED_STORED
        : outcome;
  }

  private @Nullable Classification classifyByPlugin(
      String method, String path, ProviderReply reply, boolean isPartial) {
    if (plugin == null) {
      return null;
    }
    try {
      return isPartial
          ? plugin.classifyPartialResponse(method, path, reply)
          : plugin.classifyResponse(method, path, reply);
    } catch (Throwable e) {
      logger.warn(
          "The ResponseClassifier for {} failed", config.baseUrl(), new RedactedException(e));
      return Classification.UNKNOWN;
    }
  }

  private Classification classifyStatusCode(int statusCode) {
    if (statusCode == 401 || config.notAppliedStatusCodes().contains(statusCode)) {
      return Classification.NOT_APPLIED;
    }
    return switch (statusCode) {
      case 202 -> Classification.ACCEPTED;
      // The body of a 207 can report failures. The other codes concern a proxy, the connection, the
      // request rate or a concurrent request, and are not the provider's refusal of the operation.
      case 207, 403, 407, 408, 409, 421, 425, 429, 499 -> Classification.UNKNOWN;
      default ->
          switch (statusCode / 100) {
            case 2 -> Classification.SUCCEEDED;
            case 4 -> Classification.DECLINED;
            default -> Classification.UNKNOWN;
          };
    };
  }

  private boolean isStoredResult(ProviderReply reply) {
    DeduplicationConfig deduplication = config.deduplication();
    if (deduplication == null) {
      return false;
    }
    String replayHeader = deduplication.replayHeader();
    return deduplication.storedStatusCodes().contains(reply.statusCode())
        || (replayHeader != null
            && !reply
                .headers()
                .getOrDefault(Ascii.toLowerCase(replayHeader), "false")
                .equalsIgnoreCase("false"));
  }

  private static boolean isForAnyOperation(ResponseRule rule) {
    return rule.method() == null && rule.path() == null;
  }

  private static boolean matchesOperation(ResponseRule rule, String method, String path) {
    return (rule.method() == null || rule.method().equals(method))
        && (rule.path() == null || matchesPath(rule.path(), path));
  }

  private static boolean matchesPath(String pattern, String path) {
    List<String> expected = SEGMENT_SPLITTER.splitToList(pattern);
    List<String> actual = SEGMENT_SPLITTER.splitToList(HttpSyntax.removeQuery(path));
    return expected.size() == actual.size()
        && IntStream.range(0, expected.size())
            .allMatch(
                index ->
                    expected.get(index).equals("*")
                        || expected.get(index).equals(actual.get(index)));
  }
}
