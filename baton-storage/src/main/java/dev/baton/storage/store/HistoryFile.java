package dev.baton.storage.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Reads one history file by the offsets at which its chunks were appended, so that a rewrite
 * changes no chunk list. It is thread-safe.
 *
 * <p>An original file has {@link #ORIGINAL_MARK}, and then its chunks. A rewritten one has the
 * original bytes in Zstandard blocks, with zeros for the garbage. Its header consists of 4-byte
 * numbers: its own size, a CRC32C of the remainder, the block count, the end of each block in the
 * file, and the start and end of each retained range. A block that retains nothing is empty.
 */
final class HistoryFile implements Closeable {
  static final int ORIGINAL_MARK = 0xba70_0001;
  static final int ORIGINAL_HEADER_BYTES = Integer.BYTES;
  static final int BLOCK_BYTES = 16 << 10;

  private static final int CHECKED_HEADER_OFFSET = 2 * Integer.BYTES;

  private final FileChannel channel;

  /** The start of each block in the file, and the end of the last. Empty for an original file. */
  private final int[] blockOffsets;

  private HistoryFile(FileChannel channel) throws IOException {
    this.channel = channel;
    int headerBytes = readStoredBytes(0, Integer.BYTES).getInt();
    if (headerBytes == ORIGINAL_MARK) {
      blockOffsets = new int[0];
      return;
    }
    IntBuffer header = readHeader(headerBytes);
    blockOffsets = new int[header.get() + 1];
    blockOffsets[0] = headerBytes;
    header.get(blockOffsets, 1, blockOffsets.length - 1);
  }

  static HistoryFile openFile(Path path) throws IOException {
    FileChannel channel;
    try {
      channel = FileChannel.open(path);
    } catch (NoSuchFileException _) {
      throw new CorruptHistoryException(path + " does not exist");
    }
    try {
      return new HistoryFile(channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static int computeHeaderBytes(int blockCount, int rangeCount) {
    return CHECKED_HEADER_OFFSET + Integer.BYTES * (1 + blockCount + 2 * rangeCount);
  }

  static ByteBuffer encodeHeader(int[] blockEndOffsets, Set<Range<Integer>> ranges) {
    int headerBytes = computeHeaderBytes(blockEndOffsets.length, ranges.size());
    ByteBuffer header = ByteBuffer.allocate(headerBytes).position(CHECKED_HEADER_OFFSET);
    IntBuffer numbers = header.asIntBuffer().put(blockEndOffsets.length).put(blockEndOffsets);
    ranges.forEach(range -> numbers.put(range.lowerEndpoint()).put(range.upperEndpoint()));
    return header.clear().putInt(0, headerBytes).putInt(Integer.BYTES, computeChecksum(header));
  }

  boolean isOriginal() {
    return blockOffsets.length == 0;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns the original offsets that the file holds. */
  RangeSet<Integer> listRanges() throws IOException {
    RangeSet<Integer> ranges = TreeRangeSet.create();
    if (isOriginal()) {
      ranges.add(Range.closedOpen(ORIGINAL_HEADER_BYTES, (int) channel.size()));
      return ranges;
    }
    for (IntBuffer header = readHeader(blockOffsets[0]).position(blockOffsets.length);
        header.hasRemaining(); ) {
      ranges.add(Range.closedOpen(header.get(), header.get()));
    }
    return ranges;
  }

  byte[] readBytes(int originalOffset, int length) throws IOException {
    if (isOriginal()) {
      return readStoredBytes(originalOffset, length).array();
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      int offset = originalOffset + bytes.position();
      int blockOffset = offset % BLOCK_BYTES;
      bytes.put(
          decompressBlock(offset / BLOCK_BYTES),
          blockOffset,
          Math.min(bytes.remaining(), BLOCK_BYTES - blockOffset));
    }
    return bytes.array();
  }

  /** Throws unless each block of a rewritten file that retains a chunk matches its checksum. */
  void verifyBlocks() throws IOException {
    RangeSet<Integer> ranges = listRanges();
    for (int index = 0; index + 1 < blockOffsets.length; index++) {
      if (ranges.intersects(getBlockRange(index))) {
        decompressBlock(index);
      }
    }
  }

  static Range<Integer> getBlockRange(int blockIndex) {
    return Range.closedOpen(blockIndex * BLOCK_BYTES, (blockIndex + 1) * BLOCK_BYTES);
  }

  /** Returns a block of a rewritten file, without decompressing it. */
  byte[] readCompressedBlock(int blockIndex) throws IOException {
    if (blockIndex + 1 >= blockOffsets.length) {
      throw new CorruptHistoryException("The file ends before block_index=" + blockIndex);
    }
    int offset = blockOffsets[blockIndex];
    return readStoredBytes(offset, blockOffsets[blockIndex + 1] - offset).array();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private byte[] decompressBlock(int blockIndex) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    try {
      if (Zstd.decompress(block, readCompressedBlock(blockIndex)) == BLOCK_BYTES) {
        return block;
      }
    } catch (ZstdException _) {
      // Reported like a block of the wrong size.
    }
    throw new CorruptHistoryException("Cannot decompress block_index=" + blockIndex);
  }

  /** Returns the numbers after the checksum. */
  private IntBuffer readHeader(int headerBytes) throws IOException {
    if (headerBytes < computeHeaderBytes(0, 0) || headerBytes > channel.size()) {
      throw new CorruptHistoryException("The file has header_bytes=" + headerBytes);
    }
    ByteBuffer header = readStoredBytes(0, headerBytes);
    if (header.getInt(Integer.BYTES) != computeChecksum(header)) {
      throw new CorruptHistoryException("Checksum mismatch in the file's header");
    }
    return header.position(CHECKED_HEADER_OFFSET).asIntBuffer();
  }

  private ByteBuffer readStoredBytes(int fileOffset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      FileOperations.readFully(channel, fileOffset, bytes);
    } catch (EOFException _) {
      throw new CorruptHistoryException("The file ends before offset=" + (fileOffset + length));
    }
    return bytes.flip();
  }

  private static int computeChecksum(ByteBuffer header) {
    var checksum = new CRC32C();
    checksum.update(header.slice(CHECKED_HEADER_OFFSET, header.capacity() - CHECKED_HEADER_OFFSET));
    return (int) checksum.getValue();
  }
}
