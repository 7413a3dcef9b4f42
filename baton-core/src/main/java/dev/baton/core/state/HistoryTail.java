package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Mutation;
import java.util.ArrayList;
import java.util.List;

/** The last events of a task, which no stored chunk holds yet. See {@link EventChunks}. */
final class HistoryTail {
  private final List<ByteString> events = new ArrayList<>();
  private final List<Integer> sealedChunkSizes = new ArrayList<>(1);
  private int sealedEventCount;
  private long unsealedBytes;

  void addEvent(ByteString event) {
    events.add(event);
    unsealedBytes += event.size();
  }

  List<ByteString> getEvents() {
    return events;
  }

  List<ByteString> getUnsealedEvents() {
    return events.subList(sealedEventCount, events.size());
  }

  boolean hasUnsealedEvents() {
    return sealedEventCount < events.size();
  }

  long getUnsealedBytes() {
    return unsealedBytes;
  }

  void sealChunk() {
    if (hasUnsealedEvents()) {
      sealedChunkSizes.add(events.size() - sealedEventCount);
      sealedEventCount = events.size();
      unsealedBytes = 0;
    }
  }

  /** {@code eventCount} is the length of the whole history. */
  void encodeSealedChunks(long instance, int eventCount, List<Mutation> mutations) {
    int offset = 0;
    for (int size : sealedChunkSizes) {
      mutations.add(
          EventChunks.encodeChunk(
              instance,
              eventCount - events.size() + offset,
              events.subList(offset, offset + size)));
      offset += size;
    }
  }

  void removeSealedChunks() {
    events.subList(0, sealedEventCount).clear();
    sealedChunkSizes.clear();
    sealedEventCount = 0;
  }
}
