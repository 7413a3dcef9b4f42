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
 * Carries IP packets in one direction between two TUN interfaces, in order, except that degraded
 * packets have a queue of their own. One {@link ForwardingLoop} moves its packets, and any thread
 * may change its state.
 */
final class LinkForwarder {
  private static final int MAX_READS_PER_ITERATION = 64;
  private static final ValueLayout.OfShort PORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  // Holds one second of the traffic between a region and the providers at full size.
  private static final int DEGRADED_QUEUE_BYTES = 64 << 20;

  private final int inputDescriptor;
  private final int outputDescriptor;
  private final RandomGenerator random;
  private final PacketQueue queue;
  private final AtomicLong droppedPacketCount = new AtomicLong();
  private final AtomicLong degradedPacketCount = new AtomicLong();
  private final AtomicLong degradablePacketBytes = new AtomicLong();
  private final Bottleneck bottleneck = new Bottleneck();
  // Only a degradation uses it, so its pages are not touched before one.
  private final PacketQueue degradedQueue =
      new PacketQueue(Libc.malloc(DEGRADED_QUEUE_BYTES), NetworkNamespace.MTU_BYTES);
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

  LinkCounters getCounters() {
    return new LinkCounters(
        droppedPacketCount.get(), degradedPacketCount.get(), degradablePacketBytes.get());
  }

  int getInputDescriptor() {
    return inputDescriptor;
  }

  /** Returns the time until the next packet is due, or {@link Long#MAX_VALUE} without one. */
  long computeWaitNanos(long nowNanos) {
    return Math.min(computeWaitNanos(queue, nowNanos), computeWaitNanos(degradedQueue, nowNanos));
  }

  private static long computeWaitNanos(PacketQueue packets, long nowNanos) {
    return packets.isEmpty() ? Long.MAX_VALUE : packets.getHeadDueNanos() - nowNanos;
  }

  void deliverDuePackets(long nowNanos) {
    deliverDuePackets(queue, nowNanos);
    deliverDuePackets(degradedQueue, nowNanos);
  }

  private void deliverDuePackets(PacketQueue packets, long nowNanos) {
    while (computeWaitNanos(packets, nowNanos) <= 0) {
      Libc.write(outputDescriptor, packets.removePacket());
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
        continue;
      }
      long dueNanos =
          System.nanoTime() + link.delayNanos() + random.nextLong(link.jitterNanos() + 1);
      boolean isDegradable =
          (link.source() != LinkState.CLIENT_INDEX && link.destination() != LinkState.CLIENT_INDEX)
              || isProviderPacket(buffer);
      if (isDegradable) {
        degradablePacketBytes.addAndGet(lengthBytes);
      }
      if (isDegradable && link.degradation() != null) {
        degradePacket(buffer.asSlice(0, lengthBytes), dueNanos, link.degradation());
      } else {
        queue.appendPacket(lengthBytes, dueNanos);
      }
    }
  }

  private void degradePacket(MemorySegment packet, long dueNanos, LinkDegradation degradation) {
    degradedPacketCount.incrementAndGet();
    MemorySegment buffer = degradedQueue.getTailBuffer();
    if (buffer == null || random.nextDouble() < degradation.lossProbability()) {
      return;
    }
    int lengthBytes = (int) packet.byteSize();
    long transmissionNanos =
        degradation.bytesPerSecond() == 0
            ? 0
            : bottleneck.transmitPacket(
                lengthBytes, degradation.bytesPerSecond(), System.nanoTime());
    if (transmissionNanos != Bottleneck.DROPPED) {
      buffer.copyFrom(packet);
      degradedQueue.appendPacket(
          lengthBytes, dueNanos + transmissionNanos + degradation.delayNanos());
    }
  }

  private static boolean isProviderPacket(MemorySegment packet) {
    int tcpHeaderOffset = (packet.get(JAVA_BYTE, 0) & 0xf) * 4;
    return Topology.isProviderPort(Short.toUnsignedInt(packet.get(PORT, tcpHeaderOffset)))
        || Topology.isProviderPort(Short.toUnsignedInt(packet.get(PORT, tcpHeaderOffset + 2)));
  }
}
