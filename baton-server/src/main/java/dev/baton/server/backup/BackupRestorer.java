package dev.baton.server.backup;

import dev.baton.protocol.Membership;
import dev.baton.replica.Journal;
import dev.baton.replica.RestoreTarget;
import dev.baton.replica.backup.RestoredStore;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.MembershipFile;
import dev.baton.server.membership.Placement;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds stores from one backup, for a server's data directory or to verify them. */
public record BackupRestorer(BackupReader directory, BackupManifest manifest) {
  private static final int THREAD_COUNT = 4;

  /** The stores that were built. */
  public record Result(int shardCount, long liveTaskCount) {}

  @FunctionalInterface
  private interface ShardAction {
    /** Returns the number of live tasks. */
    int processShard(int shard, StoreResources resources) throws IOException;
  }

  @FunctionalInterface
  private interface StoreAction {
    int processStore() throws IOException;
  }

  /**
   * Selects backup {@code number}. If that is null, it selects the backup for which {@code
   * clusterId} was generated, and otherwise the latest.
   */
  public static BackupRestorer selectBackup(
      BackupReader directory, @Nullable Integer number, @Nullable String clusterId)
      throws IOException {
    if (number == null && clusterId != null) {
      for (int candidate : directory.listNumbers().reversed()) {
        try {
          BackupManifest manifest = directory.readManifest(candidate);
          if (manifest.hasGenerated(clusterId)) {
            return new BackupRestorer(directory, manifest);
          }
        } catch (IOException _) {
          // A damaged manifest must not prevent the restore of another backup.
        }
      }
    }
    return new BackupRestorer(
        directory,
        directory.readManifest(number == null ? directory.listNumbers().getLast() : number));
  }

  /** Fills {@code dataDirectory} for {@code nodeName}. After a failure it is as it was found. */
  public Result restoreNode(ClusterConfig config, String nodeName, Path dataDirectory)
      throws IOException, InterruptedException {
    String name = config.getNode(nodeName).name();
    long clusterId = checkConfig(config);
    checkBackup();
    // Every server derives the same membership. A founder ID is never 0.
    Membership membership =
        InitialMembership.createProposal(config.nodes(), config.shardCount()).toBuilder()
            .setVersion(1)
            .setClusterId(clusterId)
            .addFounderIds(clusterId | 1)
            .build();
    var placement = new Placement(membership);
    List<Integer> shards = placement.listShards(name);
    try (var target =
        new RestoreTarget(dataDirectory, config.clusterName(), name, config.shardCount())) {
      checkFreeSpace(dataDirectory, shards);
      Result result =
          processShards(
              shards,
              (shard, resources) -> {
                var store = new RestoredStore(target.getStoreDirectory(shard), resources);
                return buildStore(
                    shard, store, () -> store.startLineage(placement.getReplicaNames(shard)));
              });
      new MembershipFile(dataDirectory).writeMembership(membership);
      target.finishRestore(membership.getFounderIds(0));
      return result;
    }
  }

  /** Builds each store under {@code workDirectory}, reads all its contents and deletes it. */
  public Result verifyBackup(Path workDirectory) throws IOException, InterruptedException {
    checkBackup();
    return processShards(
        IntStream.range(0, manifest.shards().size()).boxed().toList(),
        (shard, resources) -> {
          var store =
              new RestoredStore(
                  Files.createTempDirectory(workDirectory, "baton-verify-"), resources);
          try {
            return buildStore(shard, store, store::verifyContents);
          } finally {
            FileOperations.deleteDirectory(store.directory());
          }
        });
  }

  private int buildStore(int shard, RestoredStore store, StoreAction action) throws IOException {
    directory.extractStore(manifest, shard, store.directory());
    try {
      return action.processStore();
    } catch (IOException e) {
      throw new IOException(
          "Cannot use shard=%d of backup %d, which node=%s supplied: %s"
              .formatted(
                  shard,
                  manifest.number(),
                  manifest.shards().get(shard).nodeName(),
                  e.getMessage()),
          e);
    }
  }

  /** Returns the new cluster ID. */
  private long checkConfig(ClusterConfig config) throws IOException {
    if (!config.clusterName().equals(manifest.clusterName())
        || config.shardCount() != manifest.shards().size()) {
      throw new IOException(
          "Backup %d is of cluster_name=%s with shard_count=%d, but the configuration has cluster_name=%s and shard_count=%d."
              .formatted(
                  manifest.number(),
                  manifest.clusterName(),
                  manifest.shards().size(),
                  config.clusterName(),
                  config.shardCount()));
    }
    Long clusterId = config.findClusterId();
    if (clusterId == null || !manifest.hasGenerated(String.valueOf(config.clusterId()))) {
      throw new IOException(
          "A restored cluster needs a new ID, so that it refuses the old disks. To restore backup %d of %s, set `cluster_id: \"%s\"` in the configuration of every server, and repeat the command."
              .formatted(manifest.number(), manifest.time(), manifest.generateClusterId()));
    }
    return clusterId;
  }

  private void checkBackup() throws IOException {
    if (manifest.directoryFormat() != Journal.DIRECTORY_FORMAT) {
      throw new IOException(
          "Backup %d has directory_format=%d, expected %d. Use the release that wrote it."
              .formatted(manifest.number(), manifest.directoryFormat(), Journal.DIRECTORY_FORMAT));
    }
    directory.checkCompleteness(manifest);
  }

  private void checkFreeSpace(Path dataDirectory, List<Integer> shards) throws IOException {
    long requiredBytes =
        shards.stream()
            .flatMap(shard -> manifest.shards().get(shard).files().stream())
            .mapToLong(StoredFile::sizeBytes)
            .sum();
    long freeBytes = Files.getFileStore(dataDirectory).getUsableSpace();
    if (requiredBytes > freeBytes) {
      throw new IOException(
          "The data directory %s has %d free bytes, and the restore needs %d."
              .formatted(dataDirectory, freeBytes, requiredBytes));
    }
  }

  private static Result processShards(List<Integer> shards, ShardAction action)
      throws IOException, InterruptedException {
    try (var resources = new StoreResources()) {
      List<Integer> liveTaskCounts =
          ParallelCalls.mapItems(
              shards, THREAD_COUNT, shard -> action.processShard(shard, resources));
      return new Result(shards.size(), liveTaskCounts.stream().mapToLong(Integer::longValue).sum());
    }
  }
}
