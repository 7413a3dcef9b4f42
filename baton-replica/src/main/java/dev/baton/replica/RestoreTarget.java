package dev.baton.replica;

import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A data directory that a restore is filling. No server accepts it before {@link #finishRestore},
 * and closing it before that leaves it as it was found.
 */
public final class RestoreTarget implements Closeable {
  private final Path root;
  private final boolean isRootCreated;
  private final DataDirectory directory;
  private boolean isFinished;

  /** {@code root} must be absent or empty, or hold an interrupted restore. */
  public RestoreTarget(Path root, String clusterName, String nodeName, int shardCount)
      throws IOException {
    this.root = root;
    isRootCreated = Files.notExists(root);
    if (!isRootCreated && Files.notExists(getRestoreFile()) && !listEntries().isEmpty()) {
      throw new IOException(
          "The data directory %s is not empty. Move it away, and keep it until the restored cluster runs."
              .formatted(root));
    }
    directory = DataDirectory.lockDirectory(root);
    try {
      deleteContents();
      Files.write(getRestoreFile(), new byte[0]);
      FileOperations.syncDirectory(root);
      directory.writeIdentity(clusterName, nodeName, shardCount);
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  public Path getStoreDirectory(int shard) {
    return directory.getShardDirectory(shard).resolve("state");
  }

  /**
   * Lets a server use the directory.
   *
   * @param founderId see {@link Journal#getFounderId}. The membership must list it, so that the
   *     empty log counts as new.
   */
  public void finishRestore(long founderId) throws IOException {
    directory.writeFounderId(founderId);
    FileOperations.syncDirectory(root);
    Files.delete(getRestoreFile());
    FileOperations.syncDirectory(root);
    isFinished = true;
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      if (!isFinished) {
        deleteContents();
        Files.delete(root.resolve(DataDirectory.LOCK_FILE_NAME));
        Files.delete(getRestoreFile());
        if (isRootCreated) {
          Files.delete(root);
        }
      }
    }
  }

  private Path getRestoreFile() {
    return root.resolve(DataDirectory.RESTORE_FILE_NAME);
  }

  private void deleteContents() throws IOException {
    for (Path entry : listEntries()) {
      if (!entry.equals(getRestoreFile())) {
        FileOperations.deleteDirectory(entry);
      }
    }
  }

  /** The root of a file system has lost+found. */
  private List<Path> listEntries() throws IOException {
    try (Stream<Path> entries = Files.list(root)) {
      return entries
          .filter(entry -> !entry.endsWith("lost+found"))
          .filter(entry -> !entry.endsWith(DataDirectory.LOCK_FILE_NAME))
          .toList();
    }
  }
}
