package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The caller's side of one replica: it applies entries, serves reads and copies the state. */
public final class SimulatedReplica {
  /** {@code minIndex} was committed when the read began. {@code status} is null on a follower. */
  private record Read(
      long readId,
      long minIndex,
      long startMillis,
      @Nullable ReplicaStatus status,
      LongConsumer callback) {}

  private record Download(SavedState state, AppliedEntries entries) {}

  public final Replica replica;
  public final SimulatedServer server;

  ReplicaApplication application = ReplicaApplication.NONE;
  AppliedEntries appliedEntries;
  public boolean hasState;
  boolean hasDiverged;

  /** The term in which this replica leads, or 0. */
  long leaderTerm;

  /** The last term in which this process has asked for votes or sent an append. */
  long claimedTerm;

  private final SimulatedCluster cluster;

  private final ShardImage image;
  private final ShardChecker checker;
  private final PromiseChecker promiseChecker;
  private final int shard;
  private final Deque<Read> reads = new ArrayDeque<>();
  private long reportedIndex;
  private long installedIndex;
  private boolean isDownloading;
  private @Nullable Download finishedDownload;

  SimulatedReplica(
      SimulatedCluster cluster, SimulatedServer server, Replica replica, ShardImage image) {
    this.cluster = cluster;
    this.server = server;
    this.replica = replica;
    this.image = image;
    shard = replica.getShard();
    checker = cluster.checkers.get(shard);
    promiseChecker = cluster.promiseCheckers.get(shard);
    appliedEntries = image.storedEntries;
    hasState = image.hasState();
    // A store that the log does not cover becomes the snapshot.
    reportedIndex =
        appliedEntries.getIndex() == 0 || image.coversEntry(appliedEntries.getLastEntry())
            ? image.snapshot.position().index()
            : appliedEntries.getIndex();
    installedIndex = reportedIndex;
  }

  void startApplication() {
    application = cluster.applicationFactory.apply(this);
    if (hasState) {
      application.loadState(new SavedState(image.getStoreIndex(), image.store));
    }
  }

  /** Returns the index up to which the application has received the entries, or 0 on a witness. */
  public long getDeliveredIndex() {
    return hasState ? Math.min(appliedEntries.getIndex(), reportedIndex) : 0;
  }

  /** Runs {@code input} on the server's thread, unless this replica has stopped by then. */
  public void runInput(Runnable input) {
    server.runInput(
        () -> {
          if (equals(server.replicas[shard])) {
            input.run();
          }
        });
  }

  boolean hasPendingReads() {
    return !reads.isEmpty();
  }

  void requestRead() {
    requestRead(_ -> {});
  }

  /** Passes the read index to {@code callback} once it is confirmed. */
  public void requestRead(LongConsumer callback) {
    reads.add(
        new Read(
            replica.requestRead(),
            checker.getCommitIndex(),
            cluster.scheduler.getNowMillis(),
            leaderTerm == 0 ? null : replica.getStatus(),
            callback));
  }

  void handleEvent(Event event) {
    switch (event) {
      case Event.EntriesCommitted committed -> applyEntries(committed);
      case Event.SnapshotInstalled installed -> {
        checker.checkSnapshot(server.disk.images[shard], installed.snapshot());
        reportedIndex = installed.snapshot().position().index();
        discardState();
      }
      case Event.LeaderChanged change -> {
        leaderTerm = server.name.equals(change.leaderName()) ? change.term() : 0;
        if (leaderTerm != 0) {
          checker.checkElection(server, leaderTerm);
          promiseChecker.checkElection(server);
        }
      }
      case Event.Elected election -> checker.checkLeadership(server, election);
      case Event.ReplicaFailed failure -> throw failure.cause();
      case Event.ReplicaDiverged _ -> {
        checker.checkDivergence(server, image, /* isOnlyStore= */ false);
        hasDiverged = true;
      }
      case Event.ReadsConfirmed confirmation -> {
        while (!reads.isEmpty() && reads.getFirst().readId() <= confirmation.lastReadId()) {
          Read read = reads.removeFirst();
          checkRead(read, confirmation.readIndex());
          read.callback().accept(confirmation.readIndex());
        }
      }
      case Event.EntriesRequested request -> loadEntries(request);
      case Event.VotersChanged change -> {
        // A rejoin takes every log with a later position to hold this one.
        if (change.assignment().position().term() != leaderTerm) {
          throw new InvariantViolation(
              "CurrentAssignment", change + " precedes term=" + leaderTerm);
        }
        cluster.moves.finishMove(shard, change.assignment());
      }
    }
    application.handleEvent(event);
  }

  /** Deletes the store. The replica is a witness until it has copied a peer's. */
  public void discardState() {
    hasState = false;
    image.copyStore(null);
    installedIndex = reportedIndex;
    replica.setHasState(false);
    application.unloadState();
  }

  public void saveSnapshot() {
    if (hasState) {
      image.saveState(application.saveState(appliedEntries.getIndex()), appliedEntries);
      long index = Math.min(reportedIndex, image.getStoreIndex());
      replica.saveSnapshot(index, index);
    }
  }

  /** Saves the store without a snapshot, as a store does when its memory is full. */
  void flushStore() {
    if (hasState) {
      image.saveState(application.saveState(appliedEntries.getIndex()), appliedEntries);
    }
  }

  public void releaseEntries() {
    long index =
        Math.min(
            image.snapshot.position().index(),
            cluster.getReleasableIndex(shard, replica.getStatus().committed()));
    replica.releaseEntries(index);
    server.disk.releaseEntries(shard, index);
  }

  /** Copies the state of a reachable peer, if this replica is a witness. */
  void advanceDownload() {
    installDownload();
    if (hasState || isDownloading) {
      return;
    }
    LineagePosition committed = replica.getStatus().committed();
    for (SimulatedServer peer : cluster.servers) {
      SimulatedReplica source = peer.replicas[shard];
      if (source != null
          && source.hasState
          && source.appliedEntries.getIndex() >= installedIndex
          && !source.appliedEntries.descriptor.getLineagePosition().conflictsWith(committed)
          && cluster.network.isConnected(peer, server)) {
        SavedState state = source.application.saveState(source.appliedEntries.getIndex());
        var download = new Download(state, source.appliedEntries.getPrefix(state.index()));
        isDownloading = true;
        scheduleInput(
            cluster.random.nextInt(cluster.maxDownloadMillis),
            () -> {
              finishedDownload = download;
              installDownload();
            });
        return;
      }
    }
  }

  private void checkRead(Read read, long readIndex) {
    if (!checker.isStableSince(read.startMillis())) {
      return;
    }
    checker.checkRead(server, read.minIndex(), readIndex);
    if (hasState) {
      checker.checkState(server, appliedEntries.getPrefix(reportedIndex));
    }
    ReplicaStatus status = read.status();
    if (status != null
        && server.name.equals(status.leaderName())
        && status.term() == replica.getStatus().term()
        && status.configuration().equals(replica.getStatus().configuration())) {
      promiseChecker.checkRead(server, status.term(), status.configuration(), read.startMillis());
    }
  }

  /** A store must never be ahead of its log, so a download waits for that. */
  private void installDownload() {
    Download download = finishedDownload;
    if (download == null) {
      return;
    }
    LineagePosition position = download.entries().descriptor.getLineagePosition();
    boolean isObsolete =
        download.state().index() < installedIndex
            || position.conflictsWith(replica.getStatus().committed());
    if (!isObsolete && !replica.hasCommitted(position)) {
      return;
    }
    finishedDownload = null;
    isDownloading = false;
    if (!isObsolete) {
      appliedEntries = download.entries();
      image.saveState(download.state(), appliedEntries);
      hasState = true;
      replica.setHasState(true);
      application.loadState(download.state());
      deliverEntries();
    }
  }

  private void deliverEntries() {
    while (hasState && appliedEntries.getIndex() < reportedIndex) {
      Entry entry = requireNonNull(image.findEntry(appliedEntries.getIndex() + 1));
      appliedEntries = appliedEntries.withEntry(entry);
      checker.checkAppliedEntries(server, appliedEntries);
      application.applyEntry(entry);
    }
  }

  private void applyEntries(Event.EntriesCommitted committed) {
    List<Entry> cachedEntries = committed.cachedEntries();
    long firstCachedIndex = committed.lastIndex() - cachedEntries.size() + 1;
    if (committed.firstIndex() != reportedIndex + 1) {
      throw new InvariantViolation("OrderedDelivery", committed + " follows " + reportedIndex);
    }
    for (long index = committed.firstIndex(); index <= committed.lastIndex(); index++) {
      Entry entry = image.findEntry(index);
      if (entry == null
          || (index >= firstCachedIndex
              && !entry.equals(cachedEntries.get((int) (index - firstCachedIndex))))) {
        throw new InvariantViolation("DurableDelivery", server.name + " lacks index=" + index);
      }
      if (index == committed.lastIndex() && entry.term() == leaderTerm && !checker.isRecovering()) {
        promiseChecker.checkCommit(server, entry);
      }
      checker.recordCommit(image, entry);
      reportedIndex = index;
      deliverEntries();
    }
    checker.checkElectableLogs();
  }

  private void loadEntries(Event.EntriesRequested request) {
    List<Entry> entries =
        server.disk.readEntries(
            shard, request.firstIndex(), request.lastIndex(), request.maxBytes());
    // After a long delay, the log may no longer hold these entries.
    int maxDelayMillis =
        cluster.random.nextDouble() < cluster.network.longDelayProbability
            ? SimulatedNetwork.MAX_LONG_DELAY_MILLIS
            : Math.min(server.disk.maxSyncMillis, 100);
    cluster.scheduler.scheduleTask(
        cluster.random.nextInt(maxDelayMillis + 1),
        () -> server.disk.completeRead(() -> runInput(() -> replica.supplyEntries(entries))));
  }

  private void scheduleInput(long delayMillis, Runnable input) {
    cluster.scheduler.scheduleTask(delayMillis, () -> runInput(input));
  }
}
