package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.storage.log.SegmentStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The log's files in memory. A crash can interrupt any change, and tears the unsynced ones. */
final class SimulatedSegmentStore implements SegmentStore {
  private static final class SegmentFile {
    byte[] bytes = new byte[0];
    int sizeBytes;
    int syncedSizeBytes;
  }

  private final Map<Long, SegmentFile> files = new TreeMap<>();
  private final SplittableRandom random;
  private byte[] bounds = {};
  private byte[] syncedBounds = {};
  private long remainingChangeCount = Long.MAX_VALUE;

  SimulatedSegmentStore(SplittableRandom random) {
    this.random = random;
  }

  SimulatedSegmentStore createCopy() {
    var copy = new SimulatedSegmentStore(random);
    files.forEach(
        (segment, file) -> {
          var fileCopy = new SegmentFile();
          fileCopy.bytes = file.bytes.clone();
          fileCopy.sizeBytes = file.sizeBytes;
          fileCopy.syncedSizeBytes = file.sizeBytes;
          copy.files.put(segment, fileCopy);
        });
    copy.bounds = bounds;
    copy.syncedBounds = bounds;
    return copy;
  }

  /** Fails every change and sync after the next {@code changeCount}, until {@link #endCrash}. */
  void scheduleCrash(int changeCount) {
    remainingChangeCount = changeCount;
  }

  /** Keeps each file's unsynced change, as the page cache does, or only some of its bytes. */
  void endCrash() {
    remainingChangeCount = Long.MAX_VALUE;
    for (SegmentFile file : files.values()) {
      if (file.sizeBytes == file.syncedSizeBytes || random.nextInt(4) == 0) {
        continue;
      }
      int unsyncedBytes = random.nextInt(Math.max(0, file.sizeBytes - file.syncedSizeBytes) + 1);
      file.sizeBytes = file.syncedSizeBytes + unsyncedBytes;
      if (unsyncedBytes > 0 && random.nextBoolean()) {
        // A later sector has reached the disk before an earlier one.
        int start = random.nextInt(file.syncedSizeBytes, file.sizeBytes);
        Arrays.fill(file.bytes, start, random.nextInt(start, file.sizeBytes) + 1, (byte) 0);
      }
    }
  }

  void dropUnsyncedBounds() {
    bounds = syncedBounds;
  }

  /** Deletes, shortens or corrupts one segment, or deletes the bounds. */
  void damageFile() {
    List<Long> segments = listSegments();
    long segment =
        switch (random.nextInt(3)) {
          case 0 -> segments.getFirst();
          case 1 -> segments.getLast();
          default -> segments.get(random.nextInt(segments.size()));
        };
    switch (random.nextInt(5)) {
      case 0 -> files.remove(segment);
      case 1 -> {
        SegmentFile file = getFile(segment);
        file.sizeBytes = random.nextInt(file.sizeBytes);
        file.syncedSizeBytes = file.sizeBytes;
      }
      case 2 -> bounds = new byte[0];
      default -> flipBit();
    }
  }

  void flipBit() {
    List<SegmentFile> candidates =
        files.values().stream().filter(file -> file.sizeBytes > 0).toList();
    SegmentFile file = candidates.get(random.nextInt(candidates.size()));
    file.bytes[random.nextInt(file.sizeBytes)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  @Override
  public List<Long> listSegments() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void createSegment(long segment) throws IOException {
    countChange();
    files.put(segment, new SegmentFile());
  }

  @Override
  public void deleteSegment(long segment) throws IOException {
    countChange();
    files.remove(segment);
  }

  @Override
  public long getSizeBytes(long segment) {
    return getFile(segment).sizeBytes;
  }

  @Override
  public void read(long segment, long offset, ByteBuffer target) {
    target.put(getFile(segment).bytes, (int) offset, target.remaining());
  }

  @Override
  public void write(long segment, long offset, ByteBuffer source) throws IOException {
    countChange();
    SegmentFile file = getFile(segment);
    file.sizeBytes = Math.max(file.sizeBytes, (int) offset + source.remaining());
    if (file.sizeBytes > file.bytes.length) {
      file.bytes = Arrays.copyOf(file.bytes, 2 * file.sizeBytes);
    }
    source.get(file.bytes, (int) offset, source.remaining());
  }

  @Override
  public void truncate(long segment, long sizeBytes) throws IOException {
    countChange();
    SegmentFile file = getFile(segment);
    file.sizeBytes = (int) Math.min(file.sizeBytes, sizeBytes);
  }

  @Override
  public void sync(long segment) throws IOException {
    countChange();
    SegmentFile file = getFile(segment);
    file.syncedSizeBytes = file.sizeBytes;
  }

  @Override
  public void readBounds(ByteBuffer target) throws IOException {
    if (bounds.length < target.remaining()) {
      throw new EOFException("The bounds have size_bytes=" + bounds.length);
    }
    target.put(bounds);
  }

  @Override
  public void writeBounds(ByteBuffer source) throws IOException {
    countChange();
    bounds = new byte[source.remaining()];
    source.get(bounds);
  }

  @Override
  public void syncBounds() throws IOException {
    countChange();
    syncedBounds = bounds;
  }

  @Override
  public void close() {}

  private SegmentFile getFile(long segment) {
    return requireNonNull(files.get(segment));
  }

  private void countChange() throws CrashException {
    if (remainingChangeCount-- <= 0) {
      throw new CrashException();
    }
  }

  /** Ends the operation during which the process crashes. */
  static final class CrashException extends IOException {
    private static final long serialVersionUID = 1;
  }
}
