package dev.baton.server.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.http.WebSocketBase;
import io.vertx.core.http.WebSocketFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FrameWriterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int FRAME_BYTES = 512 << 10;
  private static final String UPGRADE_REQUEST =
      """
      GET / HTTP/1.1\r
      Host: localhost\r
      Upgrade: websocket\r
      Connection: Upgrade\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      Sec-WebSocket-Version: 13\r
      \r
      """;

  private final List<WebSocketFrame> fragments = new ArrayList<>();
  private final FrameWriter writer =
      new FrameWriter(
          Reflection.newProxy(
              WebSocketBase.class,
              (_, _, arguments) -> {
                fragments.add((WebSocketFrame) arguments[0]);
                return Future.succeededFuture();
              }),
          () -> {});

  @Test
  void writesLargeFrameOneFragmentAtATime() throws InvalidProtocolBufferException {
    var started = TaskSpecification.newBuilder().setInput(ByteString.copyFrom(new byte[1 << 20]));
    ServerFrame frame =
        ServerFrame.newBuilder()
            .addMessages(
                ServerMessage.newBuilder()
                    .setNotification(TaskNotification.newBuilder().setStarted(started)))
            .build();

    writer.writeFirstFragment(Buffer.buffer(frame.toByteArray()));
    assertThat(fragments).hasSize(1);
    while (writer.hasRemainingFragments()) {
      writer.writeNextFragment();
    }

    assertThat(fragments)
        .extracting(WebSocketFrame::isContinuation)
        .containsExactly(false, true, true);
    assertThat(fragments).extracting(WebSocketFrame::isFinal).containsExactly(false, false, true);
    Buffer received = Buffer.buffer();
    fragments.forEach(fragment -> received.appendBuffer(fragment.binaryData()));
    assertThat(ServerFrame.parseFrom(received.getBytes())).isEqualTo(frame);
  }

  @Test
  void limitsPendingBytesUntilPeerReads() throws IOException {
    var writes = new CompletableFuture<List<Future<Void>>>();
    var drain = new CompletableFuture<Boolean>();
    Vertx vertx = Vertx.vertx();
    HttpServer server =
        vertx
            .createHttpServer()
            .webSocketHandler(
                socket ->
                    vertx.runOnContext(
                        _ -> writes.complete(writeUntilFull(socket, () -> drain.complete(true)))))
            .listen(0, "127.0.0.1")
            .await();
    try (var client = new Socket(InetAddress.getLoopbackAddress(), server.actualPort())) {
      client.getOutputStream().write(UPGRADE_REQUEST.getBytes(US_ASCII));

      assertThat(writes).succeedsWithin(TIMEOUT);
      assertThat(writes.join())
          .filteredOn(write -> !write.isComplete())
          .hasSizeLessThanOrEqualTo(FrameWriter.MAX_PENDING_BYTES / FRAME_BYTES);

      client.getInputStream().skipNBytes((long) writes.join().size() * FRAME_BYTES);
      assertThat(drain).succeedsWithin(TIMEOUT);
    } finally {
      vertx.close().await();
    }
  }

  private static List<Future<Void>> writeUntilFull(ServerWebSocket socket, Runnable drainHandler) {
    var writes = new ArrayList<Future<Void>>();
    WebSocketBase recordingSocket =
        Reflection.newProxy(
            WebSocketBase.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("writeFrame")) {
                return method.invoke(socket, arguments);
              }
              writes.add(socket.writeFrame((WebSocketFrame) arguments[0]));
              return writes.getLast();
            });
    var socketWriter = new FrameWriter(recordingSocket, drainHandler);
    while (!socketWriter.isFull()) {
      socketWriter.writeFirstFragment(Buffer.buffer(new byte[FRAME_BYTES]));
    }
    return writes;
  }
}
