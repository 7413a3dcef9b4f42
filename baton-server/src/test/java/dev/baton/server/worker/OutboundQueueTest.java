package dev.baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.Welcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboundQueueTest {
  private static final ServerMessage PING = ServerMessage.newBuilder().setPing(1).build();
  private static final ServerMessage LARGE_MESSAGE =
      ServerMessage.newBuilder()
          .setWelcome(Welcome.newBuilder().setNodeName("n".repeat(1 << 20)))
          .build();

  private final OutboundQueue queue = new OutboundQueue();

  @Test
  void batchesMessagesInOrderUpToTargetSize() throws InvalidProtocolBufferException {
    List.of(PING, LARGE_MESSAGE, PING).forEach(queue::addMessage);

    assertThat(ServerFrame.parseFrom(queue.removeFrame().getBytes()).getMessagesList())
        .containsExactly(PING, LARGE_MESSAGE);
    assertThat(ServerFrame.parseFrom(queue.removeFrame().getBytes()).getMessagesList())
        .containsExactly(PING);
  }

  @Test
  void sendsOtherMessagesBeforeHistories() throws InvalidProtocolBufferException {
    ServerMessage history =
        ServerMessage.newBuilder()
            .setHistory(TaskHistory.newBuilder().addEvents(ByteString.EMPTY))
            .build();
    List.of(history, PING).forEach(queue::addMessage);

    assertThat(ServerFrame.parseFrom(queue.removeFrame().getBytes()).getMessagesList())
        .containsExactly(PING, history);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void acceptsNoMessageAfterDroppingOne() {
    while (!queue.hasOverflowed()) {
      queue.addMessage(LARGE_MESSAGE);
    }
    while (!queue.isEmpty()) {
      var _ = queue.removeFrame();
    }

    queue.addMessage(PING);

    assertThat(queue.isEmpty()).isTrue();
  }
}
