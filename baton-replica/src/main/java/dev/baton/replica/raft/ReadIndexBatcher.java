package dev.baton.replica.raft;

import dev.baton.raft.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Groups reads into ReadIndex rounds. A read only joins a round that has not started yet. */
final class ReadIndexBatcher {
  // Overlapping rounds bound the wait for the next round, and the interval bounds their CPU cost.
  private static final long ROUND_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final long SLOW_ROUND_NANOS = Duration.ofMillis(20).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1400).toNanos();
  private static final long UNKNOWN = Long.MAX_VALUE;

  private static final class Round {
    final long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    final List<CompletableFuture<Void>> reads = new ArrayList<>();
    long startNanos;
    long readId = UNKNOWN;
    long readIndex = UNKNOWN;
  }

  private final ReplicaContext context;
  private final LongSupplier appliedIndex;
  private final Runnable roundStarter;
  private final Deque<Round> startedRounds = new ArrayDeque<>();
  private @Nullable Round nextRound;
  private long lastRoundNanos;
  private boolean isClosed;

  /** {@code roundStarter} makes the Raft thread call {@link #startRoundIfDue}. */
  ReadIndexBatcher(ReplicaContext context, LongSupplier appliedIndex, Runnable roundStarter) {
    this.context = context;
    this.appliedIndex = appliedIndex;
    this.roundStarter = roundStarter;
  }

  synchronized CompletableFuture<Void> awaitReadIndex() {
    if (isClosed) {
      return CompletableFuture.failedFuture(createFailure("the replica has stopped"));
    }
    Round round = nextRound;
    if (round == null) {
      round = new Round();
      nextRound = round;
      startRoundIfFast();
    }
    var read = new CompletableFuture<Void>();
    round.reads.add(read);
    return read;
  }

  synchronized void startRoundIfDue(LongSupplier readIdSupplier) {
    Round round = nextRound;
    Round lastRound = startedRounds.peekLast();
    if (round != null
        && (lastRound == null
            || System.nanoTime() - lastRound.startNanos >= ROUND_INTERVAL_NANOS)) {
      nextRound = null;
      startedRounds.add(round);
      round.startNanos = System.nanoTime();
      round.readId = readIdSupplier.getAsLong();
    }
  }

  synchronized void confirmRounds(Event.ReadsConfirmed confirmation) {
    for (Round round : startedRounds) {
      if (round.readId <= confirmation.lastReadId() && round.readIndex == UNKNOWN) {
        round.readIndex = confirmation.readIndex();
        lastRoundNanos = System.nanoTime() - round.startNanos;
      }
    }
    context.shardExecutor().execute(this::completeAppliedRounds);
  }

  /** Must run on the shard's executor. */
  void completeAppliedRounds() {
    for (Round round; (round = takeAppliedRound()) != null; ) {
      round.reads.forEach(read -> read.complete(null));
    }
  }

  synchronized void failExpiredRounds() {
    while (!startedRounds.isEmpty()
        && System.nanoTime() - startedRounds.getFirst().deadlineNanos >= 0) {
      failRound(startedRounds.removeFirst(), "there is no quorum, or the replica lags");
    }
  }

  synchronized void close() {
    isClosed = true;
    if (nextRound != null) {
      startedRounds.add(nextRound);
      nextRound = null;
    }
    startedRounds.forEach(round -> failRound(round, "the replica has stopped"));
    startedRounds.clear();
  }

  private synchronized @Nullable Round takeAppliedRound() {
    Round round = startedRounds.peekFirst();
    if (round == null || round.readIndex > appliedIndex.getAsLong()) {
      return null;
    }
    startedRounds.removeFirst();
    startRoundIfFast();
    return round;
  }

  /** Slow rounds start only at a tick, so that those of all shards share packets and wake-ups. */
  private void startRoundIfFast() {
    if (nextRound != null && startedRounds.isEmpty() && lastRoundNanos < SLOW_ROUND_NANOS) {
      roundStarter.run();
    }
  }

  private void failRound(Round round, String reason) {
    context
        .shardExecutor()
        .execute(
            () -> {
              IOException failure = createFailure(reason);
              round.reads.forEach(read -> read.completeExceptionally(failure));
            });
  }

  private IOException createFailure(String reason) {
    return new IOException(
        "ReadIndex failed for shard=%d: %s".formatted(context.getShard(), reason));
  }
}
