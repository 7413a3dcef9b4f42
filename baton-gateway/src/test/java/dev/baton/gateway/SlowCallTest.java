package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.ProviderCall;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.protocol.AttemptResult;
import dev.baton.testsupport.ExpectedFailure;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.StreamResetException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers close a connection that sends too many control frames, and with it the open calls. */
class SlowCallTest {
  private static final String HTTP_2 = "http_version: '2'";

  @TempDir static Path directory;
  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();
  private final SlowServers servers = new SlowServers();

  @AfterEach
  void stopServers() throws Exception {
    servers.stopServers();
  }

  @Test
  void completesSlowCallsToTomcatAndJetty() throws Exception {
    Map<String, String> settingsByServer =
        Map.of(
            "tomcat", "base_url: " + servers.startTomcat(directory),
            "jetty", "base_url: " + servers.startJetty());

    assertSlowCallsSucceed(settingsByServer);
  }

  @Test
  void completesSlowCallsThroughNginx() throws Exception {
    NginxProcess.assumeInstalled();
    var certificate = TestCertificate.generateCertificate(directory, "nginx", "ip:127.0.0.1");
    try (var nginx =
        new NginxProcess(directory, certificate, certificate, servers.startJetty(), "")) {
      String settings =
          "base_url: " + nginx.getUrl() + "\n" + certificate.formatTlsSetting(certificate);

      assertSlowCallsSucceed(Map.of("nginx", settings));
    }
  }

  @Test
  void keepsTomcatConnectionWhenOtherCallsOnItTimeOut() throws Exception {
    fixture.configureProvider(
        servers.startTomcat(directory),
        HTTP_2,
        "request_timeout: 5s",
        "max_connections_per_server: 1");
    var expiring = fixture.startCalls(40);
    Thread.sleep(Duration.ofSeconds(3));
    var later = fixture.startCall("/later", VALID_PERMIT);

    assertThat(expiring).allMatch(call -> call.join().getReason().equals("request_timeout"));
    servers.releaseReplies();

    // On a stalled machine it may time out too.
    assertThat(later.join().getReason()).isIn("", "request_timeout");
  }

  /** Tomcat's initial allowance is ten control frames. */
  @Test
  void keepsConnectionsToTomcatJettyAndNginxThatGetAProbeAfterEachCall() throws Exception {
    NginxProcess.assumeInstalled();
    var certificate = TestCertificate.generateCertificate(directory, "probed", "ip:127.0.0.1");
    String jettyUrl = servers.startJetty();
    try (var nginx = new NginxProcess(directory, certificate, certificate, jettyUrl, "")) {
      Map<String, String> settingsByServer =
          Map.of(
              "tomcat", "base_url: " + servers.startTomcat(directory),
              "jetty", "base_url: " + jettyUrl,
              "nginx",
                  "base_url: " + nginx.getUrl() + "\n" + certificate.formatTlsSetting(certificate));
      String commonSettings =
          "\nhttp_version: '2'\nrequest_timeout: 10m\nconnect_timeout: 20s\nmax_connections_per_server: 1";
      fixture.gateway.reloadProviders(
          Map.copyOf(
              Maps.transformValues(
                  settingsByServer,
                  settings -> GatewayFixture.parseConfig(settings + commonSettings))));
      List<CompletableFuture<AttemptResult>> calls = new ArrayList<>();
      for (int index = 0; index < 18; index++) {
        settingsByServer.keySet().forEach(name -> calls.add(startWrittenCall(name)));
        Thread.sleep(600);
      }

      servers.releaseReplies();

      assertThat(calls).map(call -> call.join().getStatus()).containsOnly(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  /** With their default settings, gRPC servers close the connection at the third. */
  @Test
  void sendsAtMostTwoPingsOnConnectionWithoutReplies() throws InterruptedException {
    Map<HttpConnection, Integer> pingCounts = new ConcurrentHashMap<>();
    provider.setHandler(
        arrival -> {
          HttpConnection connection = arrival.request().connection();
          connection.pingHandler(_ -> pingCounts.merge(connection, 1, Integer::sum));
        });
    fixture.configureProvider(provider.getUrl(), HTTP_2, "max_connections_per_server: 1");

    for (int index = 1; index <= 5; index++) {
      var _ = fixture.startCall("/slow", VALID_PERMIT);
      int expectedCount = index;
      waitUntil(() -> provider.arrivals.size() == expectedCount);
      Thread.sleep(600);
    }

    assertThat(pingCounts.values()).singleElement().isIn(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4_000})
  void writesNoCallToLostConnectionWithoutPingLeft(int maxConnectionCount) throws Exception {
    var pingCount = new AtomicInteger();
    provider.setHandler(
        arrival -> arrival.request().connection().pingHandler(_ -> pingCount.incrementAndGet()));
    try (var relay = new LossyRelay(provider.getPort())) {
      fixture.configureProvider(
          relay.getUrl(),
          HTTP_2,
          "request_timeout: 10m",
          "max_connections_per_server: " + maxConnectionCount);
      for (int expectedPingCount : new int[] {1, 2}) {
        var _ = fixture.startCall("/slow", VALID_PERMIT);
        waitUntil(() -> pingCount.get() >= expectedPingCount);
      }
      provider.setHandler(arrival -> arrival.sendReply(200, "{}"));
      Thread.sleep(600); // The PING's acknowledgement arrives.

      relay.setPacketLoss(true);
      var _ = fixture.startCall("/lost", VALID_PERMIT);
      Thread.sleep(Duration.ofSeconds(3));

      assertThat(fixture.sendCall("/later").getStatus())
          .isIn(ATTEMPT_STATUS_SUCCEEDED, ATTEMPT_STATUS_NOT_SENT);
    }
  }

  /** The proxy acknowledges the packets, so the kernel does not notice the loss. */
  @ParameterizedTest
  @CsvSource({"1, 2", "4000, 2", "4000, 7"})
  void writesNoCallToConnectionLostBehindProxyWithoutPingLeft(
      int maxConnectionCount, int slowCallCount) throws Exception {
    provider.setHandler(_ -> {});
    try (var relay = new LossyRelay(provider.getPort())) {
      fixture.configureProvider(
          relay.getUrl(),
          HTTP_2,
          "request_timeout: 10m",
          "max_connections_per_server: " + maxConnectionCount);
      startSlowCalls(slowCallCount);
      provider.setHandler(arrival -> arrival.sendReply(200, "{}"));

      relay.stopForwarding();
      var lost = fixture.startCall("/lost", VALID_PERMIT);
      Thread.sleep(Duration.ofSeconds(3));

      assertThat(fixture.startCall("/later", VALID_PERMIT))
          .succeedsWithin(Duration.ofMinutes(1))
          .extracting(AttemptResult::getStatus)
          .isIn(ATTEMPT_STATUS_SUCCEEDED, ATTEMPT_STATUS_NOT_SENT);
      assertThat(lost).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void opensNoFurtherConnectionsForSlowCalls() throws InterruptedException {
    provider.setHandler(_ -> {});
    fixture.configureProvider(provider.getUrl(), HTTP_2, "request_timeout: 10m");

    for (int index = 0; index < 40; index++) {
      startSlowCalls(1);

      assertThat(provider.countConnections()).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void usesSilentConnectionIfProviderRefusesAnother() throws Exception {
    try (var proxy = createSingleConnectionProxy(/* queuesOthers= */ false)) {
      fixture.configureProvider(proxy.getUrl(), HTTP_2, "request_timeout: 10m");

      startSlowCalls(5);

      assertThat(fixture.gateway.getUnreachableProviders()).isEmpty();
    }
  }

  @Test
  @ExpectedFailure("T-provider-connection-limit")
  void keepsProviderReachableIfItQueuesAnotherConnection() throws Exception {
    try (var proxy = createSingleConnectionProxy(/* queuesOthers= */ true)) {
      fixture.configureProvider(proxy.getUrl(), HTTP_2, "request_timeout: 10m");
      startSlowCalls(1);

      assertThatExceptionOfType(ConditionTimeoutException.class)
          .isThrownBy(
              () -> await().atMost(Duration.ofSeconds(20)).until(() -> !fixture.canReserve()));
    }
  }

  @Test
  void resetsTimedOutStreamWhileOtherCallsAreAnswered() {
    var streamReset = new CompletableFuture<Boolean>();
    provider.setHandler(
        arrival -> {
          if (arrival.request().path().equals("/unanswered")) {
            arrival
                .request()
                .response()
                .exceptionHandler(
                    cause -> streamReset.complete(cause instanceof StreamResetException));
          } else if (!arrival.request().path().equals("/slow")) {
            arrival.sendReply(200, "{}");
          }
        });
    fixture.configureProvider(
        provider.getUrl(), HTTP_2, "request_timeout: 3s", "max_connections_per_server: 1");
    var unanswered = fixture.startCall("/unanswered", VALID_PERMIT);

    // The slow calls keep the connection from being closed for having no open call.
    waitUntil(
        () -> {
          fixture.startCalls(8).forEach(CompletableFuture::join);
          var _ = fixture.startCall("/slow", VALID_PERMIT);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
          return unanswered.isDone() && streamReset.isDone();
        });

    assertThat(streamReset).isCompletedWithValue(true);
  }

  /** Each pause is long enough for a PING. */
  private void startSlowCalls(int callCount) throws InterruptedException {
    for (int index = 1; index <= callCount; index++) {
      int expectedCount = provider.arrivals.size() + 1;
      var call = fixture.startCall("/slow", VALID_PERMIT);
      waitUntil(() -> provider.arrivals.size() == expectedCount || call.isDone());
      assertThat(provider.arrivals).hasSize(expectedCount);
      Thread.sleep(600);
    }
  }

  /** Forwards the first connection to a provider that never replies. */
  private ScriptedSocketServer createSingleConnectionProxy(boolean queuesOthers)
      throws IOException {
    provider.setHandler(_ -> {});
    var isConnected = new AtomicBoolean();
    return new ScriptedSocketServer(
        client -> {
          if (!isConnected.getAndSet(true)) {
            try (var upstream =
                new Socket(InetAddress.ofLiteral("127.0.0.1"), provider.getPort())) {
              ScriptedSocketServer.runScript(
                  upstream, _ -> client.getInputStream().transferTo(upstream.getOutputStream()));
              upstream.getInputStream().transferTo(client.getOutputStream());
            }
          } else if (queuesOthers) {
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
          }
        });
  }

  /** Returns once the call has consumed its permit. */
  private CompletableFuture<AttemptResult> startWrittenCall(String providerName) {
    var call =
        new ProviderCall(createPost("/slow", "{}").setProvider(providerName).build(), "key", 1, "");
    var written = new CompletableFuture<Boolean>();
    CompletableFuture<AttemptResult> result =
        fixture.startCall(
            call,
            () -> {
              written.complete(true);
              return VALID_PERMIT.tryConsume();
            });
    waitUntil(written::isDone);
    return result;
  }

  /** Holds one call to each server on each HTTP version for 7 s. */
  private void assertSlowCallsSucceed(Map<String, String> settingsByServer)
      throws InterruptedException {
    Map<String, ProviderConfig> configs = new HashMap<>();
    settingsByServer.forEach(
        (server, settings) -> {
          for (String version : new String[] {"1.1", "2"}) {
            configs.put(
                server + "-" + version,
                GatewayFixture.parseConfig(
                    "%s\nhttp_version: '%s'\nconnect_timeout: 20s".formatted(settings, version)));
          }
        });
    fixture.gateway.reloadProviders(configs);
    Map<String, CompletableFuture<AttemptResult>> calls = new HashMap<>();
    for (String name : configs.keySet()) {
      calls.put(name, startWrittenCall(name));
    }

    Thread.sleep(Duration.ofSeconds(7));
    servers.releaseReplies();

    assertThat(calls)
        .allSatisfy(
            (name, call) ->
                assertThat(call.join().getStatus()).as(name).isEqualTo(ATTEMPT_STATUS_SUCCEEDED));
  }
}
