package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.baton.harness.system.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Carries IP packets in one direction between two TUN interfaces, in order, on its own thread. */
final class LinkForwarder implements Runnable {
  private static final int QUEUE_BYTES = 16 << 20;
  private static final int MAX_READS_PER_ITERATION = 64;
  private static final short POLLIN = 1;
  private static final ValueLayout.OfShort PORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  // A waiting ppoll does not notice that a reboot has replaced the file behind its descriptor.
  private static final long MAX_WAIT_NANOS = 200_000_000;

  // Packets due this soon leave with the current batch, which saves a wakeup for each of them.
  // It is about what a timer overshoots, so the mean delay stays at the configured value.
  private static final long BATCH_WINDOW_NANOS = 200_000;

  private final int inputDescriptor;
  private final int outputDescriptor;
  private final RandomGenerator random;
  private final PacketQueue queue =
      new PacketQueue(Arena.global().allocate(QUEUE_BYTES), NetworkNamespace.MTU_BYTES);
  private final MemorySegment pollDescriptor = Arena.global().allocate(JAVA_INT, 2);
  private final MemorySegment pollTimeout = Arena.global().allocate(JAVA_LONG, 2);
  private final AtomicLong droppedPacketCount = new AtomicLong();
  private volatile LinkState state;

  LinkForwarder(
      int inputDescriptor, int outputDescriptor, LinkState state, RandomGenerator random) {
    this.inputDescriptor = inputDescriptor;
    this.outputDescriptor = outputDescriptor;
    this.state = state;
    this.random = random;
    pollDescriptor.set(JAVA_INT, 0, inputDescriptor);
    pollDescriptor.set(JAVA_SHORT, Integer.BYTES, POLLIN);
  }

  /** Applies to packets sent from now on. Those in flight still arrive, as on a real link. */
  void setState(LinkState state) {
    this.state = state;
  }

  long getDroppedPacketCount() {
    return droppedPacketCount.get();
  }

  @Override
  public void run() {
    while (true) {
      if (awaitInput()) {
        receivePackets();
      }
      long deadlineNanos = System.nanoTime() + BATCH_WINDOW_NANOS;
      while (!queue.isEmpty() && queue.getHeadDueNanos() <= deadlineNanos) {
        Libc.write(outputDescriptor, queue.removePacket());
      }
    }
  }

  /** Waits until a packet can be read, and returns false if one became due first. */
  private boolean awaitInput() {
    long waitNanos =
        queue.isEmpty()
            ? MAX_WAIT_NANOS
            : Math.clamp(queue.getHeadDueNanos() - System.nanoTime(), 0, MAX_WAIT_NANOS);
    if (queue.getTailBuffer() == null) {
      LockSupport.parkNanos(waitNanos);
      return false;
    }
    pollTimeout.setAtIndex(JAVA_LONG, 1, waitNanos);
    return Libc.ppoll(pollDescriptor, pollTimeout);
  }

  private void receivePackets() {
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
