package dev.baton.replica.backup;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.raft.Configuration;
import dev.baton.raft.Lineage;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Snapshot;
import dev.baton.replica.raft.StoreDescriptors;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.store.DamagedChunk;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreException;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** The files of a backup's checkpoint, in a {@code directory} that no server uses. */
public record RestoredStore(Path directory, StoreResources resources) {
  private static final long SCRUB_BATCH_BYTES = 64 << 20;

  /**
   * Makes the store the start of a new lineage, and returns the number of live tasks. Its first
   * leader starts a branch, and holds those tasks as after any accepted loss.
   */
  public int startLineage(List<String> voterNames) throws IOException {
    return useStore(
        store -> {
          LogPosition position = StoreDescriptors.describeStore(store).position();
          var lineage = new Lineage(List.of(), new LossTerms(position.term(), 0, 0));
          var voters = new Configuration(voterNames).withLineage(lineage);
          var mutations = new ArrayList<>(DataLosses.listEpochChanges(store));
          // The new cluster begins with version 1 of its membership, which is never saved.
          mutations.add(new Mutation(Keyspace.INDEX, StateKeys.encodeMembershipKey(), null));
          store.write(
              LogRecords.encodeSnapshot(new Snapshot(position, voters, position.index())),
              mutations);
          store.flush();
          return HistoryCatalog.listLiveInstances(store).length;
        });
  }

  /** Loads the state and reads every record and history. Returns the number of live tasks. */
  public int verifyContents() throws IOException {
    return useStore(
        store -> {
          // The first cycle continues that of the server, and so may begin in the middle.
          for (int cycleCount = 0; cycleCount < 2; ) {
            cycleCount += store.scrubBatch(SCRUB_BATCH_BYTES) ? 0 : 1;
          }
          List<DamagedChunk> damagedChunks = store.listDamagedChunks();
          if (!damagedChunks.isEmpty()) {
            throw new IllegalStateException(
                "the history of instance=%d was damaged on the server that supplied it"
                    .formatted(damagedChunks.getFirst().getInstance()));
          }
          var _ = new ShardState(store);
          return HistoryCatalog.listLiveInstances(store).length;
        });
  }

  private int useStore(ToIntFunction<RocksStateStore> action) throws IOException {
    try (var store = new RocksStateStore(directory, resources, _ -> {})) {
      if (store.getAppliedIndex() <= 0 || store.getBackfillCursor() != null) {
        throw new IOException("the store is incomplete");
      }
      return action.applyAsInt(store);
    } catch (StoreException | IllegalStateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
