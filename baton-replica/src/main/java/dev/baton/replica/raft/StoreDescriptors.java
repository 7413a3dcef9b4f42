package dev.baton.replica.raft;

import dev.baton.core.state.HistoryCatalog;
import dev.baton.raft.Configuration;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies the last entry that a store includes, by its term, index and lineage. */
public final class StoreDescriptors {
  private StoreDescriptors() {}

  /** Returns {@link Snapshot#EMPTY} for a store that is empty or has an unfinished import. */
  public static Snapshot describeStore(RocksStateStore store) {
    return store.getAppliedIndex() > 0 ? decodeDescriptor(store.findDescriptor()) : Snapshot.EMPTY;
  }

  /** Returns {@link Snapshot#EMPTY} for null. */
  public static Snapshot decodeDescriptor(@Nullable SnapshotDescriptor descriptor) {
    return descriptor == null ? Snapshot.EMPTY : LogRecords.decodeSnapshot(descriptor);
  }

  /** Gives a store of data directory format 4 to 6 its descriptor, which has no lineage. */
  public static void addMissingDescriptor(RocksStateStore store, ShardLog log) {
    long index = store.getAppliedIndex();
    if (index <= 0 || store.findDescriptor() != null) {
      return;
    }
    // An imported checkpoint can have the index of a configuration, which the state does not
    // record.
    EntryLocation location = log.findEntry(index);
    boolean isDataEntry = location != null && location.type() == RecordType.DATA;
    long stateTerm = Math.max(1, HistoryCatalog.readLastTerm(store));
    long term = isDataEntry ? stateTerm : Math.max(stateTerm, log.getEntryTerm(index));
    store.write(
        LogRecords.encodeSnapshot(
            new Snapshot(new LogPosition(term, index), Configuration.UNKNOWN, index)),
        List.of());
  }
}
