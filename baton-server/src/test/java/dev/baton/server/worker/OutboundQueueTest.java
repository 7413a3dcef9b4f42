package dev.baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.Welcome;
import dev.baton.server.memory.MemoryBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboundQueueTest {
  private static final ServerMessage PING = ServerMessage.newBuilder().setPing(1).build();
  private static final ServerMessage LARGE_MESSAGE =
      ServerMessage.newBuilder()
          .setWelcome(Welcome.newBuilder().setNodeName("n".repeat(1 << 20)))
          .build();

  private final MemoryBudget budget = new MemoryBudget(4 << 20);
  private final OutboundQueue queue = new OutboundQueue(budget);

  @Test
  void refusesLargeLoadsOfAllSessionsUntilAQueuedHistoryIsWritten() {
    var otherQueue = new OutboundQueue(budget);
    queue.addMessage(buildHistory(2 << 20));
    assertThat(otherQueue.tryReserveLoad(1 << 20)).isNull();
    otherQueue.tryReserveLoad(16 << 10).run();

    var _ = queue.removeFrame();
    assertThat(otherQueue.tryReserveLoad(1 << 20)).isNull();

    queue.releaseFrame();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void admitsOneLoadThatExceedsTheLimit() {
    assertThat(queue.tryReserveLoad(64 << 20)).isNotNull();
    assertThat(queue.tryReserveLoad(64 << 20)).isNull();
  }

  @Test
  void holdsNoHistoryAfterTheSessionHasEnded() {
    queue.addMessage(buildHistory(1 << 20));
    var _ = queue.removeFrame();

    queue.discardMessages();
    queue.addMessage(buildHistory(1 << 20));
    queue.releaseFrame();

    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void batchesMessagesInOrderUpToTargetSize() throws InvalidProtocolBufferException {
    List.of(PING, LARGE_MESSAGE, PING).forEach(queue::addMessage);

    assertThat(ServerFrame.parseFrom(queue.removeFrame()).getMessagesList())
        .containsExactly(PING, LARGE_MESSAGE);
    assertThat(ServerFrame.parseFrom(queue.removeFrame()).getMessagesList()).containsExactly(PING);
  }

  @Test
  void sendsOtherMessagesBeforeHistories() throws InvalidProtocolBufferException {
    ServerMessage history = buildHistory(0);
    List.of(history, PING).forEach(queue::addMessage);

    assertThat(ServerFrame.parseFrom(queue.removeFrame()).getMessagesList())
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

  private static ServerMessage buildHistory(int eventBytes) {
    return ServerMessage.newBuilder()
        .setHistory(TaskHistory.newBuilder().addEvents(ByteString.copyFrom(new byte[eventBytes])))
        .build();
  }
}
