package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.baton.core.port.ReconciliationStrategy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One entry under {@code providers} in the cluster configuration. {@code docs/providers.md}
 * describes each key.
 *
 * @param httpVersion "1.1" or "2"; null selects ALPN on https and HTTP/1.1 on http
 * @param secretNames the settings that are secret although their names are not standard ones
 * @param maxCallsPerSecond a limit for the whole cluster; null means no limit
 */
public record ProviderConfig(
    URI baseUrl,
    @Nullable String httpVersion,
    Duration requestTimeout,
    Duration connectTimeout,
    Duration idleTimeout,
    Map<String, String> headers,
    @Nullable List<String> secretNames,
    @Nullable ProviderTlsConfig tls,
    @Nullable ProxyConfig proxy,
    @Nullable OAuth2Config oauth2,
    IdempotencyKeyConfig idempotencyKey,
    @Nullable DeduplicationConfig deduplication,
    @Nullable StatusQueryConfig statusQuery,
    ReconciliationStrategy reconciliationStrategy,
    Set<Integer> notAppliedStatusCodes,
    List<ResponseRule> responseRules,
    @Nullable Integer maxCallsPerSecond,
    Integer maxConcurrentCallsPerServer,
    Integer maxConnectionsPerServer,
    Integer maxRequestsPerConnection,
    @Nullable PluginConfig plugin) {

  /** The default of nginx, which refuses the HTTP/2 streams that were written after that many. */
  private static final int DEFAULT_REQUESTS_PER_CONNECTION = 1_000;

  /** Below the 2^30 stream IDs of an HTTP/2 client. */
  private static final int MAX_REQUESTS_PER_CONNECTION = 1_000_000_000;

  public ProviderConfig {
    requestTimeout = requireNonNullElse(requestTimeout, Duration.ofSeconds(30));
    connectTimeout = requireNonNullElse(connectTimeout, Duration.ofSeconds(3));
    // Shorter than the keep-alive timeout of common servers (2 s and up), because a request that
    // crosses the server's close of an idle connection has an unknown outcome.
    idleTimeout = requireNonNullElse(idleTimeout, Duration.ofSeconds(1));
    headers = ConfigChecks.copyMap("headers", headers);
    secretNames = secretNames == null ? null : ConfigChecks.copyList("secret_names", secretNames);
    idempotencyKey = requireNonNullElse(idempotencyKey, IdempotencyKeyConfig.DEFAULT);
    reconciliationStrategy =
        requireNonNullElse(reconciliationStrategy, ReconciliationStrategy.AUTO);
    notAppliedStatusCodes = requireNonNullElse(notAppliedStatusCodes, Set.of(429));
    responseRules = ConfigChecks.copyList("response_rules", responseRules);
    maxConcurrentCallsPerServer = requireNonNullElse(maxConcurrentCallsPerServer, 50_000);
    maxConnectionsPerServer = requireNonNullElse(maxConnectionsPerServer, 4_000);
    boolean settlesRefusedStreams = deduplication != null && statusQuery != null;
    maxRequestsPerConnection =
        requireNonNullElse(
            maxRequestsPerConnection,
            settlesRefusedStreams ? MAX_REQUESTS_PER_CONNECTION : DEFAULT_REQUESTS_PER_CONNECTION);

    ConfigChecks.checkHttpUrl("base_url", baseUrl);
    checkArgument(baseUrl.getRawQuery() == null, "base_url must not contain a query");
    checkArgument(
        httpVersion == null || httpVersion.equals("1.1") || httpVersion.equals("2"),
        "http_version=%s must be \"1.1\" or \"2\"",
        httpVersion);
    checkArgument(
        tls == null || baseUrl.getScheme().equals("https"),
        "tls requires https, but base_url=%s",
        baseUrl);
    ConfigChecks.checkTimeout("request_timeout", requestTimeout);
    ConfigChecks.checkTimeout("connect_timeout", connectTimeout);
    ConfigChecks.checkTimeout("idle_timeout", idleTimeout);
    ConfigChecks.checkPositive("max_calls_per_second", maxCallsPerSecond);
    ConfigChecks.checkPositive("max_concurrent_calls_per_server", maxConcurrentCallsPerServer);
    ConfigChecks.checkPositive("max_connections_per_server", maxConnectionsPerServer);
    checkArgument(
        maxRequestsPerConnection > 0 && maxRequestsPerConnection <= MAX_REQUESTS_PER_CONNECTION,
        "max_requests_per_connection=%s must be from 1 to %s",
        maxRequestsPerConnection,
        MAX_REQUESTS_PER_CONNECTION);
    ConfigChecks.checkStatusCodes("not_applied_status_codes", notAppliedStatusCodes, 300);
    checkHeaders(headers, idempotencyKey);
    checkArgument(
        reconciliationStrategy != ReconciliationStrategy.RESEND || deduplication != null,
        "reconciliation_strategy=resend requires deduplication");
    checkArgument(
        reconciliationStrategy != ReconciliationStrategy.QUERY || statusQuery != null,
        "reconciliation_strategy=query requires status_query");
  }

  /** Returns the HTTP methods of the calls that can be resent after an unknown attempt. */
  public Set<String> getDeduplicatedMethods() {
    return deduplication == null ? Set.of() : deduplication.methods();
  }

  private static void checkHeaders(Map<String, String> headers, IdempotencyKeyConfig key) {
    headers.forEach(
        (name, value) -> {
          ConfigChecks.checkHeaderName("headers", name);
          checkArgument(
              !name.equalsIgnoreCase(key.header()),
              "headers.%s would replace the idempotency key",
              name);
          checkArgument(
              HttpSyntax.isHeaderValue(value),
              "headers.%s must be printable ASCII without a leading or trailing space",
              name);
        });
  }

  /** Omits the settings that can hold secrets. */
  @Override
  public String toString() {
    return "ProviderConfig[baseUrl=%s, headerNames=%s]".formatted(baseUrl, headers.keySet());
  }
}
