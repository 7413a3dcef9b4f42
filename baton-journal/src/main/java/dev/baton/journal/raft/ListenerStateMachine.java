package dev.baton.journal.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Election;
import dev.baton.journal.ReplicaListener;
import dev.baton.journal.store.RocksStateStore;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Messages;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Passes the events of the library's apply thread to the listener, on the shard's executor. */
final class ListenerStateMachine extends StateMachineAdapter {
  private static final int MAX_QUEUED_BYTES = 2 << 20;
  // Bounds the number of small entries, which delay the other shards of the same executor.
  private static final int MIN_ENTRY_WEIGHT_BYTES = 8 << 10;

  private final ReplicaContext context;
  private final ReplicaListener listener;
  private final LongFunction<Election> electionDescriber;
  private final LongConsumer leadershipTerminator;
  private final Consumer<Throwable> failureHandler;
  private final Semaphore queuedBytePermits = new Semaphore(MAX_QUEUED_BYTES);
  private volatile long loadedIndex;
  private volatile boolean stopped;
  private volatile boolean leading;
  private long lastLeaderTerm;

  ListenerStateMachine(
      ReplicaContext context,
      LongFunction<Election> electionDescriber,
      LongConsumer leadershipTerminator,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.listener = context.listener();
    this.electionDescriber = electionDescriber;
    this.leadershipTerminator = leadershipTerminator;
    this.failureHandler = failureHandler;
  }

  /** Blocks until the listener has loaded {@code store}. */
  void loadState(RocksStateStore store) {
    loadedIndex = store.getAppliedIndex();
    deliverEvent(() -> listener.onStateLoaded(new GuardedStore(store, this::checkRunning)));
    awaitDelivery().join();
  }

  /** Completes on the shard's executor after all earlier events, and fails if one was dropped. */
  CompletableFuture<Void> awaitDelivery() {
    return CompletableFuture.runAsync(this::checkRunning, context.shardExecutor());
  }

  void checkRunning() {
    checkState(!stopped, "The replica of shard=%s has stopped", context.getShard());
  }

  boolean isLeading() {
    return leading;
  }

  /** Ends the leadership and drops all further events. Blocks until the listener is idle. */
  void stopDelivery() {
    stopped = true;
    CompletableFuture.runAsync(() -> callListener(this::endLeadership), context.shardExecutor())
        .join();
  }

  @Override
  public void onApply(Iterator iterator) {
    for (; iterator.hasNext(); iterator.next()) {
      long index = iterator.getIndex();
      // The store can be ahead of the snapshot, at which the library resumes.
      if (index > loadedIndex && !stopped) {
        long term = iterator.getTerm();
        ByteBuffer data = iterator.getData();
        int weightBytes = Math.clamp(data.remaining(), MIN_ENTRY_WEIGHT_BYTES, MAX_QUEUED_BYTES);
        // Parsed on the shard's executor, so that apply finds the objects in its processor's cache.
        Supplier<LogEntry> entry =
            iterator.done() instanceof Proposal proposal
                ? proposal::entry
                : () ->
                    Messages.parseWithoutCopy(
                        LogEntry.parser(), UnsafeByteOperations.unsafeWrap(data));
        queuedBytePermits.acquireUninterruptibly(weightBytes);
        context
            .shardExecutor()
            .execute(
                () -> {
                  queuedBytePermits.release(weightBytes);
                  runEvent(() -> listener.onEntryCommitted(index, term, entry.get()));
                });
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    // The library resumes a term after a failed transfer, but proposals were dropped meanwhile.
    if (term == lastLeaderTerm) {
      leadershipTerminator.accept(term);
      return;
    }
    lastLeaderTerm = term;
    // Invariant: an outgoing voter proposes nothing, because a rejoining peer may not ask it. The
    // library completes the change and steps down. See journal/rejoin.md.
    if (context.log().getVoterHistory().isOutgoingVoter(context.nodeName())) {
      return;
    }
    deliverEvent(
        () -> {
          leading = true;
          listener.onLeadershipStarted(electionDescriber.apply(term));
        });
  }

  @Override
  public void onLeaderStop(Status status) {
    deliverEvent(this::endLeadership);
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    deliverEvent(listener::onSnapshotRequested);
    var _ =
        awaitDelivery()
            .whenComplete(
                (_, failure) ->
                    done.run(
                        failure == null
                            ? Status.OK()
                            : new Status(RaftError.ECANCELED, "The replica has stopped")));
  }

  // Called only at start, when the store already holds the snapshot.
  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    return true;
  }

  @Override
  public void onError(RaftException failure) {
    failureHandler.accept(
        new IllegalStateException("Raft failed: " + failure.getStatus(), failure));
  }

  private void endLeadership() {
    if (leading) {
      leading = false;
      listener.onLeadershipStopped();
    }
  }

  private void deliverEvent(Runnable event) {
    context.shardExecutor().execute(() -> runEvent(event));
  }

  private void runEvent(Runnable event) {
    if (!stopped) {
      callListener(event);
    }
  }

  private void callListener(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      stopped = true;
      failureHandler.accept(e);
    }
  }
}
