package dev.baton.storage.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compresses the sealed history files, except the newest ones. One thread at a time uses it. */
final class FileCompressor {
  private static final Logger logger = LoggerFactory.getLogger(FileCompressor.class);

  private record SealedFile(int fileNumber, long sizeBytes) {}

  private final Deque<SealedFile> recentFiles = new ArrayDeque<>();
  private final Deque<Integer> dueFileNumbers = new ArrayDeque<>();
  private final HistoryFiles files;
  private long recentBytes;

  FileCompressor(HistoryFiles files) {
    this.files = files;
  }

  /** Must be called in ascending order of {@code fileNumber}. */
  void addFile(int fileNumber, long sizeBytes) {
    recentFiles.add(new SealedFile(fileNumber, sizeBytes));
    recentBytes += sizeBytes;
  }

  void removeFile(int fileNumber) {
    if (recentFiles.removeIf(file -> file.fileNumber() == fileNumber)) {
      recentBytes = recentFiles.stream().mapToLong(SealedFile::sizeBytes).sum();
    }
  }

  /**
   * Compresses the oldest original file that is not within the newest {@code maxRecentBytes}, and
   * returns its number, or 0 if there was none. After a failure that file is due last.
   */
  int compressNextFile(long maxRecentBytes) {
    while (recentBytes > maxRecentBytes) {
      SealedFile file = recentFiles.remove();
      recentBytes -= file.sizeBytes();
      dueFileNumbers.add(file.fileNumber());
    }
    for (Integer fileNumber; (fileNumber = dueFileNumbers.poll()) != null; ) {
      try {
        if (files.compressFile(fileNumber)) {
          return fileNumber;
        }
      } catch (CorruptHistoryException _) {
        // The file has been deleted, or will be once its chunks are repaired.
      } catch (IOException e) {
        logger.warn("Cannot compress history file_number={}: {}", fileNumber, e.toString());
        dueFileNumbers.add(fileNumber);
        break;
      }
    }
    return 0;
  }
}
