package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.List;

/**
 * A replica's log, unsynced entries included. Each change also adds its write to the output.
 *
 * <p>Invariant: baseIndex <= snapshot index <= commitIndex <= lastIndex.
 */
final class ReplicaLog {
  private final ServerContext server;
  private final int shard;
  private final SyncTracker syncTracker;
  private TermIndex terms;
  private ConfigurationHistory configurations;

  /** Invariant: it holds every unsynced entry. */
  private EntryCache cache;

  private Snapshot snapshot;

  /** Invariant: it never decreases, and no entry up to it is replaced. */
  private long commitIndex;

  /** The last index that the caller knows as committed. */
  private long reportedIndex;

  ReplicaLog(ServerContext server, int shard, StoredLog storedLog, Assignment assignment) {
    this.server = server;
    this.shard = shard;
    long lastIndex = storedLog.lastIndex();
    snapshot = storedLog.snapshot();
    terms = storedLog.createTermIndex();
    cache = new EntryCache(lastIndex + 1);
    syncTracker = new SyncTracker(lastIndex);
    boolean isNewShard = lastIndex == 0 && assignment.position().index() == 0;
    configurations =
        new ConfigurationHistory(
            isNewShard ? new Configuration(assignment.voterNames()) : snapshot.configuration());
    storedLog.configurationEntries().forEach(configurations::recordEntry);
    reportedIndex = snapshot.position().index();

    commitIndex = storedLog.getCommitIndex();
  }

  long getBaseIndex() {
    return terms.getBaseIndex();
  }

  long getLastIndex() {
    return terms.getLastIndex();
  }

  LogPosition getLastPosition() {
    return terms.getLastPosition();
  }

  LogPosition getPosition(long index) {
    return terms.getPosition(index);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  Lineage getLineage() {
    return getConfiguration().lineage();
  }

  LineagePosition getCommittedPosition() {
    return new LineagePosition(getLineage(), getPosition(commitIndex));
  }

  LineagePosition getEnd() {
    return new LineagePosition(getLineage(), getLastPosition());
  }

  boolean hasUncommittedBranch() {
    return getLineage().getLastBranchIndex() > commitIndex;
  }

  /** Returns the lineage with a branch that starts at the next entry. */
  Lineage createBranch(LossTerms lossTerms) {
    var branch =
        new Lineage.Branch(
            server.random.nextLong(),
            server.wallClock.getAsLong(),
            getLastIndex() + 1,
            terms.listTermStarts(commitIndex + 1));
    return getLineage().withBranch(branch, lossTerms);
  }

  /**
   * Returns the last index that {@code lineage} does not exclude, and at least the commit index.
   */
  long findLastSharedIndex(Lineage lineage) {
    long index = getLastIndex();
    while (index > commitIndex
        && lineage.excludes(new LineagePosition(getLineage(), getPosition(index)))) {
      index--;
    }
    return index;
  }

  /**
   * Removes the uncommitted entries that {@code lineage} excludes, and returns whether there were
   * any.
   */
  boolean discardExcludedEntries(Lineage lineage) {
    long lastSharedIndex = findLastSharedIndex(lineage);
    if (lastSharedIndex == getLastIndex()) {
      return false;
    }
    truncateSuffix(lastSharedIndex);
    return true;
  }

  long getSyncedIndex() {
    return syncTracker.getSyncedIndex();
  }

  boolean hasUnsyncedWrites() {
    return syncTracker.hasUnsyncedWrites();
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  long getCachedBytes() {
    return cache.getSizeBytes();
  }

  long getFirstCachedIndex() {
    return cache.getFirstIndex();
  }

  List<Entry> listCachedEntries(long fromIndex, long toIndex, long maxBytes) {
    return cache.listEntries(fromIndex, toIndex, maxBytes);
  }

  /** Returns the configuration in effect, which is the latest one in the log. */
  Configuration getConfiguration() {
    return configurations.getConfigurationAt(getLastIndex());
  }

  Configuration getConfigurationAt(long index) {
    return configurations.getConfigurationAt(index);
  }

  /** Returns the index of the last change of voters after the snapshot, or 0. */
  long getLastChangeIndex() {
    return configurations.getLastChangeIndex(getLastIndex());
  }

  List<Entry> listChangesAfter(long index) {
    return configurations.listChangesAfter(index);
  }

  /**
   * Returns the last joint entry after the commit index that a final one follows, or 0. It is
   * committed, because a leader appends the final entry only then.
   */
  long findLastFinishedJointIndex() {
    long jointIndex = 0;
    long finishedIndex = 0;
    for (Entry change : listChangesAfter(commitIndex)) {
      if (((Configuration) change.payload()).isJoint()) {
        jointIndex = change.index();
      } else {
        finishedIndex = jointIndex;
      }
    }
    return finishedIndex;
  }

  boolean hasCommittedChangeAfter(long index) {
    return configurations.getLastChangeIndex(commitIndex) > index;
  }

  boolean containsPosition(LogPosition position) {
    return terms.containsPosition(position);
  }

  /** Like {@link #containsPosition}, for a position in a log that holds all released entries. */
  boolean coversPosition(LogPosition position) {
    return position.index() < getBaseIndex() || containsPosition(position);
  }

  /** See {@link TermIndex#findPossibleMatch}. */
  long findPossibleMatch(LogPosition position) {
    return terms.findPossibleMatch(position);
  }

  /** Returns the last local entry that may be in a log that holds {@code position}. */
  LogPosition getRejectionHint(LogPosition position) {
    return getPosition(Math.max(findPossibleMatch(position), commitIndex));
  }

  Entry appendEntry(long term, Payload payload) {
    var entry = new Entry(term, getLastIndex() + 1, payload);
    appendEntries(List.of(entry));
    return entry;
  }

  /**
   * Adds the missing ones of {@code entries}, and returns whether there were any. Only a conflict
   * truncates the log, because the entries after a delayed message may have been acknowledged.
   */
  boolean mergeEntries(List<Entry> entries) {
    int heldCount = 0;
    while (heldCount < entries.size() && coversPosition(entries.get(heldCount).getPosition())) {
      heldCount++;
    }
    if (heldCount == entries.size()) {
      return false;
    }
    discardSuffix(entries.get(heldCount).index() - 1);
    appendEntries(entries.subList(heldCount, entries.size()));
    return true;
  }

  void truncateSuffix(long lastRetainedIndex) {
    discardSuffix(lastRetainedIndex);
    server.writes.add(new Write.TruncateSuffix(shard, lastRetainedIndex));
  }

  /** Replaces the whole log. The caller writes {@code newSnapshot}. */
  void resetToSnapshot(Snapshot newSnapshot) {
    long index = newSnapshot.position().index();
    checkState(index > commitIndex, "%s conflicts with commitIndex=%s", newSnapshot, commitIndex);
    syncTracker.recordTruncation(commitIndex);
    syncTracker.recordWrite(server.openBatchId, index);
    snapshot = newSnapshot;
    terms = new TermIndex(newSnapshot.position(), List.of(), index);
    configurations = new ConfigurationHistory(newSnapshot.configuration());
    cache = new EntryCache(index + 1);
    commitIndex = index;
    reportedIndex = index;
  }

  void advanceCommitIndex(long index) {
    checkState(
        index <= getLastIndex(), "commitIndex=%s exceeds lastIndex=%s", index, getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  void saveSnapshot(long index, long storeIndex) {
    checkArgument(
        index <= reportedIndex,
        "index=%s exceeds the reported commit index %s",
        index,
        reportedIndex);
    if (index > snapshot.position().index()) {
      snapshot = new Snapshot(getPosition(index), getConfigurationAt(index), storeIndex);
      configurations.truncatePrefix(index);
      server.writes.add(new Write.SaveSnapshot(shard, snapshot, false));
    }
  }

  void releaseEntries(long index) {
    long snapshotIndex = snapshot.position().index();
    checkArgument(
        index <= snapshotIndex, "index=%s exceeds snapshotIndex=%s", index, snapshotIndex);
    if (index > getBaseIndex()) {
      terms.truncatePrefix(index);
      cache.evictEntries(index, 0);
    }
  }

  void recordSync() {
    syncTracker.recordSync(server.syncedBatchId);
  }

  /** Reports only synced entries, so that the caller's state is never ahead of its log. */
  void reportCommittedEntries() {
    long lastIndex = Math.min(commitIndex, getSyncedIndex());
    if (lastIndex > reportedIndex) {
      long firstIndex = reportedIndex + 1;
      List<Entry> entries =
          cache.listEntries(Math.max(firstIndex, cache.getFirstIndex()), lastIndex, Long.MAX_VALUE);
      server.events.add(new Event.EntriesCommitted(shard, firstIndex, lastIndex, entries));
      reportedIndex = lastIndex;
    }
  }

  void evictEntries() {
    cache.evictEntries(getSyncedIndex(), server.options.maxCachedBytes());
  }

  private void appendEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      checkState(
          entry.index() == getLastIndex() + 1,
          "index=%s does not follow lastIndex=%s",
          entry.index(),
          getLastIndex());
      terms.appendPosition(entry.getPosition());
      configurations.recordEntry(entry);
      cache.appendEntry(entry);
      if (!(entry.payload() instanceof Configuration)) {
        // A proposal follows only a committed branch.
        commitIndex = Math.max(commitIndex, getLineage().getLastBranchIndex());
      }
    }
    server.writes.add(new Write.AppendEntries(shard, entries));
    syncTracker.recordWrite(server.openBatchId, getLastIndex());
  }

  private void discardSuffix(long lastRetainedIndex) {
    checkState(
        lastRetainedIndex >= commitIndex,
        "Cannot truncate shard=%s after index=%s, below commitIndex=%s",
        shard,
        lastRetainedIndex,
        commitIndex);
    if (lastRetainedIndex < getLastIndex()) {
      terms.truncateSuffix(lastRetainedIndex);
      configurations.truncateSuffix(lastRetainedIndex);
      cache.truncateSuffix(lastRetainedIndex);
      syncTracker.recordTruncation(lastRetainedIndex);
    }
  }
}
