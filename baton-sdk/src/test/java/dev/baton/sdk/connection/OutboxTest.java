package dev.baton.sdk.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class OutboxTest {
  private final Outbox outbox = new Outbox();

  @Test
  void deliversMessagesOfAnySizeInOrderThroughReusedBuffers() throws Exception {
    var random = new Random(1);
    List<WorkerMessage> expected = new ArrayList<>();
    List<WorkerMessage> received = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      for (int count = random.nextInt(20); count > 0; count--) {
        expected.add(createMessage(random.nextInt(1 << random.nextInt(18))));
        outbox.addMessage(expected.getLast());
      }
      while (received.size() < expected.size()) {
        received.addAll(takeMessages());
      }
    }

    assertThat(received).isEqualTo(expected);
  }

  @Test
  void sendsTheLatestPongBeforeQueuedMessages() throws Exception {
    outbox.addMessage(createMessage(1));
    outbox.setPong(1, Duration.ZERO);
    outbox.setPong(2, Duration.ZERO);

    assertThat(takeMessages()).extracting(WorkerMessage::getPong).containsExactly(2L);
    assertThat(takeMessages()).containsExactly(createMessage(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsABatchWhenItEndsOrTheNextOneStarts(boolean isFinished) throws Exception {
    outbox.startBatch();
    outbox.addMessage(createMessage(1));
    var frame = new FutureTask<>(this::takeMessages);
    Thread writer = Thread.ofPlatform().start(frame);
    Awaitility.await()
        .until(() -> writer.getState() == Thread.State.TIMED_WAITING || frame.isDone());
    outbox.addMessage(createMessage(2));

    if (isFinished) {
      outbox.finishBatch();
    } else {
      outbox.startBatch();
    }

    assertThat(frame.get()).containsExactly(createMessage(1), createMessage(2));
  }

  private List<WorkerMessage> takeMessages() throws Exception {
    return WorkerFrame.parseFrom(outbox.takeFrame(Duration.ofHours(1))).getMessagesList();
  }

  private static WorkerMessage createMessage(int sizeBytes) {
    return WorkerMessage.newBuilder()
        .setLoad(ExecutionId.newBuilder().setTaskId("x".repeat(sizeBytes)))
        .build();
  }
}
