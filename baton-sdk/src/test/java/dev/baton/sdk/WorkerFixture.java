package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.Welcome;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ServerWebSocket;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Accepts the WebSocket sessions of real workers. */
abstract class WorkerFixture extends ServerFixture {
  record Session(ServerWebSocket socket, BlockingQueue<WorkerMessage> messages) {
    void sendMessage(ServerMessage.Builder message) {
      socket.writeBinaryMessage(
          Buffer.buffer(ServerFrame.newBuilder().addMessages(message).build().toByteArray()));
    }

    void sendWelcome(String nodeName, Map<String, String> serverUrls, int idleTimeoutMillis)
        throws InterruptedException {
      assertThat(messages.take().getHello().getRegion()).isEqualTo("a");
      sendMessage(
          ServerMessage.newBuilder()
              .setWelcome(
                  Welcome.newBuilder()
                      .setNodeName(nodeName)
                      .putAllServerUrls(serverUrls)
                      .setIdleTimeoutMillis(idleTimeoutMillis)));
    }

    void assertNextMessageIsPong() {
      sendMessage(ServerMessage.newBuilder().setPing(1));
      await().forever().until(() -> !messages.isEmpty() || socket.isClosed());
      assertThat(messages.poll()).isNotNull().matches(WorkerMessage::hasPong);
    }

    void handleFrame(Buffer frame) {
      try {
        List<WorkerMessage> received = WorkerFrame.parseFrom(frame.getBytes()).getMessagesList();
        messages.addAll(received);
        if (received.stream().anyMatch(WorkerMessage::hasDrain)) {
          socket.close();
        }
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  final BlockingQueue<Session> sessions = new LinkedBlockingQueue<>();

  String startWorkerEndpoint() {
    return startServer(
        request ->
            request
                .toWebSocket()
                .onSuccess(
                    socket -> {
                      var session = new Session(socket, new LinkedBlockingQueue<>());
                      socket.binaryMessageHandler(session::handleFrame);
                      sessions.add(session);
                    }));
  }
}
