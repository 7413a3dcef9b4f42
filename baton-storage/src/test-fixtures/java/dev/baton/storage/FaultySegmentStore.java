package dev.baton.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.baton.storage.log.SegmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Injects failures into a {@link SegmentStore}, and discards unsynced data at a power loss. */
public final class FaultySegmentStore implements SegmentStore {
  /** What a power loss leaves of the bytes that were written but not synced. */
  public enum UnsyncedData {
    DISCARDED,
    RETAINED,
    /** Only the first half reached the disk. */
    TORN,
    /** Only the second half reached the disk. */
    REORDERED
  }

  private final SegmentStore delegate;
  private final Map<Long, Long> syncedSizes = new HashMap<>();
  private final Set<Long> unreadableSegments = ConcurrentHashMap.newKeySet();
  private long remainingOperationCount = Long.MAX_VALUE;
  private ByteString writtenBounds = ByteString.EMPTY;
  private ByteString syncedBounds = ByteString.EMPTY;
  private boolean full;
  private boolean syncFailing;
  private volatile Duration syncLatency = Duration.ZERO;

  public FaultySegmentStore(SegmentStore delegate) {
    this.delegate = delegate;
  }

  /** Lets {@code operationCount} more changes and syncs succeed, and fails all later ones. */
  public synchronized void failAfter(long operationCount) {
    remainingOperationCount = operationCount;
  }

  /** While set, each write stores half of its bytes and fails. */
  public synchronized void setFull(boolean newFull) {
    full = newFull;
  }

  public synchronized void setSyncFailing(boolean newSyncFailing) {
    syncFailing = newSyncFailing;
  }

  /** Fails every read of {@code segment} until it is written or deleted, as bad sectors do. */
  public void failReads(long segment) {
    unreadableSegments.add(segment);
  }

  public void setSyncLatency(Duration newSyncLatency) {
    syncLatency = newSyncLatency;
  }

  public synchronized void cutPower(UnsyncedData unsyncedData) throws IOException {
    remainingOperationCount = 0;
    for (Map.Entry<Long, Long> entry : syncedSizes.entrySet()) {
      long segment = entry.getKey();
      long syncedBytes = entry.getValue();
      int halfBytes = (int) Math.max(0, delegate.getSizeBytes(segment) - syncedBytes) / 2;
      switch (unsyncedData) {
        case DISCARDED -> delegate.truncate(segment, syncedBytes);
        case TORN -> delegate.truncate(segment, syncedBytes + halfBytes);
        case REORDERED -> delegate.write(segment, syncedBytes, ByteBuffer.allocate(halfBytes));
        case RETAINED -> {}
      }
    }
  }

  /** Reverts the bounds to those of the last {@link #syncBounds}, as a power loss can. */
  public synchronized void discardUnsyncedBounds() throws IOException {
    delegate.writeBounds(syncedBounds.asReadOnlyByteBuffer());
  }

  @Override
  public List<Long> listSegments() {
    return delegate.listSegments();
  }

  @Override
  public synchronized void createSegment(long segment) throws IOException {
    countOperation();
    delegate.createSegment(segment);
  }

  @Override
  public synchronized void deleteSegment(long segment) throws IOException {
    countOperation();
    delegate.deleteSegment(segment);
    unreadableSegments.remove(segment);
    syncedSizes.remove(segment);
  }

  @Override
  public long getSizeBytes(long segment) throws IOException {
    return delegate.getSizeBytes(segment);
  }

  @Override
  public void read(long segment, long offset, ByteBuffer target) throws IOException {
    if (unreadableSegments.contains(segment)) {
      throw new IOException("Input/output error");
    }
    delegate.read(segment, offset, target);
  }

  @Override
  public synchronized void write(long segment, long offset, ByteBuffer source) throws IOException {
    countOperation();
    syncedSizes.putIfAbsent(segment, offset);
    if (full) {
      delegate.write(segment, offset, source.limit(source.limit() / 2));
      throw new IOException("No space left on device");
    }
    delegate.write(segment, offset, source);
    unreadableSegments.remove(segment);
  }

  @Override
  public synchronized void truncate(long segment, long sizeBytes) throws IOException {
    countOperation();
    delegate.truncate(segment, sizeBytes);
  }

  // Only the bookkeeping matters here, so the real fsync is left out to keep the tests fast.
  @Override
  public void sync(long segment) throws IOException {
    Uninterruptibles.sleepUninterruptibly(syncLatency);
    completeSync(segment);
  }

  private synchronized void completeSync(long segment) throws IOException {
    countOperation();
    if (syncFailing) {
      throw new IOException("Input/output error");
    }
    syncedSizes.remove(segment);
  }

  @Override
  public void readBounds(ByteBuffer target) throws IOException {
    delegate.readBounds(target);
  }

  @Override
  public synchronized void writeBounds(ByteBuffer source) throws IOException {
    countOperation();
    writtenBounds = ByteString.copyFrom(source.duplicate());
    delegate.writeBounds(source);
  }

  @Override
  public synchronized void syncBounds() throws IOException {
    countOperation();
    syncedBounds = writtenBounds;
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }

  private void countOperation() throws IOException {
    if (remainingOperationCount == 0) {
      throw new IOException("Injected failure");
    }
    remainingOperationCount--;
  }
}
