package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.baton.core.Shard;
import dev.baton.core.port.Election;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.replica.Replica;
import dev.baton.replica.ReplicaListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShardHostTest {
  @AutoClose private final ShardThread thread = new ShardThread(Thread.ofPlatform().factory());
  private Executor shardExecutor;
  private ReplicaListener listener;
  private final List<Object> successorNames = new CopyOnWriteArrayList<>();

  @Test
  void endsTheTermWhenACallbackOfTheShardThrows() {
    var host = new ShardHost(0, this::createShard, thread, "a1", (_, _) -> {}, this::startReplica);
    thread.execute(
        () -> {
          listener.onStateLoaded(new InMemoryStateStore());
          listener.onLeadershipStarted(new Election(1, System.nanoTime(), false, _ -> false));
        });
    assertThat(host.inspectShard(Shard::isLeader).join()).isTrue();

    shardExecutor.execute(
        () -> {
          throw new IllegalStateException("A result handler has failed");
        });

    assertThat(host.inspectShard(Shard::isLeader).join()).isFalse();
    assertThat(successorNames).containsExactly("b1");
  }

  @Test
  void runsTheResultOfACallBeforeTheBacklogOfItsThread() {
    var host = new ShardHost(0, this::createShard, thread, "a1", (_, _) -> {}, this::startReplica);
    List<String> taskNames = new CopyOnWriteArrayList<>();
    CompletableFuture.runAsync(
            () -> {
              thread.execute(() -> taskNames.add("backlog"));
              shardExecutor.execute(() -> taskNames.add("result"));
            },
            thread)
        .join();

    host.inspectShard(Shard::isLeader).join();
    assertThat(taskNames).containsExactly("result", "backlog");
  }

  private Shard createShard(Executor executor) {
    shardExecutor = executor;
    return TestShards.createShard(0, executor, Runnable::run);
  }

  private Replica startReplica(ReplicaListener replicaListener) {
    listener = replicaListener;
    return Reflection.newProxy(
        Replica.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getVoterNames" -> List.of("a1", "b1", "c1");
              case "isFollowerCurrent" -> true;
              case "transferLeadership" -> successorNames.add(arguments[0]);
              default -> null;
            });
  }
}
