package dev.baton.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.function.Executable;
import org.rocksdb.AbstractEventListener;

/**
 * Fails every operation from a given one on, and can then discard what was not synced. The writes
 * and syncs of the database count too. They do not fail, and are reverted afterward.
 */
final class CrashingDisk extends Disk {
  private final Map<FileChannel, Path> filesByChannel = new HashMap<>();

  /** The durable contents of each file that has been opened for writing. */
  private final Map<Path, byte[]> syncedContents = new HashMap<>();

  /** The actions that revert the directory changes since its last sync. */
  private final Deque<Executable> undoActions = new ArrayDeque<>();

  private final DatabaseFiles databaseFiles;
  private int remainingOperationCount;

  CrashingDisk(Path directory, int operationCount) {
    databaseFiles = new DatabaseFiles(directory, this, this::tryOperation);
    remainingOperationCount = operationCount;
  }

  synchronized boolean hasCrashed() {
    return remainingOperationCount < 0;
  }

  synchronized void failNextOperation() {
    remainingOperationCount = 0;
  }

  /** The store must be closed. A file system can persist names and contents independently. */
  synchronized void cutPower(boolean revertsDirectory) throws Throwable {
    if (hasCrashed()) {
      databaseFiles.restoreFiles(/* keepsTornWrites= */ !revertsDirectory);
    }
    databaseFiles.close();
    while (revertsDirectory && !undoActions.isEmpty()) {
      undoActions.removeLast().execute();
    }
    for (Map.Entry<Path, byte[]> file : syncedContents.entrySet()) {
      if (Files.exists(file.getKey())) {
        Files.write(file.getKey(), file.getValue());
      }
    }
  }

  @Override
  List<AbstractEventListener> listDatabaseListeners() {
    return List.of(databaseFiles);
  }

  @Override
  synchronized FileChannel openForWriting(Path file) throws IOException {
    countOperation();
    if (Files.exists(file)) {
      syncedContents.putIfAbsent(file, Files.readAllBytes(file));
    } else {
      syncedContents.put(file, new byte[0]);
      undoActions.add(() -> Files.deleteIfExists(file));
    }
    FileChannel channel = super.openForWriting(file);
    filesByChannel.put(channel, file);
    return channel;
  }

  @Override
  synchronized void writeBytes(FileChannel channel, long offset, ByteBuffer source)
      throws IOException {
    if (remainingOperationCount == 0) {
      super.writeBytes(channel, offset, source.slice(source.position(), source.remaining() / 2));
    }
    countOperation();
    super.writeBytes(channel, offset, source);
  }

  @Override
  synchronized void syncFile(FileChannel channel) throws IOException {
    countOperation();
    Path file = filesByChannel.get(channel);
    syncedContents.put(file, Files.readAllBytes(file));
  }

  @Override
  synchronized void syncDirectory(Path directory) throws IOException {
    countOperation();
    undoActions.clear();
  }

  @Override
  synchronized void replaceFile(Path source, Path target) throws IOException {
    countOperation();
    recordRemoval(target);
    super.replaceFile(source, target);
    syncedContents.put(target, syncedContents.remove(source));
  }

  @Override
  synchronized void deleteFile(Path file) throws IOException {
    countOperation();
    if (Files.exists(file)) {
      recordRemoval(file);
    }
    super.deleteFile(file);
  }

  private void recordRemoval(Path file) throws IOException {
    byte[] contents = syncedContents.getOrDefault(file, Files.readAllBytes(file));
    undoActions.add(
        () -> {
          Files.write(file, contents);
          syncedContents.put(file, contents);
        });
  }

  private boolean tryOperation() {
    if (--remainingOperationCount == -1) {
      databaseFiles.saveFiles();
    }
    return !hasCrashed();
  }

  private void countOperation() throws IOException {
    if (!tryOperation()) {
      throw new IOException("Injected crash");
    }
  }
}
