package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.Output;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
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
  private @Nullable DiskCopy backup;

  /** The copies that hold entries which a loss may have given up. */
  final List<DiskCopy> lostCopies = new ArrayList<>();

  private @Nullable List<Runnable> heldReads;
  private long lastBatchId;
  private boolean isSyncing;
  private boolean isStalled;
  private int crashCount;

  SimulatedDisk(SimulatedCluster cluster, SimulatedServer server, LongConsumer syncListener) {
    this.server = server;
    this.cluster = cluster;
    this.syncListener = syncListener;
    images = new ShardImage[cluster.shardCount];

    records = cluster.initialRecords.clone();
  }

  /** Saves what a server saves when it takes part in creating the cluster. */
  void createShards() {
    for (int shard = 0; shard < images.length; shard++) {
      if (records[shard].containsServer(server.name)) {
        openShard(shard);
        saveWrites(List.of(new Write.SaveHardState(shard, HardState.NEW_SHARD)));
      }
    }
    saveBackup();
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
    for (ShardImage image : images) {
      if (image != null) {
        image.hasMarker = false;
      }
    }
  }

  DiskCopy createCopy() {
    return new DiskCopy(
        Arrays.stream(images).map(image -> image == null ? null : image.createCopy()).toList(),
        List.of(records),
        null);
  }

  DiskCopy createEmptyCopy() {
    return new DiskCopy(
        Collections.nCopies(images.length, null), List.of(cluster.initialRecords), null);
  }

  /**
   * Replaces the log and the membership record with those of {@code logCopy}, and the stores with
   * those of {@code storeCopy}. That is detected only if the marker has survived.
   */
  final void installCopies(DiskCopy logCopy, DiskCopy storeCopy, boolean isDetected) {
    installLog(logCopy, isDetected);
    for (int shard = 0; shard < images.length; shard++) {
      records[shard] = logCopy.records().get(shard);
    }
    installStores(storeCopy);
  }

  final void installStores(DiskCopy copy) {
    for (int shard = 0; shard < images.length; shard++) {
      ShardImage source = copy.images().get(shard);
      if (source != null || images[shard] != null) {
        openShard(shard);
        images[shard].copyStore(source);
      }
    }
  }

  void installLog(DiskCopy copy, boolean isDetected) {
    for (int shard = 0; shard < images.length; shard++) {
      ShardImage source = copy.images().get(shard);
      images[shard] = source == null ? null : source.createCopy();
      if (source != null && isDetected) {
        images[shard].hardState = source.hardState.withLostRecords(true);
      }
    }
  }

  public final void saveBackup() {
    backup = createCopy();
  }

  final void restoreBackup(boolean isDetected) {
    installCopies(requireNonNull(backup), backup, isDetected);
  }

  final void eraseData() {
    installCopies(createEmptyCopy(), createEmptyCopy(), cluster.random.nextBoolean());
  }

  /** Reverts the log to an earlier state, which may go undetected, with or without the stores. */
  void loseRecords() {
    DiskCopy logCopy = cluster.random.nextInt(8) == 0 ? createEmptyCopy() : requireNonNull(backup);
    installCopies(
        logCopy,
        cluster.random.nextInt(4) == 0 ? createCopy() : logCopy,
        cluster.random.nextBoolean());
  }

  /** Returns the log, the stores or all of one of the {@link #lostCopies}, which must exist. */
  final void returnLostCopy() {
    DiskCopy copy = cluster.scheduler.drawElement(lostCopies);
    switch (cluster.random.nextInt(6)) {
      case 0 -> installStores(copy);
      case 1 -> installCopies(createEmptyCopy(), copy, /* isDetected= */ false);
      case 2 -> installCopies(copy, createCopy(), /* isDetected= */ false);
      case 3 -> installCopies(copy, copy, cluster.random.nextBoolean());
      default -> {
        installCopies(copy, copy, /* isDetected= */ false);
        setMarkers(this::isKnownAsLost);
      }
    }
  }

  /**
   * A marker that is wrong can be detected only by a conflict, and only by a peer with the branch.
   */
  private boolean isKnownAsLost(int shard) {
    ShardChecker checker = cluster.checkers.get(shard);
    return !checker.isCommitted(images[shard].storedEntries)
        && cluster.servers.stream()
            .filter(peer -> !peer.equals(server))
            .map(peer -> peer.disk.images[shard])
            .noneMatch(image -> image != null && checker.predatesLoss(image));
  }

  /** Sets markers that the disk has not earned. */
  void setMarkers(IntPredicate shardFilter) {
    for (int shard = 0; shard < images.length; shard++) {
      if (images[shard] != null
          && !images[shard].hardState.hasLostRecords()
          && shardFilter.test(shard)) {
        images[shard].hasMarker = true;
      }
    }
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
      if (write instanceof Write.MarkJoined
          && !cluster.checkers.get(write.shard()).isRecovering()) {
        cluster.promiseCheckers.get(write.shard()).checkJoin(server, images[write.shard()]);
        cluster.rejoinCheckers.get(write.shard()).checkJoin(server);
      }
    }
  }
}
