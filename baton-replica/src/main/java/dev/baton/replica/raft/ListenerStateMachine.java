package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Election;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.protocol.LogEntry;
import dev.baton.replica.ReplicaListener;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.EntryCompression;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the events of the library's apply thread to the listener, on the shard's executor. Until
 * {@link #loadState} has returned the replica is a witness, whose entries remain in the log.
 */
final class ListenerStateMachine extends StateMachineAdapter {
  private static final int MAX_QUEUED_BYTES = 2 << 20;
  // Bounds the number of small entries, which delay the other shards of the same executor.
  private static final int MIN_ENTRY_WEIGHT_BYTES = 8 << 10;
  // A backlog keeps the queue full, so each task of another shard waits for all of it.
  private static final int MIN_BACKLOG_ENTRY_WEIGHT_BYTES = 128 << 10;

  private final ReplicaContext context;
  private final ReplicaListener listener;
  private final ApplyProgress applyProgress;
  private final LongFunction<Election> electionDescriber;
  private final LongConsumer leadershipTerminator;
  private final Consumer<Throwable> failureHandler;
  private final Semaphore queuedBytePermits = new Semaphore(MAX_QUEUED_BYTES);
  private final AtomicLong witnessLeaderTerm = new AtomicLong();
  private long loadedIndex = Long.MAX_VALUE;
  private LogPosition lastDataPosition;
  private volatile @Nullable RocksStateStore loadedStore;
  private volatile boolean stopped;
  private volatile boolean leading;
  private long lastLeaderTerm;
  // Confined to the shard's executor.
  private boolean listenerLoaded;

  ListenerStateMachine(
      ReplicaContext context,
      ApplyProgress applyProgress,
      LongFunction<Election> electionDescriber,
      LongConsumer leadershipTerminator,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.listener = context.listener();
    this.applyProgress = applyProgress;
    this.electionDescriber = electionDescriber;
    this.leadershipTerminator = leadershipTerminator;
    this.failureHandler = failureHandler;
    SnapshotDescriptor snapshot = context.log().getSnapshot();
    lastDataPosition =
        new LogPosition(
            snapshot.getTerm(), Math.min(snapshot.getIndex(), snapshot.getStoreAppliedIndex()));
  }

  /**
   * Blocks until the listener has loaded {@code store}, and the committed entries that it lacks.
   */
  void loadState(RocksStateStore store) throws IOException {
    long index = store.getAppliedIndex();
    deliverEvent(
        () -> {
          listener.onStateLoaded(new GuardedStore(store, this::checkRunning));
          listenerLoaded = true;
        });
    while (!tryResumeDelivery(index)) {
      index = replayEntries(index + 1);
    }
    saveState().join();
    // Invariant: the store's files hold the entries of the snapshots that the witness has saved.
    store.flush();
    loadedStore = store;
  }

  boolean hasState() {
    return loadedStore != null;
  }

  /** Completes once the listener has written the delivered entries to the store. */
  CompletableFuture<Void> saveState() {
    deliverEvent(this::saveListenerState);
    return awaitDelivery();
  }

  /** Uses the time until an entry commits to read from the disk what its apply needs. */
  void prefetchEntry(ByteString payload) {
    RocksStateStore store = loadedStore;
    if (store != null) {
      store.prefetchEntry(() -> EntryCompression.decodeEntry(payload));
    }
  }

  /** Makes the delivered entries durable, and returns the applied index that a store needs. */
  long flushState() {
    RocksStateStore store = loadedStore;
    if (store == null) {
      return getLastDataPosition().index();
    }
    long appliedIndex = store.getAppliedIndex();
    store.flush();
    return appliedIndex;
  }

  /** Returns whether this node leads in a term that it began as a witness. */
  boolean isWitnessLeader() {
    return witnessLeaderTerm.get() != 0;
  }

  /** Returns that term, or 0. The caller must end it. */
  long takeWitnessLeaderTerm() {
    return witnessLeaderTerm.getAndSet(0);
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
      if (recordCommit(index, iterator.getTerm()) && !stopped) {
        ByteString data = UnsafeByteOperations.unsafeWrap(iterator.getData());
        deliverEntry(
            index,
            iterator.getTerm(),
            EntryCompression.getUncompressedBytes(data),
            iterator.done() instanceof Proposal proposal
                ? proposal::entry
                : () -> EntryCompression.decodeEntry(data));
      }
      applyProgress.setAppliedIndex(index);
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
    if (!hasState()) {
      witnessLeaderTerm.set(term);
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
    witnessLeaderTerm.set(0);
    deliverEvent(this::endLeadership);
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    var _ =
        saveState()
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

  /** Returns whether the apply thread delivers the entry at {@code index}. */
  private synchronized boolean recordCommit(long index, long term) {
    lastDataPosition = new LogPosition(term, index);
    // The store can be ahead of the snapshot, at which the library resumes.
    return index > loadedIndex;
  }

  private synchronized boolean tryResumeDelivery(long deliveredIndex) {
    if (deliveredIndex < lastDataPosition.index()) {
      return false;
    }
    loadedIndex = deliveredIndex;
    return true;
  }

  private synchronized LogPosition getLastDataPosition() {
    return lastDataPosition;
  }

  /** Delivers the committed entries from {@code firstIndex} on, and returns the last index. */
  private long replayEntries(long firstIndex) throws IOException {
    ShardLog log = context.log();
    LogPosition lastPosition = getLastDataPosition();
    // The library can commit an entry from memory before it has replaced the one on disk.
    log.awaitEntry(lastPosition.index(), SnapshotStorageAdapter.SYNC_TIMEOUT);
    checkState(log.coversPosition(lastPosition), "The entry at %s is not synced", lastPosition);
    for (long index = firstIndex; index <= lastPosition.index(); index++) {
      checkRunning();
      EntryLocation location = requireNonNull(log.findEntry(index));
      if (location.type() == RecordType.DATA) {
        ByteString payload = UnsafeByteOperations.unsafeWrap(log.readPayload(index, location));
        deliverEntry(
            index,
            location.term(),
            location.uncompressedBytes(),
            () -> EntryCompression.decodeEntry(payload));
      }
    }
    return lastPosition.index();
  }

  // Parses on the shard's executor, so that apply finds the objects in its processor's cache.
  private void deliverEntry(long index, long term, int sizeBytes, Supplier<LogEntry> entry) {
    int minWeightBytes =
        applyProgress.hasBacklog() ? MIN_BACKLOG_ENTRY_WEIGHT_BYTES : MIN_ENTRY_WEIGHT_BYTES;
    int weightBytes = Math.clamp(sizeBytes, minWeightBytes, MAX_QUEUED_BYTES);
    queuedBytePermits.acquireUninterruptibly(weightBytes);
    context
        .shardExecutor()
        .execute(
            () -> {
              queuedBytePermits.release(weightBytes);
              runEvent(() -> listener.onEntryCommitted(index, term, entry.get()));
            });
  }

  private void saveListenerState() {
    if (listenerLoaded) {
      listener.onSnapshotRequested();
    }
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
