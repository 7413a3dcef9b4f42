package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadAssignerTest {
  private static final int SHARD_COUNT = 24;
  private static final List<String> LEADER_NAMES = List.of("a1", "b1", "c1");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 8})
  void spreadsTheShardsOfEachLeaderAndBalancesTheThreads(int threadCount) {
    var assigner = new ThreadAssigner(threadCount);
    SetMultimap<String, Integer> threadsByLeader = HashMultimap.create();
    Multiset<Integer> shardCounts = HashMultiset.create();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int threadIndex = assigner.assignShard(shard, listVoterNames(shard));
      threadsByLeader.put(listVoterNames(shard).getFirst(), threadIndex);
      shardCounts.add(threadIndex);
    }

    assertThat(LEADER_NAMES)
        .allSatisfy(name -> assertThat(threadsByLeader.get(name)).hasSize(threadCount));
    assertThat(shardCounts.entrySet())
        .extracting(Multiset.Entry::getCount)
        .allSatisfy(count -> assertThat(count).isCloseTo(SHARD_COUNT / threadCount, within(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void spreadsTheShardsThatOneSuccessorTakesOver(int threadCount) {
    var assigner = new ThreadAssigner(threadCount);
    SetMultimap<List<String>, Integer> threadsByVoters = HashMultimap.create();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      threadsByVoters.put(
          listVoterNames(shard), assigner.assignShard(shard, listVoterNames(shard)));
    }

    assertThat(threadsByVoters.asMap().values())
        .allSatisfy(threads -> assertThat(threads).hasSize(Math.min(threadCount, 4)));
  }

  /** The shards of one leader alternate their successors. */
  private static List<String> listVoterNames(int shard) {
    var names = new ArrayList<>(LEADER_NAMES);
    Collections.rotate(names, -shard);
    Collections.rotate(names.subList(1, names.size()), shard / names.size());
    return names;
  }
}
