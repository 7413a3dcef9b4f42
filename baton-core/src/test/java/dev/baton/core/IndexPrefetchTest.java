package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.IndexPrefetch;
import dev.baton.core.state.StateKeys;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexPrefetchTest extends ShardFixture {

  @Test
  void readsEachTaskWithinLookaheadOnce() {
    for (String taskId : List.of("a", "b", "c", "d")) {
      startTask(taskId);
      changeState(taskId, 0, TASK_STATE_COMPLETED);
    }
    shard.saveState();
    var prefetchedStore = new ObservedStore(store);
    byte[] expiredKey = HistoryCatalog.getCursorAt(0);

    byte[] prefetchedKey =
        IndexPrefetch.prefetchExpiries(prefetchedStore, expiredKey, new byte[0], 2);
    IndexPrefetch.prefetchExpiries(prefetchedStore, expiredKey, prefetchedKey, 3);

    assertThat(prefetchedStore.readKeys)
        .isEqualTo(
            Stream.of("a", "b", "c")
                .map(StateKeys::encodeArchiveKey)
                .map(ByteString::copyFrom)
                .toList());
  }
}
