package dev.baton.storage.store;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one shard's history files, and removes garbage from the sealed ones. It is thread-safe. */
final class HistoryFiles implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(HistoryFiles.class);
  private static final String FILE_PREFIX = "history-";
  private static final String REWRITTEN_FILE_NAME = "history.tmp";
  private static final int MAX_OPEN_FILE_COUNT = 128;
  private static final int ZERO_BUFFER_BYTES = 64 << 10;

  private final SequencedMap<Integer, HistoryFile> openFiles =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final Path directory;
  private final Disk disk;

  HistoryFiles(Path directory, Disk disk) {
    this.directory = directory;
    this.disk = disk;
  }

  static Path getPath(Path directory, int fileNumber) {
    return directory.resolve(FILE_PREFIX + fileNumber);
  }

  /** Deletes an unfinished rewrite, and the files from {@code firstFileNumber} on. */
  void deleteUnlistedFiles(int firstFileNumber) throws IOException {
    disk.deleteFile(directory.resolve(REWRITTEN_FILE_NAME));
    for (int fileNumber : listFileNumbers()) {
      if (fileNumber >= firstFileNumber) {
        disk.deleteFile(getPath(directory, fileNumber));
      }
    }
    disk.syncDirectory(directory);
  }

  List<Integer> listFileNumbers() throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith(FILE_PREFIX))
        .flatMap(name -> Stream.ofNullable(Ints.tryParse(name.substring(FILE_PREFIX.length()))))
        .sorted()
        .toList();
  }

  /** Returns 0 for a file that has been deleted. */
  long getSizeBytes(int fileNumber) {
    return getPath(directory, fileNumber).toFile().length();
  }

  byte[] readBytes(int fileNumber, int originalOffset, int length) throws IOException {
    // An interrupt would close the channel, for other readers too.
    boolean wasInterrupted = Thread.interrupted();
    try {
      while (true) {
        try {
          return getOpenFile(fileNumber).readBytes(originalOffset, length);
        } catch (ClosedChannelException _) {
          // An eviction, a rewrite or an interrupt has closed it meanwhile.
          wasInterrupted |= Thread.interrupted();
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns the uncompressed size of the chunks in a sealed file, or 0 if none is readable. */
  long readRetainedBytes(int fileNumber) throws IOException {
    try (HistoryFile file = openFile(fileNumber)) {
      return file.listRanges().asRanges().stream()
          .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
          .sum();
    } catch (CorruptHistoryException _) {
      return 0;
    }
  }

  /**
   * Durably deletes a sealed file, or replaces it by one without {@code garbage}. A repetition has
   * no further effect. A file with a corrupt header has no readable chunk, and is deleted.
   */
  void removeRanges(int fileNumber, RangeSet<Integer> garbage) throws IOException {
    RangeSet<Integer> retained = TreeRangeSet.create();
    try (HistoryFile file = openFile(fileNumber)) {
      retained.addAll(file.listRanges());
      retained.removeAll(garbage);
      if (!retained.isEmpty()) {
        rewriteFile(fileNumber, new FileRewriter(file, retained, garbage));
      }
    } catch (CorruptHistoryException e) {
      if (getSizeBytes(fileNumber) > 0) {
        logger.error("Deleting {}. {}", getPath(directory, fileNumber), e.getMessage());
      }
    }
    if (retained.isEmpty()) {
      disk.deleteFile(getPath(directory, fileNumber));
      closeFile(fileNumber);
    }
    disk.syncDirectory(directory);
  }

  /**
   * Reads a compressed file, and returns its size if it is intact. Returns 0 for any other file.
   */
  long verifyCompressedFile(int fileNumber) {
    try (HistoryFile file = openFile(fileNumber)) {
      if (file.isOriginal()) {
        return 0;
      }
      file.verifyBlocks();
      return getSizeBytes(fileNumber);
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns false for a file that is rewritten or missing, or has a corrupt header. */
  boolean isOriginal(int fileNumber) throws IOException {
    try (HistoryFile file = openFile(fileNumber)) {
      return file.isOriginal();
    } catch (CorruptHistoryException _) {
      return false;
    }
  }

  /** Returns false if the sealed file is compressed already. */
  boolean compressFile(int fileNumber) throws IOException {
    try (HistoryFile file = openFile(fileNumber)) {
      if (!file.isOriginal() || file.listRanges().isEmpty()) {
        return false;
      }
      rewriteFile(fileNumber, new FileRewriter(file, file.listRanges(), ImmutableRangeSet.of()));
    }
    disk.syncDirectory(directory);
    return true;
  }

  /**
   * Durably overwrites {@code garbage} with zeros, which costs less than a rewrite if it is small.
   * Returns false, and changes nothing, unless the file is an original.
   */
  boolean zeroRanges(int fileNumber, RangeSet<Integer> garbage) throws IOException {
    if (!isOriginal(fileNumber)) {
      return false;
    }
    ByteBuffer zeros = ByteBuffer.allocate(ZERO_BUFFER_BYTES);
    try (FileChannel channel = disk.openForWriting(getPath(directory, fileNumber))) {
      for (Range<Integer> range : garbage.asRanges()) {
        long endOffset = Math.min(range.upperEndpoint(), channel.size());
        for (long offset = range.lowerEndpoint(); offset < endOffset; offset += ZERO_BUFFER_BYTES) {
          disk.writeBytes(
              channel,
              offset,
              zeros.slice(0, (int) Math.min(ZERO_BUFFER_BYTES, endOffset - offset)));
        }
      }
      disk.syncFile(channel);
    }
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    while (!openFiles.isEmpty()) {
      closeFile(openFiles.firstEntry().getKey());
    }
  }

  private void rewriteFile(int fileNumber, FileRewriter rewriter) throws IOException {
    Path rewrittenFile = directory.resolve(REWRITTEN_FILE_NAME);
    try {
      try (FileChannel target = disk.openForWriting(rewrittenFile)) {
        rewriter.writeFile(disk, target.truncate(0));
        disk.syncFile(target);
      }
      disk.replaceFile(rewrittenFile, getPath(directory, fileNumber));
      closeFile(fileNumber);
    } finally {
      disk.deleteFile(rewrittenFile);
    }
  }

  private HistoryFile openFile(int fileNumber) throws IOException {
    return HistoryFile.openFile(getPath(directory, fileNumber));
  }

  private synchronized HistoryFile getOpenFile(int fileNumber) throws IOException {
    HistoryFile file = openFiles.get(fileNumber);
    if (file != null && file.isOpen()) {
      return file;
    }
    if (openFiles.size() >= MAX_OPEN_FILE_COUNT) {
      closeFile(openFiles.firstEntry().getKey());
    }
    file = openFile(fileNumber);
    openFiles.put(fileNumber, file);
    return file;
  }

  private synchronized void closeFile(int fileNumber) throws IOException {
    HistoryFile file = openFiles.remove(fileNumber);
    if (file != null) {
      file.close();
    }
  }
}
