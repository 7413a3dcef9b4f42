package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.Welcome;
import dev.baton.protocol.WorkerMessage;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketFrame;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatonWorkerTest extends WorkerFixture {
  private static BatonWorker startWorker(String url) {
    return BatonWorker.builder(ClusterEndpoint.of(url).withToken("secret"), "a")
        .registerTaskType("echo", 1, String.class, (context, input) -> input)
        .start();
  }

  @Test
  void runsTasksOfEveryServerInTheWelcomeAndDrainsOnClose() throws Exception {
    Map<String, String> urls = Map.of("a1", startWorkerEndpoint(), "b1", startWorkerEndpoint());
    // The result exceeds the frame limit of the test server, unless it is sent in fragments.
    ByteString input = ByteString.copyFromUtf8("\"" + "x".repeat(150_000) + "\"");
    var started = TaskSpecification.newBuilder().setType("echo").setTypeVersion(1).setInput(input);
    Session configured;
    Session discovered;

    try (BatonWorker worker = startWorker(urls.get("a1"))) {
      configured = sessions.take();
      configured.sendWelcome("a1", urls, 60_000);
      discovered = sessions.take();
      discovered.sendWelcome("b1", urls, 60_000);
      discovered.sendMessage(ServerMessage.newBuilder().setPing(42));
      assertThat(discovered.messages().take().getPong()).isEqualTo(42);
      assertThat(worker.getSessionCount()).isEqualTo(2);
      assertThat(discovered.socket().headers().get("Authorization")).isEqualTo("Bearer secret");

      discovered.sendMessage(
          ServerMessage.newBuilder()
              .setNotification(TaskNotification.newBuilder().setStarted(started)));
      assertThat(discovered.messages().take().getUpdate().getStateChange().getResult())
          .isEqualTo(input);
    }

    assertThat(configured.messages()).singleElement().matches(WorkerMessage::hasDrain);
    assertThat(discovered.messages()).singleElement().matches(WorkerMessage::hasDrain);
  }

  @Test
  void refusesInvalidSettings() {
    var builder =
        BatonWorker.builder(ClusterEndpoint.of(startWorkerEndpoint()), "a")
            .registerTaskType("echo", 1, String.class, (context, input) -> input);

    assertThatIllegalArgumentException()
        .isThrownBy(builder.setDeploymentTimeout(Duration.ofSeconds(-1))::start)
        .withMessageContaining("deploymentTimeout=PT-1S");
    assertThatIllegalArgumentException()
        .isThrownBy(builder.setCodeTimeout(Duration.ZERO)::start)
        .withMessageContaining("codeTimeout=PT0S");
    assertThatIllegalArgumentException()
        .isThrownBy(builder.setCacheLimitBytes(-1)::start)
        .withMessageContaining("cacheLimitBytes=-1");
  }

  @Test
  void reconnectsWhenAServerFallsSilent() throws Exception {
    try (BatonWorker worker = startWorker(startWorkerEndpoint())) {
      Session silent = sessions.take();
      silent.sendWelcome("a1", Map.of(), 100);

      sessions.take().sendWelcome("a1", Map.of(), 60_000);

      await().until(() -> silent.socket().isClosed() && worker.getSessionCount() == 1);
    }
  }

  @Test
  void ignoresAMalformedServerUrl() throws Exception {
    try (BatonWorker worker = startWorker(startWorkerEndpoint())) {
      Session session = sessions.take();
      session.sendWelcome("a1", Map.of("a2", "http://127.0.0.256:7400"), 60_000);

      session.assertNextMessageIsPong();
      assertThat(worker.getSessionCount()).isEqualTo(1);
    }
  }

  @Test
  void keepsASessionWhoseServerIsAdvertisedAtAnotherUrl() throws Exception {
    String outdatedUrl = startServer(request -> request.response().setStatusCode(404).end());
    try (BatonWorker worker = startWorker(startWorkerEndpoint())) {
      Session configured = sessions.take();
      configured.sendWelcome("a1", Map.of("b1", startWorkerEndpoint()), 60_000);
      Session discovered = sessions.take();
      discovered.sendWelcome("b1", Map.of(), 60_000);
      discovered.assertNextMessageIsPong();

      configured.sendMessage(
          ServerMessage.newBuilder()
              .setWelcome(
                  Welcome.newBuilder()
                      .setNodeName("a1")
                      .putServerUrls("b1", outdatedUrl)
                      .setIdleTimeoutMillis(60_000)));

      configured.assertNextMessageIsPong();
      // A pong can overtake a drain request in the same frame.
      discovered.assertNextMessageIsPong();
      discovered.assertNextMessageIsPong();
      assertThat(worker.getSessionCount()).isEqualTo(2);
    }
  }

  @Test
  void reportsProgressWhileAMessageIsStillArriving() throws Exception {
    try (BatonWorker worker = startWorker(startWorkerEndpoint())) {
      Session session = sessions.take();
      session.sendWelcome("a1", Map.of(), 60_000);
      session.assertNextMessageIsPong();
      var heartbeat = new CompletableFuture<Buffer>();
      session.socket().pongHandler(heartbeat::complete);

      session.socket().writeFrame(WebSocketFrame.binaryFrame(Buffer.buffer("part"), false));

      assertThat(heartbeat).succeedsWithin(Duration.ofSeconds(20));
      assertThat(worker.getSessionCount()).isEqualTo(1);
    }
  }
}
