package dev.baton.storage.log;

import com.google.protobuf.ByteString;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.wire.Slice;
import dev.baton.raft.Payload;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogEntry}, which its leader has serialized and compressed. The log, the transport and
 * the Raft core share its bytes.
 */
public final class EntryPayload implements Payload {
  private final ByteString bytes;
  private final int uncompressedBytes;
  private volatile @Nullable Slice proposedEntry;

  public EntryPayload(ByteString bytes) {
    this.bytes = bytes;
    uncompressedBytes = EntryCompression.getUncompressedBytes(bytes);
  }

  /** Retains the uncompressed bytes, so that the leader need not decompress them. */
  public static EntryPayload serializeEntry(LogEntry entry) {
    byte[] bytes = entry.toByteArray();
    var payload = new EntryPayload(EntryCompression.encodeEntry(bytes));
    payload.proposedEntry = Slice.wrapArray(bytes);
    return payload;
  }

  public ByteString getBytes() {
    return bytes;
  }

  /** Returns the uncompressed size, so that limits on memory and work hold for any payloads. */
  @Override
  public int getSizeBytes() {
    return uncompressedBytes;
  }

  public LogEntry parseEntry() {
    return EntryCompression.decodeEntry(bytes);
  }

  /**
   * Passes the serialized entry to {@code reader}, which must not retain it. This releases the
   * uncompressed bytes, which the core's cache would retain.
   */
  public void consumeEntry(Consumer<Slice> reader) {
    Slice entry = proposedEntry;
    if (entry != null) {
      proposedEntry = null;
      reader.accept(entry);
      return;
    }
    EntryCompression.<@Nullable Void>readEntry(
        bytes,
        decompressed -> {
          reader.accept(decompressed);
          return null;
        });
  }
}
