package dev.baton.storage.log;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.wire.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
    byte[] entry = {};
    byte[] frame = {};

    ByteString compressEntry(byte[] entry) {
      reserveBytes(entry.length);
      ByteBuffer.wrap(frame).put(MARK).putInt(entry.length);
      int sizeBytes =
          HEADER_BYTES
              + compressor.compressByteArray(
                  frame, HEADER_BYTES, frame.length - HEADER_BYTES, entry, 0, entry.length);
      return sizeBytes < entry.length
          ? ByteString.copyFrom(frame, 0, sizeBytes)
          : UnsafeByteOperations.unsafeWrap(entry);
    }

    /** The next call overwrites the result. */
    Slice decompressEntry(ByteString bytes) {
      int entryBytes = getUncompressedBytes(bytes);
      reserveBytes(entryBytes);
      bytes.copyTo(frame, 0);
      try {
        return new Slice(
            entry,
            0,
            decompressor.decompressByteArray(
                entry, 0, entryBytes, frame, HEADER_BYTES, bytes.size() - HEADER_BYTES));
      } catch (ZstdException e) {
        throw new UncheckedIOException(
            new IOException(
                "A compressed log entry of size_bytes=" + bytes.size() + " is malformed", e));
      }
    }

    private void reserveBytes(int entryBytes) {
      if (entry.length < entryBytes) {
        entry = new byte[IntMath.ceilingPowerOfTwo(entryBytes)];
        frame = new byte[HEADER_BYTES + (int) Zstd.compressBound(entry.length)];
      }
    }
  }

  private EntryCompression() {}

  public static ByteString encodeEntry(LogEntry entry) {
    return encodeEntry(entry.toByteArray());
  }

  /** The result may share the memory of {@code entry}, which is a serialized {@link LogEntry}. */
  public static ByteString encodeEntry(byte[] entry) {
    return entry.length < MIN_ENTRY_BYTES || entry.length > MAX_ENTRY_BYTES
        ? UnsafeByteOperations.unsafeWrap(entry)
        : useCodec(codec -> codec.compressEntry(entry));
  }

  /** Throws {@link UncheckedIOException} if {@code bytes} is malformed. */
  public static LogEntry decodeEntry(ByteString bytes) {
    return readEntry(bytes, entry -> entry.parseMessage(LogEntry.parser()));
  }

  /**
   * Passes the serialized {@link LogEntry} to {@code reader}, in a buffer that is reused afterward.
   */
  public static <T extends @Nullable Object> T readEntry(
      ByteString bytes, Function<Slice, T> reader) {
    return isCompressed(bytes)
        ? useCodec(codec -> reader.apply(codec.decompressEntry(bytes)))
        : reader.apply(Slice.wrapArray(bytes.toByteArray()));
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

  private static <T extends @Nullable Object> T useCodec(Function<Codec, T> action) {
    Codec codec = requireNonNullElseGet(idleCodecs.pollLast(), Codec::new);
    try {
      return action.apply(codec);
    } finally {
      idleCodecs.addLast(codec);
    }
  }
}
