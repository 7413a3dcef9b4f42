package dev.baton.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.EventChunk;
import dev.baton.protocol.Messages;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The layout of {@link Keyspace#HISTORY}. The store's cost is mostly for each key, so one value
 * holds several events. See journal/history-chunks.md.
 *
 * <p>Invariant: the log alone determines where a chunk ends, and a stored chunk never changes.
 * Replicas can therefore complete each other's histories.
 */
public final class EventChunks {
  private EventChunks() {}

  public static Mutation encodeChunk(long instance, int firstSequence, List<ByteString> events) {
    return new Mutation(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(instance, firstSequence + events.size() - 1),
        EventChunk.newBuilder().addAllEvents(events).build().toByteArray());
  }

  /** The events share the memory of {@code value}. */
  public static List<ByteString> decodeChunk(byte[] value) {
    return Messages.parseWithoutCopy(EventChunk.parser(), UnsafeByteOperations.unsafeWrap(value))
        .getEventsList();
  }

  /** Returns the keys of all chunks. For a long history, it also returns keys that are absent. */
  public static List<byte[]> listKeys(Task task) {
    long keylessMask = task.getProgress().getKeylessEventMask();
    return IntStream.range(0, task.getProgress().getEventCount())
        .filter(sequence -> (keylessMask & getMaskBit(sequence)) == 0)
        .mapToObj(sequence -> StateKeys.encodeEventKey(task.getInstance(), sequence))
        .toList();
  }

  static long getMaskBit(int sequence) {
    return sequence < Long.SIZE ? 1L << sequence : 0;
  }
}
