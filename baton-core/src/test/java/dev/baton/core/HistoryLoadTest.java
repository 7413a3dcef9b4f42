package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.Command;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryLoadTest extends ShardFixture {
  @Test
  void readsALargeHistoryOnlyWithinTheMemoryLimitAndLetsSmallOnesPass() {
    StartTask.Builder start = buildStart("large");
    start.getSpecificationBuilder().setInput(ByteString.copyFrom(new byte[1 << 20]));
    executeCommand(Command.newBuilder().setStartTask(start));
    startTask("small");
    takeOver();
    worker.availableLoadBytes = 0;
    for (String taskId : List.of("large", "small")) {
      shard.handleWorkerMessage(
          worker, WorkerMessage.newBuilder().setLoad(worker.getExecution(taskId)).build());
    }

    worker.availableLoadBytes = 1 << 10;
    runFor(Duration.ofMillis(100));
    assertThat(observedStore.scannedHistoryBytes).isBetween(1L, 1L << 10);

    worker.availableLoadBytes = 2 << 20;
    runFor(Duration.ofMillis(100));
    assertThat(worker.histories)
        .extracting(history -> history.getExecution().getTaskId())
        .containsExactly("small", "large");
    assertThat(worker.availableLoadBytes).isEqualTo(2 << 20);
  }

  @Test
  void retriesFailedReadWithBackoffInsteadOfSendingEmptyHistory() {
    startTask(TASK_ID);
    takeOver();
    List<Mutation> events = new ArrayList<>();
    store.scan(
        Keyspace.HISTORY,
        new byte[0],
        new byte[] {(byte) 0xff},
        (key, value) -> events.add(new Mutation(Keyspace.HISTORY, key, value)));
    store.write(
        store.getAppliedIndex(),
        events.stream().map(event -> new Mutation(Keyspace.HISTORY, event.key(), null)).toList());

    shard.handleWorkerMessage(
        worker, WorkerMessage.newBuilder().setLoad(worker.getExecution(TASK_ID)).build());
    readCount = 0;
    runFor(Duration.ofMillis(100));
    assertThat(readCount).isBetween(1, 4);
    assertThat(worker.histories).isEmpty();
    assertThat(historyReadFailureCount).isEqualTo(1);

    store.write(store.getAppliedIndex(), events);
    runFor(Duration.ofMillis(100));
    assertThat(worker.histories).singleElement().matches(history -> history.getEventsCount() == 1);
  }
}
