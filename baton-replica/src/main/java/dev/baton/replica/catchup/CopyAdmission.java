package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.raft.ReplicaContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Delays one copy of a peer's log until the server's scheduler admits it, but only while the peers
 * commit without this replica.
 */
final class CopyAdmission implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ReplicaContext context;
  private final CatchUpClient client;
  private final List<CompletableFuture<PositionResponse>> queries = new ArrayList<>();
  private long nextQueryNanos = System.nanoTime();
  private long awaitedIndex;
  private boolean arePeersCommitting = true;

  CopyAdmission(ReplicaContext context, CatchUpClient client) {
    this.context = context;
    this.client = client;
  }

  /** Blocks until the copy may continue. Must be repeated for each range of entries. */
  void awaitAdmission() {
    while (!context.copyScheduler().requestAdmission(context.getBacklogCandidate())
        && isDeferrable()) {
      client.checkOpen();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    context.copyScheduler().removeCandidate(context.getBacklogCandidate());
  }

  private boolean isDeferrable() {
    List<String> peerNames = context.getPeerNames();
    if (System.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = System.nanoTime() + QUERY_INTERVAL_NANOS;
      if (!queries.isEmpty()) {
        evaluateQueries();
      }
      queries.clear();
      peerNames.forEach(name -> queries.add(context.queryPosition(name, /* nonce= */ 0)));
    }
    return arePeersCommitting && peerNames.stream().allMatch(context::isServerAlive);
  }

  /** Peers commit if one leads, and each has synced what any had at the previous query. */
  private void evaluateQueries() {
    List<PositionResponse> answers =
        queries.stream()
            .filter(query -> query.state() == Future.State.SUCCESS)
            .map(CompletableFuture::resultNow)
            .toList();
    arePeersCommitting =
        answers.size() == queries.size()
            && answers.stream().anyMatch(PositionResponse::getLeading)
            && answers.stream()
                .allMatch(answer -> answer.getJoined() && answer.getLastLogIndex() >= awaitedIndex);
    awaitedIndex = answers.stream().mapToLong(PositionResponse::getLastLogIndex).max().orElse(0);
  }
}
