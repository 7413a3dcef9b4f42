package dev.baton.storage.log;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The bytes of a {@link LogEntry} in the log and between servers. A large entry is a zero byte,
 * with which no Protobuf message starts, its serialized size (4 bytes) and a Zstandard frame. See
 * journal/log-compression.md.
 */
public final class EntryCompression {
  private static final byte MARK = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int LEVEL = -1;

  /** A sync writes at least one page of this size. */
  private static final int MIN_ENTRY_BYTES = 4 << 10;

  /** Bounds the buffers of a {@link Codec}, and what a malformed entry can allocate. */
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  /** Has at most as many as there have been concurrent calls. */
  private static final Deque<Codec> idleCodecs = new ConcurrentLinkedDeque<>();

  private static final class Codec {
    final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
    final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    byte[] source = {};
    byte[] target = {};

    ByteString compressEntry(LogEntry entry) throws IOException {
      int entryBytes = entry.getSerializedSize();
      if (source.length < entryBytes) {
        source = new byte[IntMath.ceilingPowerOfTwo(entryBytes)];
        target = new byte[HEADER_BYTES + (int) Zstd.compressBound(source.length)];
      }
      entry.writeTo(CodedOutputStream.newInstance(source));
      ByteBuffer.wrap(target).put(MARK).putInt(entryBytes);
      int sizeBytes =
          HEADER_BYTES
              + compressor.compressByteArray(
                  target, HEADER_BYTES, target.length - HEADER_BYTES, source, 0, entryBytes);
      return sizeBytes < entryBytes
          ? ByteString.copyFrom(target, 0, sizeBytes)
          : ByteString.copyFrom(source, 0, entryBytes);
    }

    ByteString decompressEntry(ByteString bytes) throws IOException {
      byte[] entry = new byte[getUncompressedBytes(bytes)];
      byte[] frame = bytes.size() <= target.length ? target : new byte[bytes.size()];
      bytes.copyTo(frame, 0);
      try {
        int sizeBytes =
            decompressor.decompressByteArray(
                entry, 0, entry.length, frame, HEADER_BYTES, bytes.size() - HEADER_BYTES);
        return UnsafeByteOperations.unsafeWrap(entry, 0, sizeBytes);
      } catch (ZstdException e) {
        throw new IOException(
            "A compressed log entry of size_bytes=" + bytes.size() + " is malformed", e);
      }
    }
  }

  @FunctionalInterface
  private interface Conversion {
    ByteString convertEntry(Codec codec) throws IOException;
  }

  private EntryCompression() {}

  public static ByteString encodeEntry(LogEntry entry) {
    int sizeBytes = entry.getSerializedSize();
    return sizeBytes < MIN_ENTRY_BYTES || sizeBytes > MAX_ENTRY_BYTES
        ? entry.toByteString()
        : runConversion(codec -> codec.compressEntry(entry));
  }

  /** Throws {@link UncheckedIOException} if {@code bytes} is malformed. */
  public static LogEntry decodeEntry(ByteString bytes) {
    return Messages.parseWithoutCopy(
        LogEntry.parser(),
        isCompressed(bytes) ? runConversion(codec -> codec.decompressEntry(bytes)) : bytes);
  }

  /** Returns the size by which limits on memory and work count the entry. */
  public static int getUncompressedBytes(ByteString bytes) {
    if (!isCompressed(bytes)) {
      return bytes.size();
    }
    int declaredBytes =
        Ints.fromBytes(bytes.byteAt(1), bytes.byteAt(2), bytes.byteAt(3), bytes.byteAt(4));
    return Math.max(bytes.size(), Math.min(declaredBytes, MAX_ENTRY_BYTES));
  }

  private static boolean isCompressed(ByteString bytes) {
    return bytes.size() > HEADER_BYTES && bytes.byteAt(0) == MARK;
  }

  private static ByteString runConversion(Conversion conversion) {
    Codec codec = requireNonNullElseGet(idleCodecs.pollLast(), Codec::new);
    try {
      return conversion.convertEntry(codec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      idleCodecs.addLast(codec);
    }
  }
}
