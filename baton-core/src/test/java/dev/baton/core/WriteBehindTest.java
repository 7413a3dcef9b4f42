package dev.baton.core;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.InMemoryStateStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class WriteBehindTest extends ShardFixture {
  @Test
  void readsAndDeduplicatesATaskThatTheStoreDoesNotHoldYet() {
    startTask("earlier");
    shard.saveState();
    long savedIndex = store.getAppliedIndex();

    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);

    assertThat(getSnapshot(TASK_ID).getEventsCount()).isEqualTo(2);
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(store.getAppliedIndex()).isEqualTo(savedIndex);
  }

  @Test
  void keepsItsChangesAfterAFailedSave() {
    startTask("earlier");
    startTask(TASK_ID);
    var target = new FailingStore(new InMemoryStateStore(), new AtomicBoolean());
    shard.loadState(target);
    for (int index = 0; index < committedEntries.size(); index++) {
      shard.applyEntry(index + 1, term, committedEntries.get(index));
    }

    target.failsNextWrite().set(true);
    assertThatThrownBy(shard::saveState).hasMessage("The disk is full");
    shard.saveState();

    shard.loadState(target);
    assertThat(getSnapshot(TASK_ID).getEventsCount()).isEqualTo(1);
  }

  private record FailingStore(StateStore store, AtomicBoolean failsNextWrite)
      implements StateStore {
    @Override
    public byte[] get(Keyspace keyspace, byte[] key) {
      return store.get(keyspace, key);
    }

    @Override
    public void scan(
        Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      store.scan(keyspace, fromKey, toKey, visitor);
    }

    @Override
    public void appendEvents(List<EventRun> runs) {
      store.appendEvents(runs);
    }

    @Override
    public void write(long appliedIndex, List<Mutation> mutations) {
      checkState(!failsNextWrite.getAndSet(false), "The disk is full");
      store.write(appliedIndex, mutations);
    }
  }

  @Test
  void savesEveryAppliedEntryOnRequest() {
    startTask(TASK_ID);

    shard.saveState();

    assertThat(store.getAppliedIndex()).isEqualTo(committedEntries.size());
    assertThat(HistoryCatalog.listLiveInstances(store)).containsExactly(1);
  }

  @Test
  void countsTheHistoryBytesOfLiveTasksAcrossAReload() {
    startTask("earlier");
    long oneTaskBytes = shard.getLiveHistoryBytes();
    assertThat(oneTaskBytes).isPositive();

    startTask(TASK_ID);
    assertThat(shard.getLiveHistoryBytes()).isGreaterThan(oneTaskBytes);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);
    assertThat(shard.getLiveHistoryBytes()).isEqualTo(oneTaskBytes);

    shard.saveState();
    shard.loadState(store);
    assertThat(shard.getLiveHistoryBytes()).isEqualTo(oneTaskBytes);
  }
}
