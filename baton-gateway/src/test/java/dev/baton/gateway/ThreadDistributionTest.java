package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.THREAD_COUNT;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadDistributionTest {
  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();
  private final Multiset<Thread> sendingThreads = ConcurrentHashMultiset.create();

  @BeforeEach
  void withholdReplies() {
    provider.setHandler(_ -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void spreadsCallsOfBusyProviderOverAllThreads(String httpVersion) {
    fixture.configureProvider(provider.getUrl(), "http_version: '" + httpVersion + "'");

    completeCalls(startCalls(256));

    assertThat(sendingThreads.entrySet())
        .hasSize(THREAD_COUNT)
        .allMatch(entry -> entry.getCount() >= 96);
  }

  @Test
  void keepsCallsOfQuietProviderOnOneThread() {
    fixture.configureProvider(provider.getUrl(), "http_version: '2'");

    completeCalls(startCalls(100));

    assertThat(sendingThreads.elementSet()).hasSize(1);
  }

  @Test
  void sharesConnectionLimitBetweenThreads() {
    int connectionLimit = 129;
    fixture.configureProvider(
        provider.getUrl(), "max_connections_per_server: " + connectionLimit, "idle_timeout: 60s");

    var calls = startCalls(connectionLimit + 10);
    waitUntil(() -> provider.arrivals.size() >= connectionLimit);
    var openArrivals = List.copyOf(provider.arrivals);
    openArrivals.forEach(arrival -> arrival.sendReply(200, "{}"));
    completeCalls(calls);

    assertThat(provider.countConnections()).isEqualTo(connectionLimit);
    assertThat(sendingThreads.elementSet()).hasSize(THREAD_COUNT);
  }

  @Test
  void reportsOutageAndRecoveryOfBusyProvider() {
    fixture.configureProvider(provider.getUrl(), "http_version: '2'");
    var reservations =
        Stream.generate(
                () ->
                    fixture.gateway.tryReserve(GatewayFixture.PROVIDER, fixture.createTaskId(), 0))
            .limit(256)
            .toList();
    provider.close();

    var call =
        new ProviderCall(
            GatewayFixture.createPost("/holds", "{}").build(), GatewayFixture.KEY, 1, "");
    reservations.forEach(
        reservation -> reservation.sendCall(call, GatewayFixture.VALID_PERMIT, _ -> {}));
    waitUntil(() -> fixture.gateway.getOpenCallCount() == 0);
    assertThat(fixture.gateway.getUnreachableProviders()).containsExactly(GatewayFixture.PROVIDER);

    provider.startListening();
    waitUntil(() -> fixture.gateway.getUnreachableProviders().isEmpty());
    completeCalls(startCalls(256));
  }

  private List<CompletableFuture<AttemptResult>> startCalls(int callCount) {
    SendPermit recordingPermit =
        () -> {
          sendingThreads.add(Thread.currentThread());
          return SendPermit.Decision.SEND;
        };
    return Stream.generate(() -> fixture.startCall("/holds", recordingPermit))
        .limit(callCount)
        .toList();
  }

  private void completeCalls(List<CompletableFuture<AttemptResult>> calls) {
    waitUntil(() -> provider.arrivals.size() == calls.size());
    provider.arrivals.stream()
        .filter(arrival -> !arrival.request().response().ended())
        .forEach(arrival -> arrival.sendReply(200, "{}"));
    assertThat(calls).allMatch(call -> call.join().getStatus() == ATTEMPT_STATUS_SUCCEEDED);
  }
}
