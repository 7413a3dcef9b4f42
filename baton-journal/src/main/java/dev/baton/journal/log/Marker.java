package dev.baton.journal.log;

import dev.baton.journal.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records, outside the data directory, how far the log has been synced and which shards have
 * joined. A log that still holds the recorded position has lost no vote and no acknowledged entry.
 *
 * <p>The file holds the nonce of the last segment (8 bytes), the synced position (8), their CRC32C
 * (4) and one flag for each shard. It is never synced: its storage is memory, and a reboot deletes
 * it.
 */
public final class Marker implements Closeable {
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
  private static final int FLAGS_OFFSET = CHECKSUM_OFFSET + Integer.BYTES;

  /** Stands for a damaged sync point. No log contains it, so every shard asks its peers. */
  private static final SyncPoint UNREACHABLE_POINT = new SyncPoint(0, Long.MAX_VALUE);

  /** The end of the synced log, with a nonce that tells apart logs that diverged from one copy. */
  record SyncPoint(long segmentNonce, long position) {}

  /** Whether a shard's log holds every vote and acknowledged entry. */
  enum ShardStatus {
    UNKNOWN(0),
    JOINED(1),
    /** The log was found empty or damaged, which a later recovery can no longer detect. */
    INCOMPLETE(2);

    private final byte flag;

    ShardStatus(int flag) {
      this.flag = (byte) flag;
    }
  }

  private final FileChannel channel;

  public Marker(Path file) throws IOException {
    channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS);
  }

  @Nullable SyncPoint readSyncPoint() throws IOException {
    if (channel.size() < FLAGS_OFFSET) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(FLAGS_OFFSET);
    FileOperations.readFully(channel, 0, buffer);
    var point = new SyncPoint(buffer.getLong(0), buffer.getLong(Long.BYTES));
    return encodeSyncPoint(point).equals(buffer.rewind()) ? point : UNREACHABLE_POINT;
  }

  void writeSyncPoint(SyncPoint point) throws IOException {
    FileOperations.writeFully(channel, 0, encodeSyncPoint(point));
  }

  ShardStatus readStatus(int shard) throws IOException {
    ByteBuffer flag = ByteBuffer.allocate(1);
    channel.read(flag, (long) FLAGS_OFFSET + shard);
    return Stream.of(ShardStatus.values())
        .filter(status -> status.flag == flag.get(0))
        .findFirst()
        .orElse(ShardStatus.INCOMPLETE);
  }

  void writeStatus(int shard, ShardStatus status) throws IOException {
    FileOperations.writeFully(
        channel, (long) FLAGS_OFFSET + shard, ByteBuffer.wrap(new byte[] {status.flag}));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer encodeSyncPoint(SyncPoint point) {
    ByteBuffer buffer =
        ByteBuffer.allocate(FLAGS_OFFSET).putLong(point.segmentNonce()).putLong(point.position());
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, CHECKSUM_OFFSET));
    return buffer.putInt((int) checksum.getValue()).flip();
  }
}
