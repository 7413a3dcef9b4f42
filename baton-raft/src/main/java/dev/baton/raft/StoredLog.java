package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * What the caller has recovered from a shard's synced log. It includes no opaque payload.
 *
 * @param basePosition the position after which every entry is readable, at or before the snapshot
 * @param termStarts the first entry of each term after {@code basePosition}, in order
 * @param configurationEntries the entries after the snapshot that hold a configuration, in order
 * @param isCurrent a marker or an operator states that the disk holds every vote and acknowledged
 *     entry. Otherwise the caller must have cleared the marker, and the replica rejoins.
 */
public record StoredLog(
    HardState hardState,
    Snapshot snapshot,
    LogPosition basePosition,
    List<LogPosition> termStarts,
    long lastIndex,
    List<Entry> configurationEntries,
    boolean isCurrent) {
  public static final StoredLog EMPTY =
      new StoredLog(
          HardState.EMPTY, Snapshot.EMPTY, LogPosition.EMPTY, List.of(), 0, List.of(), false);

  public StoredLog {
    long snapshotIndex = snapshot.position().index();
    checkArgument(
        basePosition.index() <= snapshotIndex && snapshotIndex <= lastIndex,
        "snapshotIndex=%s must be between baseIndex=%s and lastIndex=%s",
        snapshotIndex,
        basePosition.index(),
        lastIndex);
  }

  /**
   * Returns whether {@code store} includes entries that this log has replaced. The caller must then
   * set the store aside, and start the replica without one.
   */
  public boolean conflictsWith(Snapshot store) {
    TermIndex terms = createTermIndex();
    long storeIndex = store.position().index();
    long trustedIndex = isCurrent ? lastIndex : getCommitIndex();
    Lineage lineage =
        configurationEntries.isEmpty()
            ? snapshot.configuration().lineage()
            : getLineage(configurationEntries.getLast());
    return new LineagePosition(lineage, terms.getPosition(trustedIndex))
            .conflictsWith(store.getLineagePosition())
        || (storeIndex >= basePosition.index()
            && storeIndex <= trustedIndex
            && !terms.containsPosition(store.position()));
  }

  TermIndex createTermIndex() {
    return new TermIndex(basePosition, termStarts, lastIndex);
  }

  /**
   * Returns the last index that the log shows as committed. A proposal follows only a committed
   * branch.
   */
  long getCommitIndex() {
    long commitIndex = Math.clamp(hardState.commitIndex(), snapshot.position().index(), lastIndex);
    long lastProposalIndex = lastIndex;
    for (Entry entry : configurationEntries.reversed()) {
      if (entry.index() < lastProposalIndex) {
        return Math.max(commitIndex, getLineage(entry).getLastBranchIndex());
      }
      lastProposalIndex--;
    }
    return commitIndex;
  }

  private static Lineage getLineage(Entry configurationEntry) {
    return ((Configuration) configurationEntry.payload()).lineage();
  }
}
