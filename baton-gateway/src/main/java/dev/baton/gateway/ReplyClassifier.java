package dev.baton.gateway;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.baton.gateway.config.DeduplicationConfig;
import dev.baton.gateway.config.HttpSyntax;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ResponseRule;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.ResponseClassifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies a provider's replies by its plug-in, then its rules, then the defaults. */
final class ReplyClassifier {
  private static final Logger logger = LoggerFactory.getLogger(ReplyClassifier.class);
  private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');

  private final ProviderConfig config;
  private final @Nullable ResponseClassifier plugin;

  ReplyClassifier(ProviderConfig config, @Nullable ResponseClassifier plugin) {
    this.config = config;
    this.plugin = plugin;
  }

  Classification classifyReply(String method, String path, ProviderReply reply) {
    var matcher = new ReplyMatcher(reply, /* hasHeaders= */ true);
    return selectOutcome(
        listCandidates(
            classifyByPlugin(method, path, reply),
            rule ->
                matchesOperation(rule, method, path)
                    ? matcher.matchCondition(rule.when())
                    : Match.NO,
            reply.statusCode()),
        isStoredResult(reply));
  }

  /**
   * Classifies the stored reply that a status query returned, without its operation and headers.
   */
  Classification classifyStoredReply(ProviderReply reply) {
    var matcher = new ReplyMatcher(reply, /* hasHeaders= */ false);
    return selectOutcome(
        listCandidates(
            classifyByPlugin("", "", reply),
            rule ->
                matcher
                    .matchCondition(rule.when())
                    .and(
                        rule.method() == null && rule.path() == null
                            ? Match.YES
                            : Match.UNDECIDABLE),
            reply.statusCode()),
        /* isStored= */ true);
  }

  /** Lists the outcomes that the reply can have, depending on which undecidable rules match. */
  private List<Classification> listCandidates(
      @Nullable Classification pluginOutcome,
      Function<ResponseRule, Match> ruleMatcher,
      int statusCode) {
    if (pluginOutcome != null) {
      return List.of(pluginOutcome);
    }
    var candidates = new ArrayList<Classification>();
    for (ResponseRule rule : config.responseRules()) {
      Match match = ruleMatcher.apply(rule);
      if (match != Match.NO) {
        candidates.add(rule.outcome());
      }
      if (match == Match.YES) {
        return candidates;
      }
    }
    candidates.add(classifyStatusCode(statusCode));
    return candidates;
  }

  private static Classification selectOutcome(List<Classification> candidates, boolean isStored) {
    Set<Classification> outcomes = EnumSet.noneOf(Classification.class);
    candidates.forEach(candidate -> outcomes.add(isStored ? markStored(candidate) : candidate));
    return outcomes.size() == 1 ? outcomes.iterator().next() : Classification.UNKNOWN;
  }

  private static Classification markStored(Classification classification) {
    return classification == Classification.DECLINED
        ? Classification.DECLINED_STORED
        : classification;
  }

  private @Nullable Classification classifyByPlugin(
      String method, String path, ProviderReply reply) {
    try {
      return plugin == null ? null : plugin.classifyResponse(method, path, reply);
    } catch (Throwable e) {
      logger.warn("The ResponseClassifier for {} failed", config.baseUrl(), e);
      return Classification.UNKNOWN;
    }
  }

  private Classification classifyStatusCode(int statusCode) {
    if (statusCode == 401 || config.notAppliedStatusCodes().contains(statusCode)) {
      return Classification.NOT_APPLIED;
    }
    if (statusCode / 100 == 2) {
      return Classification.SUCCEEDED;
    }
    boolean isAmbiguous = statusCode == 403 || statusCode == 408 || statusCode == 409;
    return statusCode / 100 == 4 && !isAmbiguous ? Classification.DECLINED : Classification.UNKNOWN;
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
