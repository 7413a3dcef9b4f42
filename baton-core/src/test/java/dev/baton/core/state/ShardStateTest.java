package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShardStateTest {
  private static final int SHARD_COUNT = 24;
  private static final int ENTRY_INTERVAL_MILLIS = 100;

  @Test
  void savesEachShardAtAnotherTimeWithinThirtySeconds() {
    List<Long> saveTimesMillis =
        IntStream.range(0, SHARD_COUNT).mapToObj(ShardStateTest::findFirstSaveMillis).toList();

    assertThat(saveTimesMillis).doesNotHaveDuplicates().allMatch(millis -> millis <= 30_000);
  }

  private static long findFirstSaveMillis(int shard) {
    var store = new InMemoryStateStore();
    var state = new ShardState(store, shard, SHARD_COUNT);
    for (long index = 1; index <= 1_000 && store.getAppliedIndex() == 0; index++) {
      state.editRecord().setTimeMillis(index * ENTRY_INTERVAL_MILLIS);
      state.finishEntry(index);
    }
    return state.getTimeMillis();
  }
}
