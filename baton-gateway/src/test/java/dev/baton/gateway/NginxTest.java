package dev.baton.gateway;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NginxTest {
  private static final int KEEP_ALIVE_TIMEOUT_MILLIS = 40;
  private static final int BURST_COUNT = 20;
  private static final int EFFECTS_PER_BURST = 40;

  private static TestCertificate server;
  private static TestCertificate client;

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();
  private final Queue<String> attemptReasons = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void generateCertificates(@TempDir Path directory) throws Exception {
    server = TestCertificate.generateCertificate(directory, "server", "ip:127.0.0.1");
    client = TestCertificate.generateCertificate(directory, "client", "dns:client.test");
  }

  @ParameterizedTest
  @CsvSource({"1.1, HTTP/1.1", "2, HTTP/2.0"})
  void deliversEachEffectAtMostOnceThroughReloadsAndConnectionCloses(
      String httpVersion, String expectedProtocol, @TempDir Path directory) throws Exception {
    NginxProcess.assumeInstalled();
    Map<String, AttemptStatus> statusByPath = new ConcurrentHashMap<>();
    String directives =
        "keepalive_requests 25; keepalive_timeout %dms;".formatted(KEEP_ALIVE_TIMEOUT_MILLIS);
    try (var nginx = new NginxProcess(directory, server, client, provider.getUrl(), directives)) {
      fixture.configureProvider(
          nginx.getUrl(),
          "http_version: '" + httpVersion + "'",
          "max_connections_per_server: 4",
          client.formatTlsSetting(server));
      var random = new Random(1);
      for (int burstIndex = 0; burstIndex < BURST_COUNT; burstIndex++) {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
          for (int index = 0; index < EFFECTS_PER_BURST; index++) {
            String path = "/" + burstIndex + "/" + index;
            executor.execute(() -> statusByPath.put(path, runEffect(path)));
          }
          if (burstIndex % 4 == 1) {
            nginx.reloadWorkers();
          }
        }
        // The next burst races with nginx's close of the idle connections.
        Thread.sleep(KEEP_ALIVE_TIMEOUT_MILLIS + random.nextLong(-8, 3));
      }
    }

    Set<String> succeededPaths =
        Maps.filterValues(statusByPath, ATTEMPT_STATUS_SUCCEEDED::equals).keySet();
    assertThat(statusByPath).hasSize(BURST_COUNT * EFFECTS_PER_BURST);
    assertThat(succeededPaths).hasSizeGreaterThan(statusByPath.size() / 2);
    assertThat(provider.arrivals)
        .extracting(arrival -> arrival.request().path())
        .doesNotHaveDuplicates()
        .containsAll(succeededPaths);
    assertThat(getHeaderValues("X-Client-Protocol")).containsExactly(expectedProtocol);
    assertThat(getHeaderValues("X-Worker-Pid")).hasSizeGreaterThan(1);
    if (httpVersion.equals("2")) {
      assertThat(attemptReasons).contains("stream_refused");
    }
  }

  /** By default nginx refuses the streams that follow a connection's 1,000th request. */
  @Test
  void replacesHttp2ConnectionBeforeNginxRefusesStreams(@TempDir Path directory) throws Exception {
    NginxProcess.assumeInstalled();
    try (var nginx = new NginxProcess(directory, server, client, provider.getUrl(), "")) {
      fixture.configureProvider(
          nginx.getUrl(),
          "http_version: '2'",
          "idle_timeout: 10m",
          "max_connections_per_server: 1",
          client.formatTlsSetting(server));

      for (int burstIndex = 0; burstIndex < 12; burstIndex++) {
        assertThat(fixture.startCalls(90))
            .allMatch(call -> call.join().getStatus() == ATTEMPT_STATUS_SUCCEEDED);
      }
    }
  }

  /** Resends exactly when the core would for a provider that does not deduplicate. */
  private AttemptStatus runEffect(String path) {
    AttemptResult result = fixture.sendCall(path);
    while (result.getStatus() == ATTEMPT_STATUS_NOT_SENT
        || result.getStatus() == ATTEMPT_STATUS_NOT_APPLIED) {
      result = fixture.sendCall(path);
    }
    attemptReasons.add(result.getReason());
    return result.getStatus();
  }

  private Set<String> getHeaderValues(String name) {
    return provider.arrivals.stream()
        .map(arrival -> arrival.request().getHeader(name))
        .collect(Collectors.toSet());
  }
}
