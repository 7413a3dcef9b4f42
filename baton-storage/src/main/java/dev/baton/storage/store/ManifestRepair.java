package dev.baton.storage.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file system can save a file's new size before its data. RocksDB drops a MANIFEST record that is
 * cut off, but reports one that ends in sectors of zeros as corruption.
 */
final class ManifestRepair {
  private static final Logger logger = LoggerFactory.getLogger(ManifestRepair.class);

  private ManifestRepair() {}

  /**
   * Removes the trailing sectors of zeros from each MANIFEST, and returns whether there were any. A
   * valid record can end in zeros too, so the store must have failed to open.
   */
  static boolean truncateZeroSectors(Path storeDirectory) {
    boolean isTruncated = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(storeDirectory, "MANIFEST-*")) {
      for (Path file : files) {
        isTruncated |= truncateFile(file);
      }
    } catch (IOException | DirectoryIteratorException e) {
      logger.warn("Cannot check the MANIFEST in {} for a torn write", storeDirectory, e);
    }
    return isTruncated;
  }

  private static boolean truncateFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      long endOffset = channel.size();
      while (endOffset > 0) {
        int sectorBytes = Math.floorMod(endOffset - 1, FileOperations.SECTOR_BYTES) + 1;
        ByteBuffer sector = ByteBuffer.allocate(sectorBytes);
        FileOperations.readFully(channel, endOffset - sectorBytes, sector);
        if (!Arrays.equals(sector.array(), new byte[sectorBytes])) {
          break;
        }
        endOffset -= sectorBytes;
      }
      if (endOffset == channel.size()) {
        return false;
      }
      logger.warn("Truncating file={} at offset={}, where a write was torn", file, endOffset);
      channel.truncate(endOffset);
      return true;
    }
  }
}
