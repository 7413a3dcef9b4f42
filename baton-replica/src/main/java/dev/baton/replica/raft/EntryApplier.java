package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.Election;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.Snapshot;
import dev.baton.replica.ReplicaListener;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.store.RocksStateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one run's committed entries and events to the listener, on the shard's executor. Entries
 * that do not fit into that executor's queue stay in the log and are read from there later, so a
 * slow listener delays neither acknowledgements nor other shards. Methods are thread-safe.
 *
 * <p>A follower that catches up has one entry at a time in the executor's queue, so it gets the
 * time that the executor's other shards leave. See journal/region-return.md.
 */
final class EntryApplier {
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  // Bounds the number of small entries, which delay the other shards of the same executor.
  private static final int MIN_ENTRY_WEIGHT_BYTES = 8 << 10;

  private static final long NOT_LOADED = -1;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** The arguments of {@link dev.baton.raft.Replica#saveSnapshot}. */
  record SnapshotIndexes(long index, long storeIndex) {}

  private final ReplicaContext context;
  private final ReplicaListener listener;
  private final BacklogScheduler.Candidate candidate;
  private final Runnable applyListener;
  private final Consumer<Throwable> failureHandler;

  /**
   * The entries after {@code enqueuedIndex} that are in memory. They count in {@code queuedBytes}.
   */
  private final Queue<Entry> pendingEntries = new ArrayDeque<>();

  private long commitIndex;
  private long enqueuedIndex = NOT_LOADED;
  private long queuedBytes;
  private int enqueuedCount;
  private boolean isReading;
  private boolean isCatchingUp;
  private boolean isCandidate;
  private boolean isLeader;
  private boolean isUrgent;

  /** Whether an entry waits for a peer's archive. The gate then fetches for its successors too. */
  private boolean isFetching;

  private volatile long appliedIndex;
  private volatile boolean isWitness;
  private volatile @Nullable GuardedStore loadedStore;

  private volatile boolean isStopped;
  private volatile @Nullable ArchiveSource archiveSource;

  // Confined to the shard's executor.
  private boolean isListenerLeading;
  private @Nullable GuardedStore listenerStore;
  private @Nullable EntryGate gate;

  /** {@code applyListener} runs on the shard's executor after each entry. */
  EntryApplier(
      ReplicaContext context,
      boolean isWitness,
      Runnable applyListener,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.listener = context.listener();
    this.isWitness = isWitness;
    this.applyListener = applyListener;
    this.failureHandler = failureHandler;
    candidate = context.getBacklogCandidate(context.nodeName());
    commitIndex = context.log().getSnapshotIndex();
    appliedIndex = commitIndex;
  }

  /** Returns whether the store lacks entries that the snapshot covers. */
  boolean isWitness() {
    return isWitness;
  }

  /** Returns whether the listener has loaded a store that has the live tasks. */
  boolean hasState() {
    return loadedStore != null;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the index up to which the entries are committed and precede any later event. */
  synchronized long getDeliveredIndex() {
    return Math.min(enqueuedIndex, commitIndex);
  }

  /** Returns the index that a snapshot would have now, or 0 while the state is being loaded. */
  synchronized long getSnapshotIndex() {
    if (hasState()) {
      return Math.min(appliedIndex, commitIndex);
    }
    return isWitness && enqueuedIndex == NOT_LOADED ? commitIndex : 0;
  }

  /** Returns whether the listener has a state, and a committed entry is not applied. */
  synchronized boolean isBehind() {
    return hasState() && appliedIndex < commitIndex;
  }

  synchronized boolean isReadingBacklog() {
    return isCandidate;
  }

  /**
   * Blocks until the listener has loaded {@code store}. The log must hold the entries that it
   * lacks, and {@code source} supplies its archive unless that is complete.
   */
  void loadState(RocksStateStore store, @Nullable ArchiveSource source) {
    archiveSource = source;
    Snapshot applied =
        source == null
            ? StoreDescriptors.describeStore(store)
            : StoreDescriptors.decodeDescriptor(source.getArchive().getLastWrite());
    Snapshot snapshot = context.log().getSnapshot();
    // Only configurations lie between the snapshot's store index and its position.
    Snapshot start =
        applied.storeIndex() >= snapshot.storeIndex()
                && applied.storeIndex() <= snapshot.position().index()
            ? snapshot
            : applied;
    long startIndex = start.position().index();
    var guardedStore =
        new GuardedStore(store, source, start, this::checkRunning, context.blockingExecutor());
    runAndWait(
        () -> {
          listenerStore = guardedStore;
          gate =
              new EntryGate(listener, guardedStore, source, this::deliverEvent, this::finishEntry);
          listener.onStateLoaded(guardedStore);
          appliedIndex = startIndex;
        });
    long requiredIndex = startDelivery(startIndex);
    if (isWitness) {
      while (appliedIndex < requiredIndex) {
        checkRunning();
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      // Invariant: the store's files hold the entries of the snapshots that the witness has saved.
      saveState().join();
      store.flush();
    }
    loadedStore = guardedStore;
    isWitness = false;
  }

  synchronized void addEntries(Event.EntriesCommitted committed) {
    commitIndex = committed.lastIndex();
    addPendingEntries(committed.cachedEntries());
    continueDelivery();
  }

  /**
   * Repeats a refused request for admission. A leader needs none. With {@code exceedsLogLimit}, a
   * backlog no longer yields to other shards.
   */
  synchronized void runChecks(boolean isNowLeader, boolean exceedsLogLimit) {
    isUrgent = isNowLeader || exceedsLogLimit;
    isLeader = isNowLeader;
    continueDelivery();
  }

  /** Completes once the store holds the applied entries. */
  CompletableFuture<Void> saveState() {
    return submitCall(listener::onSnapshotRequested)
        .thenComposeAsync(_ -> getWriteCompletion(), context.shardExecutor());
  }

  /** Makes the applied entries durable. */
  CompletableFuture<SnapshotIndexes> prepareSnapshot() {
    long index = getSnapshotIndex();
    GuardedStore store = loadedStore;
    if (store == null) {
      return CompletableFuture.completedFuture(
          new SnapshotIndexes(index, context.log().findStoreIndex(index)));
    }
    return saveState()
        .thenApplyAsync(
            _ -> {
              long storeIndex = store.getWrittenIndex();
              store.getDelegate().flush();
              return new SnapshotIndexes(index, storeIndex);
            },
            context.blockingExecutor());
  }

  /** Starts to fetch what a proposed entry reads, so that this overlaps its commit. */
  void prefetchRecords(EntryPayload payload) {
    ArchiveSource source = archiveSource;
    if (source != null && !source.getArchive().isComplete()) {
      deliverEvent(() -> requireNonNull(gate).prefetchRecords(payload));
    }
  }

  void startLeadership(Election election) {
    deliverEvent(
        () ->
            requireNonNull(gate)
                .runAfterEntries(
                    () -> {
                      isListenerLeading = true;
                      listener.onLeadershipStarted(election);
                    }));
  }

  void stopLeadership() {
    deliverEvent(this::notifyLeadershipStopped);
  }

  /** Drops all further entries and events. */
  void stopDelivery() {
    isStopped = true;
  }

  /** Ends the leadership, and blocks until the listener is idle and its writes have ended. */
  void close() {
    stopDelivery();
    context.applyScheduler().removeCandidate(candidate);
    CompletableFuture.runAsync(
            () -> callListener(this::notifyLeadershipStopped), context.shardExecutor())
        .thenComposeAsync(
            _ -> getWriteCompletion().exceptionally(_ -> null), context.shardExecutor())
        .join();
  }

  private CompletableFuture<Void> getWriteCompletion() {
    return listenerStore == null
        ? CompletableFuture.completedFuture(null)
        : listenerStore.getWriteCompletion();
  }

  void checkRunning() {
    checkState(!isStopped, "The replica of shard=%s has stopped", context.getShard());
  }

  /** Returns the commit index, which no snapshot of a witness exceeds from now on. */
  private synchronized long startDelivery(long startIndex) {
    enqueuedIndex = startIndex;
    continueDelivery();
    return commitIndex;
  }

  private long getNextIndex() {
    return enqueuedIndex + pendingEntries.size() + 1;
  }

  private static int getWeightBytes(Entry entry) {
    return Math.max(entry.payload().getSizeBytes(), MIN_ENTRY_WEIGHT_BYTES);
  }

  private void addPendingEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      // The store can be ahead of the snapshot, at which the core resumes.
      if (entry.index() == getNextIndex() && queuedBytes < MAX_QUEUED_BYTES) {
        pendingEntries.add(entry);
        queuedBytes += getWeightBytes(entry);
      }
    }
  }

  private boolean isQueueFilled() {
    return queuedBytes > MAX_QUEUED_BYTES / 2;
  }

  private void continueDelivery() {
    deliverPendingEntries();
    readEntriesIfDue();
  }

  private void deliverPendingEntries() {
    while (!pendingEntries.isEmpty()
        && (isUrgent || isFetching || !isCatchingUp || enqueuedCount == 0)) {
      Entry entry = pendingEntries.remove();
      enqueuedIndex++;
      enqueuedCount++;
      deliverEvent(() -> submitEntry(entry));
    }
    isCatchingUp &= enqueuedIndex < commitIndex;
  }

  private void submitEntry(Entry entry) {
    requireNonNull(gate).submitEntry(entry);
    if (gate.hasWaitingEntries()) {
      startFetching();
    }
  }

  private synchronized void startFetching() {
    isFetching = true;
    deliverPendingEntries();
  }

  private void finishEntry(Entry entry) {
    appliedIndex = entry.index();
    releaseEntry(entry);
    applyListener.run();
  }

  private synchronized void releaseEntry(Entry entry) {
    enqueuedCount--;
    isFetching = false;
    queuedBytes -= getWeightBytes(entry);
    deliverPendingEntries();
    // The periodic check renews the admission of a backlog.
    if (!isQueueFilled()) {
      readEntriesIfDue();
    }
  }

  private void readEntriesIfDue() {
    if (enqueuedIndex == NOT_LOADED || isReading || isStopped) {
      return;
    }
    long firstIndex = getNextIndex();
    // An admitted shard stays so until it has caught up, and can be handed over.
    boolean isBacklog =
        firstIndex < commitIndex
            && !isLeader
            && (isCandidate || (!isQueueFilled() && context.isBacklog(firstIndex, commitIndex)));
    if (isCandidate && !isBacklog) {
      context.applyScheduler().removeCandidate(candidate);
    }
    isCandidate = isBacklog;
    if (firstIndex > commitIndex
        || (isBacklog && !context.applyScheduler().requestAdmission(candidate))
        || isQueueFilled()) {
      return;
    }
    long freeBytes = MAX_QUEUED_BYTES - queuedBytes;
    long lastIndex = Math.min(commitIndex, firstIndex - 1 + freeBytes / MIN_ENTRY_WEIGHT_BYTES);
    isReading = true;
    isCatchingUp = true;
    boolean isPaced = isBacklog && !isUrgent;
    context
        .blockingExecutor()
        .execute(() -> readEntries(firstIndex, lastIndex, freeBytes, isPaced));
  }

  private void readEntries(long firstIndex, long lastIndex, long maxBytes, boolean isPaced) {
    try {
      GuardedStore store = loadedStore;
      if (isPaced && store != null) {
        // Apply can be faster than the disk, and the log's syncs would wait behind its histories.
        store.getDelegate().syncHistoriesIfDue();
      }
      List<Entry> entries = context.log().readEntries(firstIndex, lastIndex, maxBytes);
      checkState(
          !entries.isEmpty(), "The log of shard=%s lacks index=%s", context.getShard(), firstIndex);
      finishRead(entries);
    } catch (IOException | RuntimeException e) {
      stopAfterFailure(e);
    }
  }

  private synchronized void finishRead(List<Entry> entries) {
    isReading = false;
    addPendingEntries(entries);
    continueDelivery();
  }

  private void notifyLeadershipStopped() {
    if (gate != null) {
      gate.cancelDeferredEvent();
    }
    if (isListenerLeading) {
      isListenerLeading = false;
      listener.onLeadershipStopped();
    }
  }

  private void runAndWait(Runnable call) {
    submitCall(call).join();
  }

  /** Completes after {@code call}, and fails if that or an earlier event has failed. */
  private CompletableFuture<Void> submitCall(Runnable call) {
    deliverEvent(call);
    return CompletableFuture.runAsync(this::checkRunning, context.shardExecutor());
  }

  private void deliverEvent(Runnable event) {
    if (!isStopped) {
      context
          .shardExecutor()
          .execute(
              () -> {
                if (!isStopped) {
                  callListener(event);
                }
              });
    }
  }

  private void callListener(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      stopAfterFailure(e);
    }
  }

  private void stopAfterFailure(Throwable failure) {
    failureHandler.accept(failure);
    stopDelivery();
  }
}
