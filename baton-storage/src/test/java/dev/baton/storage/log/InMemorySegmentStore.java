package dev.baton.storage.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

final class InMemorySegmentStore implements SegmentStore {
  final Map<Long, byte[]> segments = new ConcurrentSkipListMap<>();
  byte[] bounds = new byte[0];

  @Override
  public List<Long> listSegments() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public void createSegment(long segment) {
    segments.put(segment, new byte[0]);
  }

  @Override
  public void deleteSegment(long segment) {
    segments.remove(segment);
  }

  @Override
  public long getSizeBytes(long segment) {
    return segments.get(segment).length;
  }

  @Override
  public void read(long segment, long offset, ByteBuffer target) {
    target.put(segments.get(segment), (int) offset, target.remaining());
  }

  @Override
  public void write(long segment, long offset, ByteBuffer source) {
    byte[] bytes =
        Arrays.copyOf(
            segments.get(segment),
            (int) Math.max(getSizeBytes(segment), offset + source.remaining()));
    source.get(bytes, (int) offset, source.remaining());
    segments.put(segment, bytes);
  }

  @Override
  public void truncate(long segment, long sizeBytes) {
    segments.put(
        segment,
        Arrays.copyOf(segments.get(segment), (int) Math.min(getSizeBytes(segment), sizeBytes)));
  }

  @Override
  public void sync(long segment) {}

  @Override
  public void readBounds(ByteBuffer target) {
    target.put(bounds);
  }

  @Override
  public void writeBounds(ByteBuffer source) {
    bounds = new byte[source.remaining()];
    source.get(bounds);
  }

  @Override
  public void syncBounds() {}

  @Override
  public void close() {}
}
