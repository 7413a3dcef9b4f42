package dev.baton.replica;

import dev.baton.core.apply.EntryView;
import dev.baton.core.port.Election;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.StateStore;
import java.util.Set;

/**
 * Receives a replica's events, in order, on the shard's executor. An exception from a method stops
 * the replica.
 */
public interface ReplicaListener {
  /**
   * The state was opened or replaced by a snapshot. The listener discards what it derived from an
   * earlier store. The entries that follow are those after the store's applied index.
   */
  void onStateLoaded(StateStore store);

  /**
   * Returns what a store with an incomplete archive lacks for {@code entry}, which is delivered
   * once that is nothing. It is also called for later entries, which may never commit.
   */
  default Set<MissingRecords> listMissingRecords(EntryView entry) {
    return Set.of();
  }

  /** {@code entry} refers to a buffer that is reused after this call. */
  void onEntryCommitted(long index, long term, EntryView entry);

  /**
   * Precedes a snapshot, or a peer's copy of the state. The listener must write all delivered
   * entries to the store before it returns.
   */
  void onSnapshotRequested();

  /** This replica leads, and all entries of earlier terms have been delivered. */
  void onLeadershipStarted(Election election);

  /** The leadership has ended. It never starts again in the same term. */
  void onLeadershipStopped();
}
