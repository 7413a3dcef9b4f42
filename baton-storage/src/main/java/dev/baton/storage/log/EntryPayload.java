package dev.baton.storage.log;

import com.google.protobuf.ByteString;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.Payload;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogEntry}, which its leader has serialized and compressed. The log, the transport and
 * the Raft core share its bytes.
 */
public final class EntryPayload implements Payload {
  private final ByteString bytes;
  private final int uncompressedBytes;
  private volatile @Nullable LogEntry proposedEntry;

  public EntryPayload(ByteString bytes) {
    this.bytes = bytes;
    uncompressedBytes = EntryCompression.getUncompressedBytes(bytes);
  }

  /** Retains {@code entry}, so that its leader need not parse it. */
  public static EntryPayload serializeEntry(LogEntry entry) {
    var payload = new EntryPayload(EntryCompression.encodeEntry(entry));
    payload.proposedEntry = entry;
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
    LogEntry entry = proposedEntry;
    return entry != null ? entry : EntryCompression.decodeEntry(bytes);
  }

  /** Returns the entry, and releases the proposed object, which the core's cache would retain. */
  public LogEntry takeEntry() {
    LogEntry entry = parseEntry();
    proposedEntry = null;
    return entry;
  }
}
