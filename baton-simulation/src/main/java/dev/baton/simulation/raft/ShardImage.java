package dev.baton.simulation.raft;

import dev.baton.core.state.InMemoryStateStore;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one server's disk durably holds of one shard. */
final class ShardImage {

  HardState hardState;
  Snapshot snapshot;
  boolean hasMarker;

  /** The entries that the state store includes. */
  AppliedEntries storedEntries = AppliedEntries.EMPTY;

  InMemoryStateStore store = new InMemoryStateStore();

  private LogPosition basePosition;
  private final List<Entry> entries = new ArrayList<>();

  /** A cache. It is valid while the log holds that entry. */
  private @Nullable Entry lastConfigurationEntry;

  ShardImage(StoredLog log, List<Entry> entries) {
    hardState = log.hardState();
    snapshot = log.snapshot();
    hasMarker = log.isCurrent();
    basePosition = log.basePosition();
    this.entries.addAll(entries);
  }

  /** Returns whether {@code recovered} holds this log, and at most some released entries more. */
  boolean isRecoveredAs(ShardImage recovered) {
    return hasMarker == recovered.hasMarker
        && hasSamePromises(recovered)
        && entries.stream().allMatch(entry -> entry.equals(recovered.findEntry(entry.index())));
  }

  /** A log that was found damaged reports that at each recovery, until a marker describes it. */
  boolean hasSamePromises(ShardImage recovered) {
    boolean isLost =
        hardState.hasLostRecords() || (!hasMarker && recovered.hardState.hasLostRecords());
    return hardState.withLostRecords(isLost).equals(recovered.hardState)
        && snapshot.equals(recovered.snapshot)
        && getLastPosition().equals(recovered.getLastPosition());
  }

  /** The copy has no marker. */
  ShardImage createCopy() {
    var copy = new ShardImage(recoverLog(), entries);
    copy.hasMarker = false;
    copy.copyStore(this);
    return copy;
  }

  /** Replaces the store with that of {@code source}, or with an empty one. */
  void copyStore(@Nullable ShardImage source) {
    storedEntries = source == null ? AppliedEntries.EMPTY : source.storedEntries;
    store = source == null ? new InMemoryStateStore() : source.store;
  }

  /** {@code appliedEntries} may be ahead of {@code state}. */
  void saveState(SavedState state, AppliedEntries appliedEntries) {
    storedEntries = appliedEntries.getPrefix(state.index());
    store = state.store();
  }

  long getStoreIndex() {
    return storedEntries.getIndex();
  }

  boolean hasState() {
    return getStoreIndex() >= snapshot.position().index();
  }

  LogPosition getLastPosition() {
    return entries.isEmpty() ? basePosition : entries.getLast().getPosition();
  }

  @Nullable Entry findEntry(long index) {
    long offset = index - basePosition.index() - 1;
    return offset >= 0 && offset < entries.size() ? entries.get((int) offset) : null;
  }

  /** Returns whether the log holds the committed {@code entry}, or the snapshot covers it. */
  boolean coversEntry(Entry entry) {
    return entry.index() <= snapshot.position().index() || entry.equals(findEntry(entry.index()));
  }

  Configuration getConfiguration() {
    if (lastConfigurationEntry != null
        && lastConfigurationEntry.equals(findEntry(lastConfigurationEntry.index()))) {
      return (Configuration) lastConfigurationEntry.payload();
    }
    for (Entry entry : entries.reversed()) {
      if (entry.payload() instanceof Configuration configuration) {
        lastConfigurationEntry = entry;
        return configuration;
      }
    }
    return snapshot.configuration();
  }

  void applyWrite(Write write) {
    switch (write) {
      case Write.SaveHardState save -> saveHardState(save.hardState());
      case Write.AppendEntries append -> {
        truncateSuffix(append.entries().getFirst().index() - 1);
        for (Entry entry : append.entries()) {
          entries.add(entry);
          if (entry.payload() instanceof Configuration) {
            lastConfigurationEntry = entry;
          }
        }
      }
      case Write.TruncateSuffix truncation -> truncateSuffix(truncation.lastRetainedIndex());
      case Write.SaveSnapshot save -> {
        snapshot = save.snapshot();
        if (save.discardsEntries()) {
          entries.clear();
          basePosition = snapshot.position();
        }
      }
      case Write.MarkJoined _ -> hasMarker = true;
    }
  }

  void releaseEntries(long index) {
    Entry lastReleased = findEntry(index);
    if (lastReleased != null) {
      entries.subList(0, (int) (index - basePosition.index())).clear();
      basePosition = lastReleased.getPosition();
    }
  }

  StoredLog recoverLog() {
    var termStarts = new ArrayList<LogPosition>();
    var configurationEntries = new ArrayList<Entry>();
    for (Entry entry : entries) {
      if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
        termStarts.add(entry.getPosition());
      }
      if (entry.payload() instanceof Configuration && entry.index() > snapshot.position().index()) {
        configurationEntries.add(entry);
      }
    }
    return new StoredLog(
        hardState,
        snapshot,
        basePosition,
        termStarts,
        getLastPosition().index(),
        configurationEntries,
        hasMarker);
  }

  private void saveHardState(HardState newState) {
    if (newState.term() < hardState.term()
        || (newState.term() == hardState.term()
            && hardState.votedFor() != null
            && !hardState.votedFor().equals(newState.votedFor()))) {
      throw new InvariantViolation("MonotonicHardState", newState + " replaces " + hardState);
    }
    hardState = newState;
    hasMarker &= !newState.hasLostRecords();
  }

  private void truncateSuffix(long lastRetainedIndex) {
    entries.subList((int) (lastRetainedIndex - basePosition.index()), entries.size()).clear();
  }
}
