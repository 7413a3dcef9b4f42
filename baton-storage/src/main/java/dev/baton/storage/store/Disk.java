package dev.baton.storage.store;

import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.rocksdb.AbstractEventListener;

/** Every change to the files of a store, so that a test can interrupt each one. */
class Disk {
  /** Returns the listeners that observe the writes and syncs of the database. */
  List<AbstractEventListener> listDatabaseListeners() {
    return List.of();
  }

  FileChannel openForWriting(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  void writeBytes(FileChannel channel, long offset, ByteBuffer source) throws IOException {
    FileOperations.writeFully(channel, offset, source);
  }

  void syncFile(FileChannel channel) throws IOException {
    channel.force(false);
  }

  void syncDirectory(Path directory) throws IOException {
    FileOperations.syncDirectory(directory);
  }

  void replaceFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  void deleteFile(Path file) throws IOException {
    Files.deleteIfExists(file);
  }
}
