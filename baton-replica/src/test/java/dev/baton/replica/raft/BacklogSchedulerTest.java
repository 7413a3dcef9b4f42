package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import dev.baton.replica.raft.BacklogScheduler.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogSchedulerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final BacklogScheduler scheduler = new BacklogScheduler(3, nowNanos::get);
  private final Executor executor = createExecutor();
  private final List<Candidate> candidates = new ArrayList<>();

  @BeforeEach
  void addCandidates() {
    for (int shard = 0; shard < 5; shard++) {
      candidates.add(new Candidate(shard, executor, false));
    }
  }

  @Test
  void admitsNextShardWhenOneFinishes() {
    assertThat(listAdmittedShards()).containsExactly(0, 1, 2);

    scheduler.removeCandidate(candidates.remove(1));

    assertThat(listAdmittedShards()).containsExactly(0, 2, 3);
  }

  @Test
  void admitsShardOfPreferredLeaderFirst() {
    candidates.add(new Candidate(5, executor, true));

    assertThat(listAdmittedShards()).contains(5);
    assertThat(listAdmittedShards()).containsExactly(0, 1, 5);
  }

  @Test
  void limitsEachExecutorSeparately() {
    candidates.set(1, new Candidate(1, createExecutor(), false));

    assertThat(listAdmittedShards()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void replacesShardWithoutRequestsAfterTimeout() {
    assertThat(listAdmittedShards()).containsExactly(0, 1, 2);
    candidates.removeFirst();

    nowNanos.addAndGet(SECONDS.toNanos(2));
    assertThat(listAdmittedShards()).containsExactly(1, 2);

    nowNanos.incrementAndGet();
    assertThat(listAdmittedShards()).containsExactly(1, 2, 3);
  }

  @Test
  void staysActiveUntilTimeoutAfterLastRequest() {
    assertThat(scheduler.isActive()).isFalse();

    assertThat(scheduler.requestAdmission(candidates.getFirst())).isTrue();
    scheduler.removeCandidate(candidates.getFirst());

    assertThat(scheduler.isActive()).isTrue();
    nowNanos.addAndGet(SECONDS.toNanos(2));
    assertThat(scheduler.isActive()).isFalse();
  }

  private List<Integer> listAdmittedShards() {
    return candidates.stream().filter(scheduler::requestAdmission).map(Candidate::shard).toList();
  }

  private static Executor createExecutor() {
    return MoreExecutors.newSequentialExecutor(Runnable::run);
  }
}
