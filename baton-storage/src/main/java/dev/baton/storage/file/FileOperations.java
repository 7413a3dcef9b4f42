package dev.baton.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Complete positional reads and writes, and durable directory changes. */
public final class FileOperations {
  /** The smallest unit that a disk writes atomically. */
  public static final int SECTOR_BYTES = 512;

  private FileOperations() {}

  /** Fills {@code target} from {@code offset}. */
  public static void readFully(FileChannel channel, long offset, ByteBuffer target)
      throws IOException {
    long endOffset = offset + target.remaining();
    while (target.hasRemaining()) {
      if (channel.read(target, endOffset - target.remaining()) < 0) {
        throw new EOFException("The file ends before offset=" + endOffset);
      }
    }
  }

  /** Writes the remainder of {@code source} at {@code offset}. */
  public static void writeFully(FileChannel channel, long offset, ByteBuffer source)
      throws IOException {
    long endOffset = offset + source.remaining();
    while (source.hasRemaining()) {
      channel.write(source, endOffset - source.remaining());
    }
  }

  /** Makes the creation, renaming and deletion of the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Durably creates {@code directory} and its missing ancestors. */
  public static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /** Deletes {@code directory} with its contents, if it exists. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Locks a file until {@code channel} is closed, or throws with {@code failureMessage}. */
  public static void lockFile(FileChannel channel, String failureMessage) throws IOException {
    try {
      if (channel.tryLock() == null) {
        throw new IOException(failureMessage);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(failureMessage, e);
    }
  }
}
