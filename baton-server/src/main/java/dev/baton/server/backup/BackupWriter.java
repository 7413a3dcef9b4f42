package dev.baton.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.MoreFiles;
import dev.baton.replica.backup.BackupService;
import dev.baton.server.backup.BackupManifest.ShardCopy;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds one backup to a directory, which it locks. Several threads may call {@link #storeFile}.
 *
 * <p>Invariant: a file gets its name only when it is complete and durable, and a manifest only
 * after all its files. So an interruption damages no backup, and the next one reuses those files.
 */
public final class BackupWriter implements Closeable {
  /** The cluster that is being copied. */
  public record Origin(String clusterName, String clusterId, int directoryFormat) {}

  /** Reads one file of a checkpoint. */
  @FunctionalInterface
  public interface FrameSource {
    /** Returns up to {@link BackupService#CHUNK_BYTES} from {@code offset} on, compressed. */
    byte[] readFrame(long offset) throws InterruptedException;
  }

  private final BackupReader directory;
  private final Origin origin;
  private final FileChannel lockChannel;
  private final Map<Path, StoredFile> knownFilesByPath = new ConcurrentHashMap<>();
  private @Nullable BackupManifest previous;

  /** {@code root} must be absent or empty, or hold backups of {@code origin}. */
  public BackupWriter(Path root, Origin origin, Consumer<String> warningConsumer)
      throws IOException {
    this.origin = origin;
    directory = new BackupReader(root);
    createDirectory();
    lockChannel = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      FileOperations.lockFile(lockChannel, "Another backup is writing to %s.".formatted(root));
      loadPreviousBackup(warningConsumer);
    } catch (IOException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Returns the server whose files of {@code shard} the previous backup holds. */
  public Optional<String> findPreviousSource(int shard) {
    return Optional.ofNullable(previous).map(manifest -> manifest.shards().get(shard).nodeName());
  }

  /** Copies a file from {@code source}, unless the directory has it. */
  public StoredFile storeFile(int shard, String id, String name, long sizeBytes, FrameSource source)
      throws IOException, InterruptedException {
    Path path = directory.getFilePath(shard, id);
    StoredFile file = Files.exists(path) ? findIntactFile(path, id, name) : null;
    if (file == null || file.sizeBytes() != sizeBytes) {
      FileOperations.createDirectory(directory.getShardDirectory(shard));
      Path temporaryPath = path.resolveSibling(id + ".tmp");
      try (FileChannel channel =
          FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE)) {
        for (long offset = 0; offset < sizeBytes; offset += BackupService.CHUNK_BYTES) {
          FileOperations.writeFully(
              channel, channel.size(), ByteBuffer.wrap(source.readFrame(offset)));
        }
        channel.force(true);
      }
      // This checks the checksum that the server has computed for each frame.
      file = BackupReader.readFile(temporaryPath, id, name, OutputStream.nullOutputStream());
      if (file.sizeBytes() != sizeBytes) {
        throw new IOException(
            "Received %d bytes of file=%s of shard=%d, expected %d."
                .formatted(file.sizeBytes(), name, shard, sizeBytes));
      }
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }
    knownFilesByPath.put(path, file);
    return file;
  }

  /** Completes the backup. */
  public BackupManifest writeManifest(Instant time, List<ShardCopy> shards) throws IOException {
    for (int shard = 0; shard < shards.size(); shard++) {
      FileOperations.syncDirectory(directory.getShardDirectory(shard));
    }
    int number = directory.scanNumbers().stream().reduce(0, Math::max) + 1;
    var manifest =
        new BackupManifest(
            number,
            origin.clusterName(),
            origin.clusterId(),
            origin.directoryFormat(),
            time,
            shards);
    Path temporaryPath = directory.getManifestDirectory().resolve("manifest.tmp");
    try (var compressor = new ZstdCompressCtx();
        FileChannel channel = FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE)) {
      byte[] json = BackupReader.MAPPER.writeValueAsBytes(manifest);
      FileOperations.writeFully(
          channel, 0, ByteBuffer.wrap(compressor.setChecksum(true).compress(json)));
      channel.force(true);
    }
    Files.move(temporaryPath, directory.getManifestPath(number), StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncDirectory(directory.getManifestDirectory());
    return manifest;
  }

  /**
   * Deletes all but the newest {@code keptCount} backups and every file that those do not need, and
   * returns the deleted numbers. If one of their manifests is damaged, it deletes nothing.
   */
  public List<Integer> pruneBackups(int keptCount) throws IOException {
    List<Integer> numbers = directory.listNumbers();
    int deletedCount = Math.max(0, numbers.size() - keptCount);
    Set<Path> neededPaths = new HashSet<>();
    int shardCount = 0;
    for (int number : numbers.subList(deletedCount, numbers.size())) {
      List<ShardCopy> shards = directory.readManifest(number).shards();
      shardCount = shards.size();
      for (int shard = 0; shard < shardCount; shard++) {
        for (StoredFile file : shards.get(shard).files()) {
          neededPaths.add(directory.getFilePath(shard, file.id()));
        }
      }
    }
    for (int number : numbers.subList(0, deletedCount)) {
      Files.delete(directory.getManifestPath(number));
    }
    FileOperations.syncDirectory(directory.getManifestDirectory());
    for (int shard = 0; shard < shardCount; shard++) {
      for (Path path : MoreFiles.listFiles(directory.getShardDirectory(shard))) {
        if (!neededPaths.contains(path)) {
          Files.delete(path);
        }
      }
    }
    return numbers.subList(0, deletedCount);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private void createDirectory() throws IOException {
    Path root = directory.root();
    if (Files.notExists(root)) {
      FileOperations.createDirectory(root);
      Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    } else if (Files.notExists(directory.getManifestDirectory())
        && !MoreFiles.listFiles(root).stream().allMatch(path -> path.endsWith("lost+found"))) {
      throw new IOException(
          "The directory %s holds other files than backups. Use an empty one.".formatted(root));
    }
    FileOperations.createDirectory(directory.getManifestDirectory());
  }

  private void loadPreviousBackup(Consumer<String> warningConsumer) throws IOException {
    for (int number : directory.scanNumbers().reversed()) {
      BackupManifest manifest;
      try {
        manifest = directory.readManifest(number);
      } catch (IOException e) {
        warningConsumer.accept(String.valueOf(e.getMessage()));
        continue;
      }
      if (!manifest.clusterId().equals(origin.clusterId())) {
        throw new IOException(
            "The directory %s holds backups of cluster_name=%s with cluster_id=%s, but this is cluster_id=%s. Use another directory, also after a restore."
                .formatted(
                    directory.root(),
                    manifest.clusterName(),
                    manifest.clusterId(),
                    origin.clusterId()));
      }
      for (int shard = 0; shard < manifest.shards().size(); shard++) {
        for (StoredFile file : manifest.shards().get(shard).files()) {
          knownFilesByPath.put(directory.getFilePath(shard, file.id()), file);
        }
      }
      previous = manifest;
      return;
    }
  }

  /** A file of the previous backup is not read again. That of an interrupted one is. */
  private @Nullable StoredFile findIntactFile(Path path, String id, String name) {
    StoredFile known = knownFilesByPath.get(path);
    try {
      return known != null && known.storedBytes() == Files.size(path)
          ? known
          : BackupReader.readFile(path, id, name, OutputStream.nullOutputStream());
    } catch (IOException _) {
      return null;
    }
  }
}
