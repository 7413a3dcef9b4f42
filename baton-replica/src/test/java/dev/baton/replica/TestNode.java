package dev.baton.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.baton.core.apply.EntryView;
import dev.baton.core.port.Election;
import dev.baton.core.port.LossTerms;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StartTask;
import dev.baton.replica.catchup.StateProgress;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** One run of a server with one shard, whose state is the list of the committed values. */
final class TestNode implements ReplicaListener, AutoCloseable {

  /** Runs before the replica starts. */
  @FunctionalInterface
  interface JournalSetup {
    void prepareJournal(Journal journal) throws IOException;
  }

  final String name;
  final Replica replica;
  final AtomicInteger loadCount = new AtomicInteger();
  final AtomicInteger entryCount = new AtomicInteger();
  final List<Integer> snapshotEntryCounts = new CopyOnWriteArrayList<>();
  final List<Long> leaderTerms = new CopyOnWriteArrayList<>();
  final AtomicBoolean failNextEntry = new AtomicBoolean();
  final AtomicInteger blockedReadCount = new AtomicInteger();
  FaultySegmentStore disk;
  volatile boolean plansReads = true;

  /** Is loaded at the first entry that has a format version. */
  volatile RealShardState realState;

  volatile LossTerms lossTerms = LossTerms.NONE;

  final Journal journal;
  final ThreadPoolExecutor shardExecutor = (ThreadPoolExecutor) Executors.newFixedThreadPool(1);
  private final Map<Long, CompletableFuture<LogEntry>> proposals = new HashMap<>();
  private volatile StateStore store;
  private volatile long leaderTerm;
  private volatile long lastAppliedIndex;

  TestNode(
      JournalOptions options,
      PeerTransport transport,
      VoterAssignment assignment,
      JournalSetup journalSetup)
      throws IOException {
    name = options.nodeName();
    journal =
        Journal.open(
            options, transport, segmentStore -> disk = new FaultySegmentStore(segmentStore));
    journalSetup.prepareJournal(journal);
    replica = journal.startReplica(0, assignment, shardExecutor, this);
  }

  static LogEntry createEntry(long value) {
    return createEntry(value, TaskSequence.PAYLOAD_BYTES);
  }

  static LogEntry createEntry(long value, int sizeBytes) {
    // Incompressible, because tests count the bytes that are stored and transferred.
    byte[] digest = new byte[sizeBytes];
    new Random(value).nextBytes(digest);
    var padding = StartTask.newBuilder().setDigest(ByteString.copyFrom(digest));
    return LogEntry.newBuilder()
        .setSequence(value)
        .setTimeMillis(value)
        .addCommands(Command.newBuilder().setStartTask(padding))
        .build();
  }

  static LogEntry createExpiryEntry() {
    return LogEntry.newBuilder()
        .addCommands(Command.newBuilder().setExpireTasks(ExpireTasks.getDefaultInstance()))
        .build();
  }

  static LogEntry createConflictEntry() {
    return LogEntry.newBuilder()
        .addCommands(Command.newBuilder().setResolveEffect(ResolveEffect.getDefaultInstance()))
        .build();
  }

  boolean isLeader() {
    return leaderTerm != 0;
  }

  /** Completes with the entry as it was delivered, and fails if the leadership ends first. */
  CompletableFuture<LogEntry> proposeEntry(LogEntry entry) {
    var commit = new CompletableFuture<LogEntry>();
    try {
      shardExecutor.execute(
          () -> {
            proposals.put(entry.getSequence(), commit);
            if (isLeader()) {
              replica.propose(leaderTerm, entry);
            } else {
              failProposals();
            }
          });
    } catch (RejectedExecutionException e) {
      // Another thread has stopped this node since the caller selected it.
      commit.completeExceptionally(e);
    }
    return commit;
  }

  /** Returns the values in commit order, after a ReadIndex round. */
  CompletableFuture<List<Long>> readValues() {
    return replica.awaitReadIndex().thenApply(_ -> getLocalValues());
  }

  List<Long> getLocalValues() {
    return TaskSequence.readValues(store);
  }

  boolean isCopyingRecentHistories() {
    return ((StateProgress) replica).findStateIndex().isEmpty();
  }

  StateStore getStore() {
    return store;
  }

  RocksStateStore getRocksStore() {
    return ((SupervisedReplica) replica).getStoreDirectory().getStore();
  }

  long getLastAppliedIndex() {
    return lastAppliedIndex;
  }

  long countStoredEvents() {
    return TaskSequence.countEvents(store);
  }

  @Override
  public void onStateLoaded(StateStore loadedStore) {
    store = loadedStore;
    realState = null;
    loadCount.incrementAndGet();
  }

  @Override
  public Set<MissingRecords> listMissingRecords(EntryView entry) {
    return plansReads && entry.getOtherFields().getFormatVersion() != 0
        ? loadRealState().listMissingRecords(entry)
        : Set.of();
  }

  void saveRealState() {
    CompletableFuture.runAsync(() -> loadRealState().saveChanges(), shardExecutor).join();
    // A scan waits for the background writes.
    TaskSequence.countEvents(store);
  }

  private RealShardState loadRealState() {
    if (realState == null) {
      StateStore loadedStore = store;
      realState =
          new RealShardState(
              Reflection.newProxy(
                  StateStore.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals("awaitRecords")) {
                      blockedReadCount.incrementAndGet();
                    }
                    try {
                      return method.invoke(loadedStore, arguments);
                    } catch (InvocationTargetException e) {
                      throw e.getCause();
                    }
                  }));
    }
    return realState;
  }

  // Not idempotent, so that a repeated delivery shows as a repeated value.
  @Override
  public void onEntryCommitted(long index, long term, EntryView view) {
    LogEntry entry = view.getOtherFields();
    checkState(!failNextEntry.getAndSet(false), "Injected listener failure");
    lastAppliedIndex = index;
    entryCount.incrementAndGet();
    if (entry.getFormatVersion() != 0) {
      loadRealState().applyEntry(index, term, view);
    } else {
      store.write(index, listMutations(term, entry));
    }
    CompletableFuture<LogEntry> commit = proposals.remove(entry.getSequence());
    if (commit != null) {
      commit.complete(entry);
    }
  }

  private List<Mutation> listMutations(long term, LogEntry entry) {
    Command command = entry.getCommands(0);
    if (command.hasStartTask()) {
      return TaskSequence.appendValue(
          store, term, entry.getSequence(), command.getStartTask().getSpecification().getInput());
    }
    return command.hasResolveEffect()
        ? TaskSequence.appendConflict()
        : TaskSequence.expireFinishedTasks(store);
  }

  @Override
  public void onLeadershipStarted(Election election) {
    lossTerms = election.lossTerms();
    leaderTerms.add(election.term());
    leaderTerm = election.term();
  }

  @Override
  public void onSnapshotRequested() {
    snapshotEntryCounts.add(entryCount.get());
    if (realState != null) {
      realState.saveChanges();
    }
  }

  @Override
  public void onLeadershipStopped() {
    leaderTerm = 0;
    failProposals();
  }

  @Override
  public void close() {
    journal.close();
    shardExecutor.close();
  }

  private void failProposals() {
    proposals
        .values()
        .forEach(commit -> commit.completeExceptionally(new IOException(name + " does not lead")));
    proposals.clear();
  }
}
