package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.state.HistoryCatalog;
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
  void savesEveryAppliedEntryOnRequest() {
    startTask(TASK_ID);

    shard.saveState();

    assertThat(store.getAppliedIndex()).isEqualTo(committedEntries.size());
    assertThat(HistoryCatalog.listLiveInstances(store)).containsExactly(1);
  }
}
