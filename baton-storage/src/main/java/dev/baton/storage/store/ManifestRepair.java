package dev.baton.storage.store;

import static dev.baton.storage.file.FileOperations.SECTOR_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a power loss, any sectors of the last append to a MANIFEST can read as zeros. RocksDB drops
 * an append that is cut off. But it reports most zeros as corruption, and skips those before the
 * end of a block, so that it can recover only some column families of an atomic flush. See
 * journal/bugs/T-partial-flush.md.
 */
final class ManifestRepair {
  private static final Logger logger = LoggerFactory.getLogger(ManifestRepair.class);

  /** No record crosses the end of a block. A remainder that is shorter than a header is padding. */
  static final int BLOCK_BYTES = 32 << 10;

  /** The checksum of the type and the payload (4 bytes), the payload's size (2) and the type. */
  static final int HEADER_BYTES = 7;

  private static final int TYPE_OFFSET = HEADER_BYTES - 1;
  private static final int CHECKSUM_MASK_ROTATION = 15;
  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;
  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  private ManifestRepair() {}

  /**
   * Truncates each MANIFEST at its first invalid record, if a sector of that record holds only
   * zeros. Other damage is left for RocksDB to report.
   */
  static void truncateTornAppend(Path storeDirectory) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(storeDirectory, "MANIFEST-*")) {
      for (Path file : files) {
        truncateFile(file);
      }
    } catch (NoSuchFileException _) {
      // RocksDB creates the directory of a new store.
    } catch (IOException | DirectoryIteratorException e) {
      logger.warn("Cannot check the MANIFEST in {} for a torn write", storeDirectory, e);
    }
  }

  /** Returns the end of the record at {@code offset} according to its header. */
  static int getRecordEnd(byte[] block, int offset) {
    return offset
        + HEADER_BYTES
        + ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getChar(offset + Integer.BYTES);
  }

  /** Returns the checksum that the header of the record at {@code offset} must hold. */
  static int computeChecksum(byte[] block, int offset) {
    var checksum = new CRC32C();
    checksum.update(
        block, offset + TYPE_OFFSET, getRecordEnd(block, offset) - offset - TYPE_OFFSET);
    return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_MASK_ROTATION)
        + CHECKSUM_MASK_DELTA;
  }

  private static void truncateFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      for (long blockOffset = 0; blockOffset < channel.size(); blockOffset += BLOCK_BYTES) {
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, channel.size() - blockOffset)];
        FileOperations.readFully(channel, blockOffset, ByteBuffer.wrap(block));
        for (int offset = 0; offset + HEADER_BYTES <= block.length; ) {
          if (!isRecordValid(block, offset)) {
            if (hasZeroSector(block, offset)) {
              long endOffset = blockOffset + offset;
              logger.warn(
                  "Truncating file={} at offset={}, where a write was torn", file, endOffset);
              channel.truncate(endOffset);
            }
            return;
          }
          offset = getRecordEnd(block, offset);
        }
      }
    }
  }

  private static boolean isRecordValid(byte[] block, int offset) {
    return getRecordEnd(block, offset) <= block.length
        && ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getInt(offset)
            == computeChecksum(block, offset);
  }

  /** The record's first sector counts from {@code offset} on, because an append may start there. */
  private static boolean hasZeroSector(byte[] block, int offset) {
    int recordEndOffset = Math.min(getRecordEnd(block, offset), block.length);
    for (int startOffset = offset; startOffset < recordEndOffset; ) {
      int endOffset = Math.min((startOffset / SECTOR_BYTES + 1) * SECTOR_BYTES, block.length);
      if (Arrays.equals(block, startOffset, endOffset, ZERO_SECTOR, 0, endOffset - startOffset)) {
        return true;
      }
      startOffset = endOffset;
    }
    return false;
  }
}
