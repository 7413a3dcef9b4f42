package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.baton.harness.system.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Carries IP packets in one direction between two TUN interfaces, in order. One {@link
 * ForwardingLoop} moves its packets, and any thread may change its state.
 */
final class LinkForwarder {
  private static final int MAX_READS_PER_ITERATION = 64;
  private static final ValueLayout.OfShort PORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final int inputDescriptor;
  private final int outputDescriptor;
  private final RandomGenerator random;
  private final PacketQueue queue;
  private final AtomicLong droppedPacketCount = new AtomicLong();
  private volatile LinkState state;

  LinkForwarder(
      int inputDescriptor,
      int outputDescriptor,
      int queueBytes,
      LinkState state,
      RandomGenerator random) {
    this.inputDescriptor = inputDescriptor;
    this.outputDescriptor = outputDescriptor;
    this.state = state;
    this.random = random;
    queue = new PacketQueue(Arena.global().allocate(queueBytes), NetworkNamespace.MTU_BYTES);
  }

  /** Applies to packets sent from now on. Those in flight still arrive, as on a real link. */
  void setState(LinkState state) {
    this.state = state;
  }

  long getDroppedPacketCount() {
    return droppedPacketCount.get();
  }

  int getInputDescriptor() {
    return inputDescriptor;
  }

  /** Returns the time until the next packet is due, or {@link Long#MAX_VALUE} without one. */
  long computeWaitNanos(long nowNanos) {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.getHeadDueNanos() - nowNanos;
  }

  void deliverDuePackets(long nowNanos) {
    while (computeWaitNanos(nowNanos) <= 0) {
      Libc.write(outputDescriptor, queue.removePacket());
    }
  }

  void receivePackets() {
    for (int i = 0; i < MAX_READS_PER_ITERATION; i++) {
      MemorySegment buffer = queue.getTailBuffer();
      if (buffer == null) {
        return;
      }
      int lengthBytes = Libc.read(inputDescriptor, buffer);
      if (lengthBytes < 0) {
        return;
      }
      LinkState link = state;
      if (random.nextDouble() < link.lossProbability()
          || (link.dropsProviderPackets() && isProviderPacket(buffer))) {
        droppedPacketCount.incrementAndGet();
      } else {
        long delayNanos = link.delayNanos() + random.nextLong(link.jitterNanos() + 1);
        queue.appendPacket(lengthBytes, System.nanoTime() + delayNanos);
      }
    }
  }

  private static boolean isProviderPacket(MemorySegment packet) {
    int tcpHeaderOffset = (packet.get(JAVA_BYTE, 0) & 0xf) * 4;
    return Topology.isProviderPort(Short.toUnsignedInt(packet.get(PORT, tcpHeaderOffset)))
        || Topology.isProviderPort(Short.toUnsignedInt(packet.get(PORT, tcpHeaderOffset + 2)));
  }
}
