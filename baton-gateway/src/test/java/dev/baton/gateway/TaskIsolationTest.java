package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.StatusQueryResult;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskIsolationTest {
  private static final String BULK_TASK_ID = "bulk";
  private static final ProviderCall QUERY_STEP =
      new ProviderCall(createPost("/fares", "{}").build(), "", 1, "");

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();

  @Test
  void throttlesOnlyTheTaskWhoseCallsFail() {
    fixture.configureProvider(provider.getUrl(), "http_version: '2'");
    provider.setHandler(arrival -> arrival.sendReply(500, "{}"));

    waitUntil(
        () -> {
          sendBulkCalls();
          return reserveCalls(BULK_TASK_ID, 0, 10) < 10;
        });

    assertThat(fixture.gateway.getProviderStatuses().getFirst().circuitOpen()).isFalse();
    assertThat(reserveCalls("other", 0, 100)).isEqualTo(100);
  }

  @Test
  void throttlesOnlyTheTaskWhoseStatusQueriesFail() {
    fixture.configureProvider(
        provider.getUrl(), "status_query: {path: '/effects/{key}', max_per_second: 100000}");
    provider.setHandler(arrival -> arrival.sendReply(500, "{}"));

    waitUntil(
        () -> {
          var result = new CompletableFuture<StatusQueryResult>();
          return !fixture.gateway.tryQueryStatus(
                  PROVIDER, BULK_TASK_ID, KEY, VALID_PERMIT, result::complete)
              || !(result.join() instanceof StatusQueryResult.Inconclusive);
        });

    assertThat(fixture.gateway.isTaskThrottled(PROVIDER, BULK_TASK_ID)).isTrue();
    for (int index = 0; index < 10; index++) {
      assertThat(fixture.gateway.tryQueryStatus(PROVIDER, "other", KEY, VALID_PERMIT, _ -> {}))
          .isTrue();
    }
  }

  @Test
  void suspendsEveryTaskAfterOneReceives429() {
    fixture.configureProvider(provider.getUrl());
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Retry-After", "50").sendReply(429, "{}"));

    fixture.startCall(BULK_TASK_ID, QUERY_STEP, VALID_PERMIT).join();

    assertThat(reserveCalls(BULK_TASK_ID, 0, 1)).isZero();
    assertThat(fixture.canReserve()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "max_concurrent_calls_per_server: 100, 0, 75",
    "max_connections_per_server: 8, 0, 6",
    "max_calls_per_second: 576, 0, 15",
    "'', 2097152, 96"
  })
  void leavesPartOfEachLimitToOtherTasks(String setting, int requestBytes, int expectedCount) {
    fixture.configureProvider(provider.getUrl(), setting);

    assertThat(reserveCalls(BULK_TASK_ID, requestBytes, 1_000)).isEqualTo(expectedCount);

    assertThat(fixture.gateway.isTaskThrottled(PROVIDER, BULK_TASK_ID)).isTrue();
    assertThat(reserveCalls("other", requestBytes, 1)).isOne();
  }

  private void sendBulkCalls() {
    for (int index = 0; index < 10; index++) {
      fixture.startCall(BULK_TASK_ID, QUERY_STEP, VALID_PERMIT).join();
    }
  }

  /** Returns how many reservations were granted before the first refusal. */
  private long reserveCalls(String taskId, int requestBytes, int maxCount) {
    return Stream.generate(() -> fixture.gateway.tryReserve(PROVIDER, taskId, requestBytes))
        .limit(maxCount)
        .takeWhile(Objects::nonNull)
        .count();
  }
}
