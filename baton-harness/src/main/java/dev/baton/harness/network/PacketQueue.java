package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO ring of packets with their delivery times. It lives outside the heap, so that packets are
 * read and written in place and garbage collection adds no jitter.
 */
final class PacketQueue {
  private static final int LENGTH_OFFSET = Long.BYTES;
  private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;

  private final MemorySegment ring;
  private final int maxPacketBytes;
  private long headOffset;
  private long tailOffset;
  private int packetCount;

  PacketQueue(MemorySegment ring, int maxPacketBytes) {
    this.ring = ring;
    this.maxPacketBytes = maxPacketBytes;
  }

  boolean isEmpty() {
    return packetCount == 0;
  }

  /** Returns the buffer for the next packet, or null if the queue is full. */
  @Nullable MemorySegment getTailBuffer() {
    boolean isFull =
        !isEmpty()
            && tailOffset <= headOffset
            && tailOffset + HEADER_BYTES + maxPacketBytes > headOffset;
    return isFull ? null : ring.asSlice(tailOffset + HEADER_BYTES, maxPacketBytes);
  }

  /** Appends the packet that was written to the tail buffer. */
  void appendPacket(int lengthBytes, long dueNanos) {
    ring.set(JAVA_LONG_UNALIGNED, tailOffset, dueNanos);
    ring.set(JAVA_INT_UNALIGNED, tailOffset + LENGTH_OFFSET, lengthBytes);
    tailOffset = getNextOffset(tailOffset);
    packetCount++;
  }

  long getHeadDueNanos() {
    return ring.get(JAVA_LONG_UNALIGNED, headOffset);
  }

  /** Removes the oldest packet. Its bytes stay valid until the tail buffer is written. */
  MemorySegment removePacket() {
    MemorySegment packet = ring.asSlice(headOffset + HEADER_BYTES, getLengthBytes(headOffset));
    headOffset = getNextOffset(headOffset);
    if (--packetCount == 0) {
      // Keeps a link without delay within the processor's cache.
      headOffset = 0;
      tailOffset = 0;
    }
    return packet;
  }

  private int getLengthBytes(long offset) {
    return ring.get(JAVA_INT_UNALIGNED, offset + LENGTH_OFFSET);
  }

  // Invariant: a packet of the maximum size fits between any entry's offset and the ring's end.
  private long getNextOffset(long offset) {
    long nextOffset = offset + HEADER_BYTES + getLengthBytes(offset);
    return nextOffset + HEADER_BYTES + maxPacketBytes > ring.byteSize() ? 0 : nextOffset;
  }
}
