package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.baton.harness.system.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Moves the packets of several links on one thread. It starts at most one iteration in each
 * interval, so that packets share thread wake-ups. A packet is never early, and waits for at most
 * one interval before it is read and one before it is delivered.
 */
final class ForwardingLoop implements Runnable {
  private static final long POLLFD_BYTES = 8;
  private static final long EVENTS_OFFSET = 4;
  private static final long RETURNED_EVENTS_OFFSET = 6;
  private static final short POLLIN = 1;

  // A waiting ppoll does not notice that a reboot has replaced the file behind a descriptor.
  private static final long MAX_WAIT_NANOS = 200_000_000;

  private final LinkForwarder[] links;
  private final long intervalNanos;
  private final MemorySegment pollDescriptors;
  private final MemorySegment pollTimeout = Arena.global().allocate(JAVA_LONG, 2);

  ForwardingLoop(List<LinkForwarder> links, long intervalNanos) {
    this.links = links.toArray(LinkForwarder[]::new);
    this.intervalNanos = intervalNanos;
    pollDescriptors = Arena.global().allocate(POLLFD_BYTES * links.size(), Integer.BYTES);
    for (int index = 0; index < links.size(); index++) {
      pollDescriptors.set(JAVA_INT, POLLFD_BYTES * index, links.get(index).getInputDescriptor());
      pollDescriptors.set(JAVA_SHORT, POLLFD_BYTES * index + EVENTS_OFFSET, POLLIN);
    }
  }

  @Override
  public void run() {
    while (true) {
      awaitReadableOrDuePacket();
      long startNanos = System.nanoTime();
      for (int index = 0; index < links.length; index++) {
        if (pollDescriptors.get(JAVA_SHORT, POLLFD_BYTES * index + RETURNED_EVENTS_OFFSET) != 0) {
          links[index].receivePackets();
        }
        links[index].deliverDuePackets(System.nanoTime());
      }
      LockSupport.parkNanos(startNanos + intervalNanos - System.nanoTime());
    }
  }

  private void awaitReadableOrDuePacket() {
    long nowNanos = System.nanoTime();
    long waitNanos = MAX_WAIT_NANOS;
    for (LinkForwarder link : links) {
      waitNanos = Math.clamp(link.computeWaitNanos(nowNanos), 0, waitNanos);
    }
    pollTimeout.setAtIndex(JAVA_LONG, 1, waitNanos);
    Libc.ppoll(pollDescriptors, links.length, pollTimeout);
  }
}
