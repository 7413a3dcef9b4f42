package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryLoadTest extends ShardFixture {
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
