package dev.baton.replica.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Groups reads into ReadIndex rounds. A read only joins a round that has not started yet. */
final class ReadIndexBatcher {
  // Overlapping rounds bound the wait for the next round, and the interval bounds their CPU cost.
  private static final long ROUND_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final long SLOW_ROUND_NANOS = Duration.ofMillis(20).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1400).toNanos();

  private record Round(long deadlineNanos, List<CompletableFuture<Void>> reads) {
    void failReads(Throwable failure) {
      reads.forEach(read -> read.completeExceptionally(failure));
    }
  }

  private final ReplicaContext context;
  private final Node node;
  private final ListenerStateMachine stateMachine;
  private final Deque<Round> startedRounds = new ArrayDeque<>();
  private @Nullable Round nextRound;
  private long lastStartNanos;
  private long lastRoundNanos;
  private boolean closed;

  ReadIndexBatcher(ReplicaContext context, Node node, ListenerStateMachine stateMachine) {
    this.context = context;
    this.node = node;
    this.stateMachine = stateMachine;
  }

  synchronized CompletableFuture<Void> awaitReadIndex() {
    if (closed) {
      return CompletableFuture.failedFuture(createFailure("the replica has stopped"));
    }
    if (nextRound == null) {
      nextRound = new Round(System.nanoTime() + TIMEOUT_NANOS, new ArrayList<>());
    }
    var read = new CompletableFuture<Void>();
    nextRound.reads().add(read);
    startRoundIfFast();
    return read;
  }

  synchronized void handleTick() {
    while (!startedRounds.isEmpty()
        && System.nanoTime() - startedRounds.getFirst().deadlineNanos() >= 0) {
      failRound(startedRounds.removeFirst(), "there is no quorum, or the replica lags");
    }
    startRoundIfDue();
  }

  synchronized void close() {
    closed = true;
    if (nextRound != null) {
      startedRounds.add(nextRound);
      nextRound = null;
    }
    startedRounds.forEach(round -> failRound(round, "the replica has stopped"));
    startedRounds.clear();
  }

  /** Slow rounds start only at a tick, so that those of all shards share packets and wake-ups. */
  private void startRoundIfFast() {
    if (lastRoundNanos < SLOW_ROUND_NANOS) {
      startRoundIfDue();
    }
  }

  private void startRoundIfDue() {
    Round round = nextRound;
    if (round == null
        || (!startedRounds.isEmpty()
            && System.nanoTime() - lastStartNanos < ROUND_INTERVAL_NANOS)) {
      return;
    }
    nextRound = null;
    long startNanos = System.nanoTime();
    lastStartNanos = startNanos;
    startedRounds.add(round);
    node.readIndex(
        new byte[0],
        new ReadIndexClosure(/* timeoutMs= */ -1) {
          @Override
          public void run(Status status, long index, byte[] requestContext) {
            finishRound(round, status, System.nanoTime() - startNanos);
          }
        });
  }

  private synchronized void finishRound(Round round, Status status, long durationNanos) {
    lastRoundNanos = durationNanos;
    if (!startedRounds.remove(round)) {
      return;
    }
    if (status.isOk()) {
      // The apply thread has already queued every entry up to the read index on this executor.
      context.shardExecutor().execute(() -> completeReads(round));
    } else {
      failRound(round, status.toString());
    }
    startRoundIfFast();
  }

  private void completeReads(Round round) {
    try {
      stateMachine.checkRunning();
      round.reads().forEach(read -> read.complete(null));
    } catch (IllegalStateException e) {
      round.failReads(e);
    }
  }

  private void failRound(Round round, String reason) {
    context.shardExecutor().execute(() -> round.failReads(createFailure(reason)));
  }

  private IOException createFailure(String reason) {
    return new IOException(
        "ReadIndex failed for shard=%d: %s".formatted(context.getShard(), reason));
  }
}
