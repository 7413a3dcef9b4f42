package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.baton.core.port.EventBatch;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.wire.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class BackgroundWriterTest {
  private static final byte[] KEY = {1};
  private static final byte[] OTHER_KEY = {2};
  private static final byte[] VALUE = {3};

  private final Queue<Runnable> operations = new ArrayDeque<>();
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final BackgroundWriter writer = new BackgroundWriter(store, store, operations::add);

  @Test
  void readsPendingIndexMutationsWithoutWaiting() {
    store.write(1, List.of(new Mutation(Keyspace.INDEX, OTHER_KEY, VALUE)));
    submitMutations(
        new Mutation(Keyspace.INDEX, KEY, VALUE), new Mutation(Keyspace.INDEX, OTHER_KEY, null));

    assertThat(store.get(Keyspace.INDEX, KEY)).isNull();
    assertThat(writer.get(Keyspace.INDEX, KEY)).isEqualTo(VALUE);
    assertThat(writer.get(Keyspace.INDEX, OTHER_KEY)).isNull();
    assertThat(writer.getCompletion()).isNotDone();

    operations.remove().run();
    assertThat(store.get(Keyspace.INDEX, KEY)).isEqualTo(VALUE);
    assertThat(writer.getCompletion()).isCompleted();
  }

  @Test
  void makesAScanWaitForThePendingEvents() throws Exception {
    var batch = new EventBatch(0);
    batch.startEvent().writeFields(Slice.wrapArray(VALUE));
    batch.finishEvent(batch.addRun(7, 0, /* isTaskLive= */ true));
    EventBatch nextBatch = writer.submitEvents(batch);
    List<byte[]> events = new ArrayList<>();
    var scan =
        new FutureTask<>(
            () ->
                writer.scan(
                    Keyspace.HISTORY,
                    StateKeys.encodeEventKey(7, 0),
                    StateKeys.encodeEventKey(8, 0),
                    (_, event) -> events.add(event)),
            null);
    Thread reader = Thread.ofPlatform().start(scan);
    await().until(() -> reader.getState() == Thread.State.WAITING);

    operations.remove().run();
    scan.get();
    assertThat(events).containsExactly(VALUE);
    assertThat(nextBatch).isNotSameAs(batch).returns(0, EventBatch::getSizeBytes);
  }

  @Test
  void writesNoMutationAfterAFailure() {
    var failure = new IllegalStateException("Injected failure");
    writer.submitMutations(
        List.of(),
        () -> {
          throw failure;
        });
    operations.remove().run();

    assertThatThrownBy(() -> submitMutations(new Mutation(Keyspace.INDEX, KEY, VALUE)))
        .hasCause(failure);
    assertThatThrownBy(() -> writer.scan(Keyspace.INDEX, KEY, OTHER_KEY, (_, _) -> true))
        .hasCause(failure);
    assertThat(writer.getCompletion()).isCompletedExceptionally();
    assertThat(operations).isEmpty();
  }

  private void submitMutations(Mutation... mutations) {
    writer.submitMutations(List.of(mutations), () -> store.write(2, List.of(mutations)));
  }
}
