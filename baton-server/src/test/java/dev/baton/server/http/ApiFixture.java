package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.core.admission.AdmissionController;
import dev.baton.protocol.Membership;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.replica.format.BackupResponse;
import dev.baton.server.BatchingTransport;
import dev.baton.server.backup.BackupBackend;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.SecurityConfig;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.server.routing.ShardRouter;
import dev.baton.server.security.ClusterInitializer;
import dev.baton.server.security.ServerSecurity;
import dev.baton.server.security.TestCredentials;
import dev.baton.server.tracing.StartTracer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** The HTTP API on an ephemeral port, in front of a {@link FakeCluster}. */
final class ApiFixture implements AutoCloseable {
  final FakeCluster cluster = new FakeCluster();
  final AdmissionController admission = new AdmissionController();
  final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  final AtomicReference<Membership> savedMembership =
      new AtomicReference<>(Membership.getDefaultInstance());
  final ClusterConfig config;
  private final ServerSecurity security;
  private final HttpApi api;
  final HttpClient client;
  final int port;
  private final Path directory;
  private final Vertx vertx;

  ApiFixture(Path directory, Mode mode, HttpLimits limits) throws Exception {
    this(directory, mode, limits, UnaryOperator.identity());
  }

  ApiFixture(Path directory, Mode mode, HttpLimits limits, UnaryOperator<ShardRouter> wrapRouter)
      throws Exception {
    this.directory = directory;
    TestCredentials.initializeCluster(directory);
    Path file = directory.resolve("cluster.yaml");
    String text = Files.readString(file) + "shard_count: " + FakeCluster.SHARD_COUNT;
    if (mode == Mode.INSECURE) {
      text = text.replaceAll("(?s)security:.*providers:", "security: {mode: insecure}\nproviders:");
    }
    config = ConfigLoader.loadConfig(Files.writeString(file, text));
    security = new ServerSecurity(config, "a1");
    var backend =
        new ApiBackend(
            wrapRouter.apply(cluster),
            admission,
            cluster,
            change ->
                CompletableFuture.completedFuture(
                        InitialMembership.createProposal(config.nodes(), 1))
                    .thenApply(change)
                    .thenApply(changed -> savedMembership.updateAndGet(_ -> changed)),
            () -> CompletableFuture.completedFuture(cluster.lostShards),
            new BackupBackend(
                () -> new Placement(InitialMembership.createProposal(config.nodes(), 1)),
                _ -> List.of("a1"),
                (_, _) -> CompletableFuture.completedFuture(BackupResponse.getDefaultInstance())),
            cluster,
            StartTracer.NONE,
            context -> context.request().toWebSocket(),
            context -> context.end("metrics"),
            meterRegistry);
    api = new HttpApi(backend, config, security, limits);
    vertx = Vertx.builder().withTransport(new BatchingTransport(api::initializeChannel)).build();
    // Only the limits under test close a connection, not the default TLS handshake timeout.
    var options =
        new HttpServerOptions()
            .setSslHandshakeTimeout(10)
            .setSslHandshakeTimeoutUnit(TimeUnit.MINUTES);
    port = api.createServer(vertx, options).listen(0, "127.0.0.1").await().actualPort();
    client =
        HttpClient.newBuilder().sslContext(TestCredentials.createClientContext(directory)).build();
  }

  URI resolvePath(String path) {
    return URI.create(config.security().getUrlScheme() + "://127.0.0.1:" + port + path);
  }

  String readToken(String name) throws IOException {
    return ClusterInitializer.readToken(directory, name);
  }

  void reloadWithoutToken(String name) {
    var tokens = config.security().tokens().stream().filter(token -> !token.name().equals(name));
    security.loadCredentials(
        new SecurityConfig(Mode.SECURE, config.security().tls(), tokens.toList()));
    api.reloadCertificate();
  }

  /** {@code headers} alternates names and values. */
  HttpResponse<String> sendRequest(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(resolvePath(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    HttpResponse<String> response = sendRequest("GET", path, "");
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    return parseJson(response.body());
  }

  static JsonNode parseJson(String text) {
    return JsonCodec.ENVELOPE.readTree(ByteString.copyFromUtf8(text));
  }

  static void assertProblem(
      HttpResponse<String> response, int statusCode, String code, String detail) {
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(statusCode);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    JsonNode problem = parseJson(response.body());
    assertThat(problem.path("code").asText()).isEqualTo(code);
    assertThat(problem.path("detail").asText()).contains(detail);
  }

  @Override
  public void close() {
    client.shutdownNow();
    vertx.close().await();
  }
}
