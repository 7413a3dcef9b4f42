package dev.baton.storage.store;

import static dev.baton.storage.store.HistoryFile.BLOCK_BYTES;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Writes a compressed copy of a {@link HistoryFile}, without its garbage. */
record FileRewriter(HistoryFile source, RangeSet<Integer> retained, RangeSet<Integer> garbage) {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] EMPTY_BLOCK = {};

  void writeFile(Disk disk, FileChannel target) throws IOException {
    int[] blockEndOffsets = new int[Math.ceilDiv(retained.span().upperEndpoint(), BLOCK_BYTES)];
    int bufferOffset =
        HistoryFile.computeHeaderBytes(blockEndOffsets.length, retained.asRanges().size());
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (var compressor = new ZstdCompressCtx()) {
      compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true);
      for (int blockIndex = 0; blockIndex < blockEndOffsets.length; blockIndex++) {
        byte[] block = buildBlock(blockIndex, compressor);
        if (block.length > buffer.remaining()) {
          disk.writeBytes(target, bufferOffset, buffer.flip());
          bufferOffset += buffer.limit();
          buffer.clear();
        }
        blockEndOffsets[blockIndex] = bufferOffset + buffer.put(block).position();
      }
    }
    disk.writeBytes(target, bufferOffset, buffer.flip());
    disk.writeBytes(target, 0, HistoryFile.encodeHeader(blockEndOffsets, retained.asRanges()));
  }

  private byte[] buildBlock(int blockIndex, ZstdCompressCtx compressor) throws IOException {
    int startOffset = blockIndex * BLOCK_BYTES;
    Range<Integer> blockRange = HistoryFile.getBlockRange(blockIndex);
    if (!retained.intersects(blockRange)) {
      return EMPTY_BLOCK;
    }
    try {
      if (!source.isOriginal() && !garbage.intersects(blockRange)) {
        return source.readCompressedBlock(blockIndex);
      }
      RangeSet<Integer> ranges = retained.subRangeSet(blockRange);
      byte[] bytes = source.readBytes(startOffset, ranges.span().upperEndpoint() - startOffset);
      byte[] block = new byte[BLOCK_BYTES];
      for (Range<Integer> range : ranges.asRanges()) {
        int offset = range.lowerEndpoint() - startOffset;
        System.arraycopy(
            bytes, offset, block, offset, range.upperEndpoint() - range.lowerEndpoint());
      }
      return compressor.compress(block);
    } catch (CorruptHistoryException _) {
      // No chunk in this block was readable. Each is repaired once a read has failed.
      return EMPTY_BLOCK;
    }
  }
}
