package dev.baton.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records, outside the data directory, how far the log has been synced and which shards have
 * joined. A log that still holds the recorded position has lost no vote and no acknowledged entry.
 *
 * <p>The file holds the nonce of the last segment (8 bytes), the synced position (8), their CRC32C
 * (4), one flag for each shard, the kernel's boot ID (up to 64), and the sync point of the log that
 * the current one replaced. It is never synced, and vouches only for that boot.
 */
public final class Marker implements Closeable {
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
  private static final int FLAGS_OFFSET = CHECKSUM_OFFSET + Integer.BYTES;
  private static final int MAX_BOOT_ID_BYTES = 64;

  /** Stands for a missing sync point, which excludes no log. */
  private static final SyncPoint UNKNOWN_POINT = new SyncPoint(0, -1);

  /** Stands for a damaged sync point. No log contains it, so every shard asks its peers. */
  private static final SyncPoint UNREACHABLE_POINT = new SyncPoint(0, Long.MAX_VALUE);

  /** The end of the synced log, with a nonce that tells apart logs that diverged from one copy. */
  record SyncPoint(long segmentNonce, long position) {}

  /** Whether a shard's log holds every vote and acknowledged entry. */
  enum ShardStatus {
    UNKNOWN(0),
    JOINED(1),
    /** The log was found empty or damaged, which a later recovery can no longer detect. */
    INCOMPLETE(2),
    /** Like {@link #INCOMPLETE}, and the shard has not joined since its log was replaced. */
    REPLACED(3);

    private final byte flag;

    ShardStatus(int flag) {
      this.flag = (byte) flag;
    }
  }

  private final Path file;
  private final FileChannel channel;
  private boolean detached;
  private @Nullable SyncPoint deferredSyncPoint;

  public Marker(Path file) throws IOException {
    this.file = file;
    channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS);
  }

  /** Excludes other processes until {@link #close}. */
  public void acquireLock() throws IOException {
    FileOperations.lockFile(channel, "The marker %s is in use by another server".formatted(file));
  }

  /** Revokes the joins of another boot, which a marker on a persistent file system would retain. */
  public void recordBootId(String bootId, int shardCount) throws IOException {
    long offset = (long) FLAGS_OFFSET + shardCount;
    ByteBuffer currentId = UTF_8.encode(bootId);
    ByteBuffer savedId = ByteBuffer.allocate(currentId.remaining());
    channel.read(savedId, offset);
    if (savedId.clear().get(0) != 0 && !savedId.equals(currentId)) {
      revokeJoins(shardCount);
    }
    FileOperations.writeFully(channel, offset, currentId);
  }

  /** Makes every shard rejoin as after a reboot, also in the log of a detached file. */
  public synchronized void revokeJoins(int shardCount) throws IOException {
    ByteBuffer flags = readFlags(shardCount);
    for (int shard = 0; shard < shardCount; shard++) {
      if (flags.get(shard) == ShardStatus.JOINED.flag) {
        flags.put(shard, ShardStatus.UNKNOWN.flag);
      }
    }
    FileOperations.writeFully(channel, FLAGS_OFFSET, flags);
  }

  /** Returns whether the file vouches for any shard, also if it is detached. */
  public synchronized boolean hasJoinedShard(int shardCount) throws IOException {
    return Bytes.contains(readFlags(shardCount).array(), ShardStatus.JOINED.flag);
  }

  public Path getFile() {
    return file;
  }

  /**
   * Reports every shard as incomplete, and leaves the file unchanged until one joins. A process
   * that never votes must not invalidate the marker of the node's real data directory.
   */
  synchronized void detachFile() {
    detached = true;
  }

  @Nullable SyncPoint readSyncPoint(int shardCount) throws IOException {
    if (channel.size() < FLAGS_OFFSET) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(FLAGS_OFFSET);
    FileOperations.readFully(channel, 0, buffer);
    if (buffer.flip().equals(ByteBuffer.allocate(FLAGS_OFFSET)) && !hasAnyFlag(shardCount)) {
      return null;
    }
    return decodeSyncPoint(buffer);
  }

  /**
   * Returns whether {@code scan} has the log that was in use before the last {@link #attachFile}.
   */
  boolean matchesReplacedLog(LogScan scan, int shardCount) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(FLAGS_OFFSET);
    channel.read(buffer, getReplacedPointOffset(shardCount));
    SyncPoint point = decodeSyncPoint(buffer.clear());
    return point.equals(UNKNOWN_POINT) || scan.containsSyncPoint(point);
  }

  private static long getReplacedPointOffset(int shardCount) {
    return (long) FLAGS_OFFSET + shardCount + MAX_BOOT_ID_BYTES;
  }

  private static SyncPoint decodeSyncPoint(ByteBuffer buffer) {
    var point = new SyncPoint(buffer.getLong(0), buffer.getLong(Long.BYTES));
    return encodeSyncPoint(point).equals(buffer.rewind()) ? point : UNREACHABLE_POINT;
  }

  synchronized void writeSyncPoint(SyncPoint point) throws IOException {
    if (detached) {
      deferredSyncPoint = point;
    } else {
      FileOperations.writeFully(channel, 0, encodeSyncPoint(point));
    }
  }

  synchronized ShardStatus readStatus(int shard) throws IOException {
    if (detached) {
      return ShardStatus.INCOMPLETE;
    }
    ByteBuffer flag = ByteBuffer.allocate(1);
    channel.read(flag, (long) FLAGS_OFFSET + shard);
    return Stream.of(ShardStatus.values())
        .filter(status -> status.flag == flag.get(0))
        .findFirst()
        .orElse(ShardStatus.INCOMPLETE);
  }

  /** Ends {@link #detachFile}, so that the file describes this process's log. */
  synchronized void attachFile(int shardCount) throws IOException {
    if (detached) {
      FileOperations.writeFully(
          channel,
          getReplacedPointOffset(shardCount),
          encodeSyncPoint(requireNonNullElse(readSyncPoint(shardCount), UNKNOWN_POINT)));
      byte[] flags = new byte[shardCount];
      Arrays.fill(flags, ShardStatus.REPLACED.flag);
      FileOperations.writeFully(channel, FLAGS_OFFSET, ByteBuffer.wrap(flags));
      FileOperations.writeFully(channel, 0, encodeSyncPoint(requireNonNull(deferredSyncPoint)));
      detached = false;
    }
  }

  synchronized void writeStatus(int shard, ShardStatus status) throws IOException {
    if (detached) {
      return;
    }
    FileOperations.writeFully(
        channel, (long) FLAGS_OFFSET + shard, ByteBuffer.wrap(new byte[] {status.flag}));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean hasAnyFlag(int shardCount) throws IOException {
    return !readFlags(shardCount).equals(ByteBuffer.allocate(shardCount));
  }

  private ByteBuffer readFlags(int shardCount) throws IOException {
    ByteBuffer flags = ByteBuffer.allocate(shardCount);
    channel.read(flags, FLAGS_OFFSET);
    return flags.clear();
  }

  private static ByteBuffer encodeSyncPoint(SyncPoint point) {
    ByteBuffer buffer =
        ByteBuffer.allocate(FLAGS_OFFSET).putLong(point.segmentNonce()).putLong(point.position());
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, CHECKSUM_OFFSET));
    return buffer.putInt((int) checksum.getValue()).flip();
  }
}
