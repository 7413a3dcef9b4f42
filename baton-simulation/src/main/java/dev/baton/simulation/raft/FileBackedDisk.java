package dev.baton.simulation.raft;

import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * A disk whose replicas recover and read from the real log. The images remain the checkers' view,
 * and each recovery must agree with them.
 */
final class FileBackedDisk extends SimulatedDisk {
  private final LogFiles files;

  FileBackedDisk(SimulatedCluster cluster, SimulatedServer server, LongConsumer syncListener) {
    super(cluster, server, syncListener);
    files = new LogFiles(cluster.shardCount, cluster.random);
  }

  @Override
  StoredLog openShard(int shard) {
    if (images[shard] == null) {
      // A discarded log keeps the term and the vote.
      images[shard] = files.readImage(shard);
    }
    return files.describeLog(shard);
  }

  @Override
  void deleteShard(int shard) {
    super.deleteShard(shard);
    files.discardLog(shard);
  }

  @Override
  List<Entry> readEntries(int shard, long firstIndex, long lastIndex, long maxBytes) {
    return files.readEntries(shard, firstIndex, lastIndex, maxBytes);
  }

  @Override
  void releaseEntries(int shard, long index) {
    super.releaseEntries(shard, index);
    files.releaseEntries(shard, index);
  }

  @Override
  void saveWrites(List<Write> writes) {
    files.saveWrites(writes);
    super.saveWrites(writes);
  }

  /** The recovered log must hold all synced records, and a prefix of the others. */
  @Override
  void crashDuringWrites(List<Write> writes) {
    files.crashDuringWrites(writes);
    List<ShardImage> recovered = readImages();
    for (Write write : writes) {
      for (Write part : splitIntoRecords(write)) {
        boolean isSaved =
            part instanceof Write.MarkJoined
                ? recovered.get(part.shard()).hasMarker
                : !matchesImages(recovered);
        if (isSaved) {
          super.saveWrites(List.of(part));
        }
      }
    }
    checkRecovery(matchesImages(recovered), "is no prefix of its writes");
    adoptLog(recovered);
  }

  @Override
  void clearMarkers() {
    super.clearMarkers();
    files.rebootMachine();
    List<ShardImage> recovered = readImages();
    checkRecovery(matchesImages(recovered), "has changed in a reboot");
    adoptLog(recovered);
  }

  @Override
  DiskCopy createCopy() {
    DiskCopy copy = super.createCopy();
    return new DiskCopy(copy.images(), copy.records(), files.copyFiles());
  }

  @Override
  void installLog(DiskCopy copy, boolean isDetected) {
    files.replaceFiles(copy.files(), /* keepsMarker= */ isDetected);
    List<ShardImage> recovered = readImages();
    checkRecovery(recovered.stream().noneMatch(image -> image.hasMarker), "hides its replacement");
    super.installLog(copy, isDetected);
    adoptLog(recovered);
  }

  @Override
  void loseRecords() {
    if (cluster.random.nextInt(3) == 0) {
      super.loseRecords();
      return;
    }
    files.damageFile();
    List<ShardImage> recovered = readImages();
    for (int shard = 0; shard < images.length; shard++) {
      checkRecovery(
          images[shard] == null
              || recovered.get(shard).hardState.hasLostRecords()
              || images[shard].hasSamePromises(recovered.get(shard)),
          "hides its damage");
    }
    adoptLog(recovered);
  }

  /**
   * The marker file covers all shards, so the real log cannot vouch for some of a returned copy.
   */
  @Override
  void setMarkers(IntPredicate shardFilter) {}

  @Override
  void close() {
    files.close();
  }

  private void adoptLog(List<ShardImage> recovered) {
    for (int shard = 0; shard < images.length; shard++) {
      if (images[shard] != null) {
        recovered.get(shard).copyStore(images[shard]);
        images[shard] = recovered.get(shard);
      }
    }
  }

  private List<Write> splitIntoRecords(Write write) {
    int shard = write.shard();
    var parts = new ArrayList<Write>();
    if (write instanceof Write.AppendEntries append) {
      append.entries().forEach(entry -> parts.add(new Write.AppendEntries(shard, List.of(entry))));
      return parts;
    }
    if (write instanceof Write.SaveHardState save) {
      HardState earlier = images[shard].hardState;
      HardState later = save.hardState();
      parts.add(
          new Write.SaveHardState(
              shard,
              new HardState(
                  later.term(),
                  later.votedFor(),
                  later.commitIndex(),
                  earlier.hasLostRecords(),
                  earlier.lossTerms())));
    }
    parts.add(write);
    return parts;
  }

  private List<ShardImage> readImages() {
    return IntStream.range(0, images.length).mapToObj(files::readImage).toList();
  }

  private boolean matchesImages(List<ShardImage> recovered) {
    return IntStream.range(0, images.length)
        .allMatch(
            shard -> images[shard] == null || images[shard].isRecoveredAs(recovered.get(shard)));
  }

  private void checkRecovery(boolean holds, String problem) {
    if (!holds) {
      throw new InvariantViolation("LogRecovery", "The log of " + server.name + " " + problem);
    }
  }
}
