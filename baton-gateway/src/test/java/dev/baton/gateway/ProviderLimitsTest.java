package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.limit.RateCoordinatorClient;
import dev.baton.protocol.AttemptResult;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderLimitsTest {
  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();

  @Test
  void limitsConcurrentCallsOfOneProviderOnly() {
    ProviderConfig config =
        GatewayFixture.parseConfig(
            "{base_url: '%s', max_concurrent_calls_per_server: 2}".formatted(provider.getUrl()));
    fixture.gateway.reloadProviders(Map.of(PROVIDER, config, "hotel", config));
    var first = fixture.gateway.tryReserve(PROVIDER, fixture.createTaskId(), 1);

    assertThat(fixture.gateway.tryReserve(PROVIDER, fixture.createTaskId(), 1)).isNotNull();
    assertThat(fixture.canReserve()).isFalse();
    assertThat(fixture.gateway.tryReserve("hotel", fixture.createTaskId(), 1)).isNotNull();
    first.release();
    assertThat(fixture.canReserve()).isTrue();
  }

  @Test
  void finishesOpenCallAfterAdmissionStops() {
    fixture.configureProvider(provider.getUrl());
    var decision = new AtomicReference<>(SendPermit.Decision.HOLD);
    var openCall = fixture.startCall("/holds", decision::get);

    fixture.gateway.stopAdmission();
    decision.set(SendPermit.Decision.SEND);

    assertThat(fixture.canReserve()).isFalse();
    assertThat(openCall.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"1.1, 9", "2, 1152"})
  void limitsReservationsToCapacityOfConnections(String httpVersion, int expectedCount) {
    fixture.configureProvider(
        provider.getUrl(), "http_version: '" + httpVersion + "'", "max_connections_per_server: 8");

    assertThat(countAvailableReservations(1)).isEqualTo(expectedCount);
  }

  @Test
  void limitsReservedBytes() {
    fixture.configureProvider(provider.getUrl());

    assertThat(countAvailableReservations(2 << 20)).isEqualTo(128);
  }

  @ParameterizedTest
  @CsvSource({"429, false", "503, true"})
  void appliesRetryAfterToAllCallsOnlyFor429(int statusCode, boolean expectedAdmission) {
    fixture.configureProvider(provider.getUrl(), "not_applied_status_codes: [429, 503]");
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Retry-After", "50").sendReply(statusCode, "{}"));

    AttemptResult result = fixture.sendCall("/holds");

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_APPLIED);
    assertThat(result.getRetryAfterMillis()).isEqualTo(50_000);
    assertThat(fixture.canReserve()).isEqualTo(expectedAdmission);
  }

  @Test
  void sendsNoStatusQueryWithARevokedPermit() {
    fixture.configureProvider(provider.getUrl(), "status_query: {path: '/{key}'}");

    StatusQueryResult result = fixture.queryStatus(KEY, () -> SendPermit.Decision.DROP);

    assertThat(provider.arrivals).isEmpty();
    assertThat(result).isInstanceOf(StatusQueryResult.Inconclusive.class);
  }

  @Test
  void appliesRetryAfterToAllStatusQueries() {
    fixture.configureProvider(provider.getUrl(), "status_query: {path: '/{key}'}");
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Retry-After", "50").sendReply(429, "{}"));

    fixture.queryStatus(KEY);

    assertThat(
            fixture.gateway.tryQueryStatus(
                PROVIDER, fixture.createTaskId(), KEY, VALID_PERMIT, _ -> {}))
        .isFalse();
  }

  @Test
  void opensCircuitWhileProviderFailsAndClosesItAfterward() {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(arrival -> arrival.sendReply(500, "{}"));
    waitUntil(() -> sendCallAndGetStatus().circuitOpen());

    provider.setHandler(arrival -> arrival.sendReply(200, "{}"));
    waitUntil(() -> !sendCallAndGetStatus().circuitOpen());

    assertThat(sendCallAndGetStatus().attemptCounts())
        .containsOnlyKeys(ATTEMPT_STATUS_UNKNOWN, ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void sendsCallsAndStatusQueriesUnderTheirRateLimits() {
    int limit = 40;
    fixture.configureProvider(
        provider.getUrl(),
        "max_calls_per_second: " + limit,
        "status_query: {path: '/effects/{key}', max_per_second: 2}");
    provider.setHandler(arrival -> arrival.sendReply(200, "{\"state\": \"in_progress\"}"));
    List<Long> sentAtNanos = new CopyOnWriteArrayList<>();
    SendPermit recordingPermit =
        () -> {
          sentAtNanos.add(System.nanoTime());
          return SendPermit.Decision.SEND;
        };

    Stream.generate(() -> fixture.startCall("/holds", recordingPermit))
        .limit(2L * limit)
        .toList()
        .forEach(CompletableFuture::join);
    long queriesStartedAtNanos = System.nanoTime();
    for (int index = 0; index < 3; index++) {
      assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.InProgress());
    }

    assertThat(sentAtNanos.getLast() - sentAtNanos.getFirst()).isGreaterThan(SECONDS.toNanos(1));
    assertThat(System.nanoTime() - queriesStartedAtNanos).isGreaterThan(SECONDS.toNanos(1));
    assertThat(provider.arrivals).hasSize(2 * limit + 3);
    assertThat(provider.arrivals.getLast().request().path()).isEqualTo("/effects/" + KEY);
  }

  @Test
  void holdsRateLimitAtSlowHttp2ProviderThatStopsReading() {
    int limit = 40;
    fixture.configureProvider(
        provider.getUrl(), "http_version: '2'", "max_calls_per_second: " + limit);
    List<Long> arrivedAtNanos = new CopyOnWriteArrayList<>();
    provider.setHandler(
        arrival -> {
          arrivedAtNanos.add(System.nanoTime());
          Vertx.currentContext().owner().setTimer(300, _ -> arrival.sendReply(200, "{}"));
          if (arrivedAtNanos.size() == 3 * limit) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
          }
        });

    Stream.generate(() -> fixture.startCall("/holds", VALID_PERMIT))
        .limit(5L * limit)
        .toList()
        .forEach(CompletableFuture::join);

    for (int index = limit; index < arrivedAtNanos.size(); index++) {
      assertThat(arrivedAtNanos.get(index) - arrivedAtNanos.get(index - limit))
          .isGreaterThanOrEqualTo(SECONDS.toNanos(1));
    }
  }

  @Test
  void abandonsOptionalStatusQueryWithoutRateCoordinator() {
    IntStream.range(0, RateCoordinatorClient.COORDINATOR_COUNT)
        .forEach(fixture.gateway::stopRateCoordination);
    fixture.configureProvider(
        provider.getUrl(),
        "deduplication: {retention: 1h}",
        "status_query: {path: '/effects/{key}'}");
    long startedAtNanos = System.nanoTime();

    assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.Inconclusive());

    // Any other request would wait for the queue timeout of 10 s.
    assertThat(System.nanoTime() - startedAtNanos).isLessThan(SECONDS.toNanos(9));
    assertThat(provider.arrivals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void sharesConnectionLimitBetweenCallsAndStatusQueries(int maxConnectionCount) {
    fixture.configureProvider(
        provider.getUrl(),
        "max_connections_per_server: " + maxConnectionCount,
        "idle_timeout: 10m",
        "status_query: {path: '/{key}'}");
    var repliesReleased = new CompletableFuture<Boolean>();
    provider.setHandler(
        arrival -> {
          var _ = repliesReleased.thenRun(() -> arrival.sendReply(200, "{}"));
        });
    var calls = fixture.startCalls(maxConnectionCount);
    waitUntil(() -> provider.arrivals.size() == maxConnectionCount || !fixture.canReserve());
    repliesReleased.complete(true);
    calls.forEach(CompletableFuture::join);

    fixture.queryStatus(KEY);

    assertThat(provider.arrivals).hasSize(maxConnectionCount + 1);
    assertThat(provider.countConnections()).isLessThanOrEqualTo(maxConnectionCount);
  }

  @Test
  void limitsTheConnectionsOfConcurrentCallsAndStatusQueries() {
    fixture.configureProvider(
        provider.getUrl(),
        "max_connections_per_server: 4",
        "idle_timeout: 10m",
        "status_query: {path: '/{key}'}");
    var delayedExecutor = CompletableFuture.delayedExecutor(100, MILLISECONDS);
    provider.setHandler(arrival -> delayedExecutor.execute(() -> arrival.sendReply(200, "{}")));

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 16; index++) {
        executor.execute(() -> fixture.sendCall("/holds"));
        executor.execute(() -> fixture.queryStatus(KEY));
      }
    }

    assertThat(provider.arrivals).hasSize(32);
    assertThat(provider.countConnections()).isBetween(2L, 4L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"request_timeout", "connect_timeout", "idle_timeout"})
  void refusesTimeoutThatOverflowsNanoseconds(String key) {
    assertThatThrownBy(
            () ->
                GatewayFixture.parseConfig(
                    "{base_url: 'https://provider.test', %s: 9999999h}".formatted(key)))
        .hasMessageContaining(key + " must not exceed 36500d");
  }

  private long countAvailableReservations(int requestBytes) {
    return Stream.generate(
            () -> fixture.gateway.tryReserve(PROVIDER, fixture.createTaskId(), requestBytes))
        .takeWhile(Objects::nonNull)
        .count();
  }

  private ProviderStatus sendCallAndGetStatus() {
    fixture.sendCall("/holds");
    return fixture.gateway.getProviderStatuses().getFirst();
  }
}
