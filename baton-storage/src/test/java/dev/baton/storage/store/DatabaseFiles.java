package dev.baton.storage.store;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FileOperationInfo;

/** Follows the writes and syncs of RocksDB, and can return its files to an earlier moment. */
final class DatabaseFiles extends AbstractEventListener {
  private final Map<Path, Long> syncedSizes = new HashMap<>();
  private final Map<Path, byte[]> savedContents = new HashMap<>();
  private final Map<Path, Long> savedSyncedSizes = new HashMap<>();
  private final Path directory;
  private final Object lock;
  private final Runnable operationListener;

  /** {@code operationListener} runs under {@code lock}, after each write and each sync. */
  DatabaseFiles(Path directory, Object lock, Runnable operationListener) {
    super(
        EnabledEventCallback.SHOULD_BE_NOTIFIED_ON_FILE_IO,
        EnabledEventCallback.ON_FILE_WRITE_FINISH,
        EnabledEventCallback.ON_FILE_SYNC_FINISH);
    this.directory = directory;
    this.lock = lock;
    this.operationListener = operationListener;
  }

  @Override
  public boolean shouldBeNotifiedOnFileIO() {
    return true;
  }

  @Override
  public void onFileWriteFinish(FileOperationInfo operation) {
    synchronized (lock) {
      // RocksDB appends only to files that it has just created.
      syncedSizes.putIfAbsent(Path.of(operation.getPath()), 0L);
      operationListener.run();
    }
  }

  @Override
  public void onFileSyncFinish(FileOperationInfo operation) {
    synchronized (lock) {
      Path file = Path.of(operation.getPath());
      syncedSizes.put(file, file.toFile().length());
      operationListener.run();
    }
  }

  /** Must run under the lock. */
  void saveFiles() {
    savedSyncedSizes.putAll(syncedSizes);
    try {
      for (Path file : listFiles()) {
        try {
          savedContents.put(file, Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
          // The file was obsolete.
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restores the saved files with all their synced bytes, and half or none of the others. */
  void restoreFiles(boolean keepsTornWrites) throws IOException {
    for (Path file : listFiles()) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : savedContents.entrySet()) {
      long writtenBytes = file.getValue().length;
      long syncedBytes = savedSyncedSizes.getOrDefault(file.getKey(), writtenBytes);
      long sizeBytes = keepsTornWrites ? (syncedBytes + writtenBytes) / 2 : syncedBytes;
      Files.write(file.getKey(), Arrays.copyOf(file.getValue(), (int) sizeBytes));
    }
  }

  private List<Path> listFiles() throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> !file.getFileName().toString().startsWith("history"))
        .toList();
  }
}
