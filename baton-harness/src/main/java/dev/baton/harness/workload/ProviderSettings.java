package dev.baton.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.harness.workload.Settings.FRACTION;
import static dev.baton.harness.workload.Settings.POSITIVE_DURATION;
import static dev.baton.harness.workload.Settings.resolveValue;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import com.google.common.collect.Range;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One simulated provider. An absent key has the value of the Zimlo workload.
 *
 * @param callShare the provider's weight when a call's provider is drawn
 * @param statusQueriesPerSecond the cap; 0 if the provider answers no status queries
 * @param latencySigma the shape of the log-normal latency
 * @param unavailableFraction the requests that are answered with 503 and not applied
 * @param lostReplyFraction the requests that are applied, and then reset instead of answered
 */
public record ProviderSettings(
    String name,
    Double callShare,
    Boolean deduplicates,
    Duration keyRetention,
    Integer statusQueriesPerSecond,
    Duration meanLatency,
    Duration maxLatency,
    Double latencySigma,
    Double declineFraction,
    Double unavailableFraction,
    Double lostReplyFraction,
    Integer replyBytes,
    Integer maxStreamsPerConnection) {

  public ProviderSettings {
    checkArgument(!Strings.isNullOrEmpty(name), "A provider needs a name");
    callShare = resolveValue("call_share", callShare, 1.0, Range.greaterThan(0.0));
    deduplicates = requireNonNullElse(deduplicates, true);
    keyRetention =
        resolveValue("key_retention", keyRetention, Duration.ofHours(1), POSITIVE_DURATION);
    statusQueriesPerSecond =
        resolveValue("status_queries_per_second", statusQueriesPerSecond, 500, Range.atLeast(0));
    meanLatency =
        resolveValue("mean_latency", meanLatency, Duration.ofSeconds(1), POSITIVE_DURATION);
    maxLatency =
        resolveValue(
            "max_latency", maxLatency, meanLatency.multipliedBy(20), Range.atLeast(meanLatency));
    latencySigma = resolveValue("latency_sigma", latencySigma, 0.8, Range.atLeast(0.0));
    declineFraction = resolveValue("decline_fraction", declineFraction, 0.03, FRACTION);
    unavailableFraction =
        resolveValue("unavailable_fraction", unavailableFraction, 0.005, FRACTION);
    lostReplyFraction = resolveValue("lost_reply_fraction", lostReplyFraction, 0.001, FRACTION);
    replyBytes = resolveValue("reply_bytes", replyBytes, 1000, Range.closed(0, 1 << 20));
    maxStreamsPerConnection =
        resolveValue("max_streams_per_connection", maxStreamsPerConnection, 1000, Range.atLeast(1));
  }

  /** Returns Zimlo's four providers. The smallest one does not deduplicate. */
  public static List<ProviderSettings> createZimloProviders() {
    List<Map<String, Object>> providers =
        List.of(
            Map.of("name", "airline", "callShare", 0.50),
            Map.of("name", "hotel", "callShare", 0.25),
            Map.of("name", "card", "callShare", 0.15),
            Map.of("name", "email", "callShare", 0.10, "deduplicates", false));
    return List.of(new ObjectMapper().convertValue(providers, ProviderSettings[].class));
  }

  public boolean answersStatusQueries() {
    return statusQueriesPerSecond > 0;
  }

  /** Returns these settings with the status-query cap multiplied by {@code factor}. */
  public ProviderSettings withScale(double factor) {
    return withNameAndScale(name, factor);
  }

  public ProviderSettings withNameAndScale(String newName, double factor) {
    return new ProviderSettings(
        newName,
        callShare,
        deduplicates,
        keyRetention,
        (int) Math.ceil(statusQueriesPerSecond * factor),
        meanLatency,
        maxLatency,
        latencySigma,
        declineFraction,
        unavailableFraction,
        lostReplyFraction,
        replyBytes,
        maxStreamsPerConnection);
  }
}
