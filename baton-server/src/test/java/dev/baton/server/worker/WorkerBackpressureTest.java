package dev.baton.server.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.Journal;
import dev.baton.replica.JournalOptions;
import dev.baton.replica.VoterAssignment;
import dev.baton.server.BatchingTransport;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.TestShards;
import dev.baton.transport.NettyPeerTransport;
import dev.baton.transport.TransportConfig;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker session on the server's own transport. See journal/epoll-stall.md. */
class WorkerBackpressureTest {
  private static final int TIMEOUT_SECONDS = 60;
  private static final int FRAME_BYTES = 128 << 10;
  private static final int TOTAL_BYTES = 320 << 20;
  private static final Duration SHARD_LAG = Duration.ofMillis(100);

  private final Vertx serverVertx =
      Vertx.builder()
          .with(new VertxOptions().setEventLoopPoolSize(1))
          .withTransport(new BatchingTransport(_ -> {}))
          .build();
  private final Vertx workerVertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  private final WebSocketClient client = workerVertx.createWebSocketClient();
  private final ScheduledExecutorService loadGenerator = Executors.newScheduledThreadPool(2);
  private final LocalShards shards = new LocalShards();
  private final NettyPeerTransport unconnectedTransport =
      new NettyPeerTransport(
          new TransportConfig(
              "test", 1, "a1", new InetSocketAddress(0), null, /* membershipHolder= */ null));
  private final WorkerEndpoint endpoint = new WorkerEndpoint("a1", shards);
  private Journal journal;

  @BeforeEach
  void startReplica(@TempDir Path directory) throws IOException {
    journal =
        Journal.open(
            new JournalOptions(
                "test",
                "a1",
                1,
                directory.resolve("data"),
                directory.resolve("markers"),
                false,
                JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES),
            unconnectedTransport);
    shards.startReplica(
        0,
        new VoterAssignment(List.of("a1", "b1", "c1"), LineagePosition.EMPTY),
        new LocalShards.ReplicaDependencies("a1", journal, TestShards::createShard, (_, _) -> {}));
  }

  @AfterEach
  void closeServer() throws IOException {
    loadGenerator.close();
    workerVertx.close().await();
    serverVertx.close().await();
    endpoint.close();
    journal.close();
    shards.close();
    unconnectedTransport.close();
  }

  @Test
  void readsEveryFrameWhileShardThreadsLagAndTheEventLoopKeepsReceivingTasks() throws Exception {
    Router router = Router.router(serverVertx);
    router.get().handler(endpoint);
    int port =
        serverVertx
            .createHttpServer()
            .requestHandler(router)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    WebSocket socket = client.connect(port, "127.0.0.1", "/").await();
    var closeReason = new CompletableFuture<String>();
    socket.closeHandler(_ -> closeReason.complete(socket.closeReason()));
    socket.binaryMessageHandler(_ -> {});
    startLoad();

    Hello.Builder hello =
        Hello.newBuilder()
            .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
            .setWorkerName("worker-1")
            .setRegion("a");
    sendMessage(socket, WorkerMessage.newBuilder().setHello(hello));
    var padding =
        UnknownFieldSet.newBuilder()
            .mergeLengthDelimitedField(1_000, ByteString.copyFrom(new byte[FRAME_BYTES]))
            .build();
    for (int sentBytes = 0; sentBytes < TOTAL_BYTES; sentBytes += FRAME_BYTES) {
      sendMessage(socket, WorkerMessage.newBuilder().setPong(0).setUnknownFields(padding));
    }
    sendMessage(socket, WorkerMessage.newBuilder().setDrain(true));

    assertThat(closeReason.get(TIMEOUT_SECONDS, SECONDS)).isEqualTo("drained");
  }

  /** A busy server's shard threads lag, and send the session a message in every iteration. */
  private void startLoad() {
    var _ =
        loadGenerator.scheduleWithFixedDelay(
            () -> shards.inspectShards(_ -> blockShardThread()).join(), 0, 1, MICROSECONDS);
    var _ =
        loadGenerator.scheduleWithFixedDelay(
            () -> endpoint.setServerUrls(Map.of("a1", "http://a1:" + System.nanoTime())),
            0,
            1_000,
            MICROSECONDS);
  }

  private static boolean blockShardThread() {
    Uninterruptibles.sleepUninterruptibly(SHARD_LAG);
    return true;
  }

  private static void sendMessage(WebSocket socket, WorkerMessage.Builder message)
      throws Exception {
    byte[] frame = WorkerFrame.newBuilder().addMessages(message).build().toByteArray();
    socket.writeBinaryMessage(Buffer.buffer(frame)).await(TIMEOUT_SECONDS, SECONDS);
  }
}
