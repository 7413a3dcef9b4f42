package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadAssignerTest {
  private static final int SHARD_COUNT = 24;
  private static final ImmutableList<List<String>> VOTER_ORDERS =
      ImmutableList.of(
          List.of("a", "b", "c"),
          List.of("b", "a", "c"),
          List.of("c", "a", "b"),
          List.of("a", "c", "b"),
          List.of("b", "c", "a"),
          List.of("c", "b", "a"));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 8})
  void spreadsTheShardsOfEachTakeoverAndBalancesTheThreads(int threadCount) {
    var assigner = new ThreadAssigner(threadCount);
    SetMultimap<List<String>, Integer> threadsByOrder = HashMultimap.create();
    Multiset<Integer> shardCounts = HashMultiset.create();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      List<String> voterNames = VOTER_ORDERS.get(shard % VOTER_ORDERS.size());
      int threadIndex = assigner.assignShard(shard, voterNames);
      threadsByOrder.put(voterNames, threadIndex);
      shardCounts.add(threadIndex);
    }

    for (List<String> voterNames : VOTER_ORDERS) {
      assertThat(threadsByOrder.get(voterNames))
          .hasSize(Math.min(threadCount, SHARD_COUNT / VOTER_ORDERS.size()));
    }
    assertThat(shardCounts.entrySet())
        .extracting(Multiset.Entry::getCount)
        .containsOnly(SHARD_COUNT / threadCount);
  }
}
