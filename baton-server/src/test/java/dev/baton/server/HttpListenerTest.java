package dev.baton.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.baton.core.admission.AdmissionController;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.http.ApiBackend;
import dev.baton.server.http.HttpApi;
import dev.baton.server.security.ServerSecurity;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.tracing.StartTracer;
import dev.baton.server.worker.WorkerEndpoint;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpListenerTest {
  private static final Duration WORKER_IDLE_TIMEOUT = Duration.ofSeconds(3);

  @TempDir private Path directory;
  private final LocalShards shards = new LocalShards();
  private final WorkerEndpoint workers = new WorkerEndpoint("a1", shards);
  private final CountDownLatch requestsStarted = new CountDownLatch(HttpListener.THREAD_COUNT);
  private final CompletableFuture<Void> requestsReleased = new CompletableFuture<>();
  private final CompletableFuture<Void> pongReceived = new CompletableFuture<>();

  @Test
  void answersWorkerWhileClientRequestsOccupyEveryEventLoop() throws Exception {
    var address =
        HostAndPort.fromParts(
            LoopbackPorts.ADDRESS, LoopbackPorts.findFreeRange(NodeConfig.PORT_COUNT));
    var listener = new HttpListener(createApi(address));
    var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      listener.startListening(address);
      WebSocket session =
          client
              .newWebSocketBuilder()
              .buildAsync(URI.create("ws://" + address + "/v1/worker"), new PongListener())
              .join();
      var request = HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")).build();
      for (int index = 0; index < HttpListener.THREAD_COUNT; index++) {
        var _ = client.sendAsync(request, BodyHandlers.discarding());
      }
      if (!requestsStarted.await(60, SECONDS)) {
        throw new IllegalStateException("The requests did not reach every event loop");
      }

      session.sendPing(ByteBuffer.allocate(0)).join();

      assertThat(pongReceived).succeedsWithin(WORKER_IDLE_TIMEOUT);
    } finally {
      requestsReleased.complete(null);
      client.shutdownNow();
      listener.close();
      workers.close();
      shards.close();
    }
  }

  /** Its {@code /metrics} occupies an event loop, as the requests of a surge do. */
  private HttpApi createApi(HostAndPort address) throws IOException {
    String text =
        """
        cluster_name: test
        nodes:
          - {name: a1, region: a, address: "%s"}
          - {name: b1, region: b, address: "b1.invalid:7100"}
          - {name: c1, region: c, address: "c1.invalid:7100"}
        security: {mode: insecure}
        """
            .formatted(address);
    ClusterConfig config =
        ConfigLoader.loadConfig(Files.writeString(directory.resolve("cluster.yaml"), text));
    var backend =
        new ApiBackend(
            /* router= */ null,
            new AdmissionController(),
            /* monitor= */ null,
            /* membership= */ null,
            /* lossAcceptor= */ null,
            /* backup= */ null,
            /* gateway= */ null,
            StartTracer.NONE,
            workers,
            context -> {
              requestsStarted.countDown();
              requestsReleased.join();
              context.end();
            },
            new SimpleMeterRegistry());
    return new HttpApi(backend, config, new ServerSecurity(config, "a1"));
  }

  private final class PongListener implements WebSocket.Listener {
    @Override
    public CompletionStage<?> onPong(WebSocket socket, ByteBuffer payload) {
      pongReceived.complete(null);
      return null;
    }
  }
}
