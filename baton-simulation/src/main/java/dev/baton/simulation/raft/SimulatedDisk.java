package dev.baton.simulation.raft;

import dev.baton.raft.Entry;
import dev.baton.raft.Output;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of one server's disk and log. It runs one sync at a time, and a crash keeps a prefix of
 * unsynced writes.
 */
public sealed class SimulatedDisk permits FileBackedDisk {
  public int minSyncMillis = 2;
  public int maxSyncMillis = 2;
  int syncCount;

  final SimulatedCluster cluster;
  final SimulatedServer server;
  final ShardImage[] images;
  final ShardRecord[] records;

  private final List<Write> unsyncedWrites = new ArrayList<>();
  private final LongConsumer syncListener;
  private final ShardImage[] backupImages;
  private ShardRecord[] backupRecords;
  private @Nullable List<Runnable> heldReads;
  private long lastBatchId;
  private boolean isSyncing;
  private boolean isStalled;
  private int crashCount;
  private long markerId = 1;

  SimulatedDisk(SimulatedCluster cluster, SimulatedServer server, LongConsumer syncListener) {
    this.server = server;
    this.cluster = cluster;
    this.syncListener = syncListener;
    images = new ShardImage[cluster.shardCount];
    backupImages = new ShardImage[cluster.shardCount];
    records = cluster.initialRecords.clone();
    backupRecords = records.clone();
  }

  /** Returns a value that changes whenever the disk may have lost a synced write. */
  public long getMarkerId() {
    return markerId;
  }

  /** Returns the voters in this server's copy of the membership record. */
  public List<String> getVoterNames(int shard) {
    return records[shard].assignment().voterNames();
  }

  /** Creates the shard's image if there is none, and returns its log. */
  StoredLog openShard(int shard) {
    if (images[shard] == null) {
      images[shard] = new ShardImage(StoredLog.EMPTY, List.of());
    }
    return images[shard].recoverLog();
  }

  void deleteShard(int shard) {
    images[shard] = null;
  }

  List<Entry> readEntries(int shard, long firstIndex, long lastIndex, long maxBytes) {
    var entries = new ArrayList<Entry>();
    long sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex && sizeBytes < maxBytes; index++) {
      Entry entry = images[shard].findEntry(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      sizeBytes += entry.getSizeBytes();
    }
    return entries;
  }

  void releaseEntries(int shard, long index) {
    images[shard].releaseEntries(index);
  }

  void writeBatch(Output output) {
    if (!output.writes().isEmpty()) {
      unsyncedWrites.addAll(output.writes());
      lastBatchId = output.batchId();
      startSync();
    }
  }

  /** Starts no further sync, and returns the action that ends that. */
  Runnable stallSyncs() {
    isStalled = true;
    return () -> {
      isStalled = false;
      startSync();
    };
  }

  /** Withholds the results of reads. The returned action delivers them, oldest first. */
  Runnable holdReads() {
    var deliveries = new ArrayList<Runnable>();
    heldReads = deliveries;
    return () -> {
      heldReads = null;
      for (int i = 0; i < deliveries.size(); i++) {
        cluster.scheduler.scheduleTask(i, deliveries.get(i));
      }
    };
  }

  void completeRead(Runnable delivery) {
    if (heldReads == null) {
      delivery.run();
    } else {
      heldReads.add(delivery);
    }
  }

  boolean hasUnsyncedWrites(int shard) {
    return unsyncedWrites.stream().anyMatch(write -> write.shard() == shard);
  }

  void dropUnsyncedWrites() {
    crashDuringWrites(unsyncedWrites);
    unsyncedWrites.clear();
    isSyncing = false;
    crashCount++;
  }

  /** Models a reboot, after which nothing shows that the disk is current. */
  void clearMarkers() {
    markerId++;
    for (ShardImage image : images) {
      if (image != null) {
        image.hasMarker = false;
      }
    }
  }

  public void saveBackup() {

    Arrays.setAll(backupImages, shard -> images[shard] == null ? null : images[shard].createCopy());
    backupRecords = records.clone();
  }

  /** Rolls the disk back. That is detected only if the marker has survived. */
  void restoreBackup(boolean isDetected) {
    markerId++;
    for (int shard = 0; shard < images.length; shard++) {
      images[shard] = backupImages[shard] == null ? null : backupImages[shard].createCopy();
      records[shard] = backupRecords[shard];
      if (images[shard] != null && isDetected) {
        images[shard].hardState = images[shard].hardState.withLostRecords(true);
      }
    }
  }

  void eraseData() {
    markerId++;
    Arrays.fill(images, null);
    Arrays.setAll(records, shard -> cluster.initialRecords[shard]);
  }

  /** Reverts the log to an earlier state, which may go undetected. */
  void loseRecords() {
    restoreBackup(cluster.random.nextBoolean());
  }

  void close() {}

  private void startSync() {
    if (isSyncing || isStalled || unsyncedWrites.isEmpty()) {
      return;
    }
    isSyncing = true;
    syncCount++;
    int writeCount = unsyncedWrites.size();
    long batchId = lastBatchId;
    int expectedCrashCount = crashCount;
    cluster.scheduler.scheduleTask(
        cluster.random.nextInt(minSyncMillis, maxSyncMillis + 1),
        () -> {
          if (crashCount == expectedCrashCount) {
            List<Write> writes = unsyncedWrites.subList(0, writeCount);
            saveWrites(writes);
            writes.clear();
            isSyncing = false;
            startSync();
            syncListener.accept(batchId);
          }
        });
  }

  void crashDuringWrites(List<Write> writes) {
    if (cluster.random.nextBoolean()) {
      saveWrites(writes.subList(0, cluster.random.nextInt(writes.size() + 1)));
    }
  }

  void saveWrites(List<Write> writes) {
    for (Write write : writes) {
      cluster.checkers.get(write.shard()).checkWrite(images[write.shard()], write);
      images[write.shard()].applyWrite(write);
    }
    for (Write write : writes) {
      cluster.checkers.get(write.shard()).checkElectableLogs();
      if (write instanceof Write.MarkJoined) {
        cluster.promiseCheckers.get(write.shard()).checkJoin(server, images[write.shard()]);
        cluster.rejoinCheckers.get(write.shard()).checkJoin(server);
      }
    }
  }
}
