package dev.baton.server.worker;

import static dev.baton.transport.PeerMessages.parseMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import dev.baton.server.BatchingTransport;
import dev.baton.server.shard.LocalShards;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketFrame;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerEndpointTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Hello HELLO =
      Hello.newBuilder()
          .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
          .setWorkerName("worker-1")
          .setRegion("a")
          .build();

  private final Vertx vertx =
      Vertx.builder()
          .with(new VertxOptions().setEventLoopPoolSize(1))
          .withTransport(new BatchingTransport(_ -> {}))
          .build();
  private final LocalShards shards = new LocalShards();
  private final WorkerEndpoint endpoint = new WorkerEndpoint("a1", shards);
  private final HttpServer server = startServer();
  private final WebSocketClient client = vertx.createWebSocketClient();
  private final Queue<ServerMessage> receivedMessages = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private volatile boolean answersPings = true;

  @AfterEach
  void closeServer() {
    vertx.close().await();
    endpoint.close();
    shards.close();
  }

  @Test
  void keepsSessionOnlyWhileWorkerAnswersPings() {
    sendMessage(connectWorker(), WorkerMessage.newBuilder().setHello(HELLO));
    await().atMost(TIMEOUT).until(() -> receivedMessages.size() > 10);
    assertThat(receivedMessages.element().getWelcome().getNodeName()).isEqualTo("a1");
    assertThat(endpoint.listWorkers()).containsExactly(HELLO);

    answersPings = false;

    assertSessionEnds("the lease expired");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsSessionWhileASlowTransferDelaysItsPongs(boolean isUpload) {
    WebSocket socket = connectWorker();
    // Each ping paces one fragment or heartbeat, and stays unanswered.
    var frameCount = new AtomicInteger();
    socket.binaryMessageHandler(
        _ -> {
          Buffer part = Buffer.buffer("part");
          WebSocketFrame fragment =
              frameCount.getAndIncrement() == 0
                  ? WebSocketFrame.binaryFrame(part, false)
                  : WebSocketFrame.continuationFrame(part, false);
          if (isUpload) {
            socket.writeFrame(fragment);
          } else {
            socket.writePong(part);
          }
        });
    sendMessage(socket, WorkerMessage.newBuilder().setHello(HELLO));

    await().atMost(TIMEOUT).until(() -> frameCount.get() > 10 || closeReason.isDone());

    assertThat(endpoint.listWorkers()).containsExactly(HELLO);
  }

  @Test
  void closesDrainingSessionThatOwnsNoGroup() {
    WebSocket socket = connectWorker();
    sendMessage(socket, WorkerMessage.newBuilder().setHello(HELLO));

    sendMessage(socket, WorkerMessage.newBuilder().setDrain(true));

    assertSessionEnds("drained");
  }

  @Test
  void resumesReadingAfterEachInputWindow() {
    WebSocket socket = connectWorker();
    sendMessage(socket, WorkerMessage.newBuilder().setHello(HELLO));
    var padding =
        UnknownFieldSet.newBuilder()
            .mergeLengthDelimitedField(1_000, ByteString.copyFrom(new byte[128 << 10]))
            .build();

    for (int index = 0; index < 300; index++) {
      var message = WorkerMessage.newBuilder().setPong(0).setUnknownFields(padding);
      socket.writeBinaryMessage(encodeFrame(message)).await();
    }
    sendMessage(socket, WorkerMessage.newBuilder().setDrain(true));

    assertSessionEnds("drained");
  }

  @ParameterizedTest
  @CsvSource({"0,3,3", "0,4,4", "3,99,4"})
  void selectsNewestVersionThatBothEndsSpeak(
      int oldestVersion, int newestVersion, int expectedVersion) {
    Hello.Builder hello =
        HELLO.toBuilder().setOldestFormatVersion(oldestVersion).setFormatVersion(newestVersion);

    sendMessage(connectWorker(), WorkerMessage.newBuilder().setHello(hello));

    await().atMost(TIMEOUT).until(() -> !receivedMessages.isEmpty());
    assertThat(receivedMessages.element().getWelcome().getFormatVersion())
        .isEqualTo(expectedVersion);
  }

  @Test
  void refusesOtherFormatVersion() {
    Hello hello = HELLO.toBuilder().setFormatVersion(99).build();

    sendMessage(connectWorker(), WorkerMessage.newBuilder().setHello(hello));

    assertSessionEnds("format_version=99, expected 3 to 4");
  }

  @Test
  void refusesMessageBeforeHello() {
    sendMessage(connectWorker(), WorkerMessage.newBuilder().setPong(1));

    assertSessionEnds("Hello must be sent once, and first");
  }

  @Test
  void keepsSessionAfterMessageForReplicaThatHasMoved() {
    WebSocket socket = connectWorker();
    sendMessage(socket, WorkerMessage.newBuilder().setHello(HELLO));

    sendMessage(socket, WorkerMessage.newBuilder().setLoad(ExecutionId.newBuilder().setShard(7)));
    sendMessage(socket, WorkerMessage.newBuilder().setDrain(true));

    assertSessionEnds("drained");
  }

  @Test
  void refusesRequestWithoutUpgrade() throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.actualPort());
    try (var httpClient = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request = HttpRequest.newBuilder(url).timeout(TIMEOUT).build();

      var response = httpClient.send(request, HttpResponse.BodyHandlers.discarding());

      assertThat(response.statusCode()).isEqualTo(400);
    }
  }

  private HttpServer startServer() {
    Router router = Router.router(vertx);
    router.get().handler(endpoint);
    return vertx.createHttpServer().requestHandler(router).listen(0, "127.0.0.1").await();
  }

  private WebSocket connectWorker() {
    WebSocket socket = client.connect(server.actualPort(), "127.0.0.1", "/").await();
    socket.closeHandler(_ -> closeReason.complete(socket.closeReason()));
    return socket.binaryMessageHandler(
        buffer -> {
          var frame = parseMessage(ServerFrame.parser(), ByteString.copyFrom(buffer.getBytes()));
          for (ServerMessage message : frame.getMessagesList()) {
            receivedMessages.add(message);
            if (message.hasPing() && answersPings) {
              sendMessage(socket, WorkerMessage.newBuilder().setPong(message.getPing()));
            }
          }
        });
  }

  private static void sendMessage(WebSocket socket, WorkerMessage.Builder message) {
    socket.writeBinaryMessage(encodeFrame(message));
  }

  private static Buffer encodeFrame(WorkerMessage.Builder message) {
    return Buffer.buffer(WorkerFrame.newBuilder().addMessages(message).build().toByteArray());
  }

  private void assertSessionEnds(String expectedReason) {
    assertThat(closeReason).succeedsWithin(TIMEOUT).asString().contains(expectedReason);
    assertThat(endpoint.listWorkers()).isEmpty();
  }
}
