package dev.baton.replica.raft;

import static dev.baton.replica.raft.LibraryInternals.readField;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.lmax.disruptor.EventProcessor;
import java.time.Duration;

/**
 * Moves the consumers of a node's four queues from platform threads to virtual threads, where a
 * handoff between them needs no system call. The library has no setting for this, so the consumers
 * are found in its private fields. journal/thread-wake-ups.md has the gain and the alternatives.
 */
final class QueueConsumers {
  private static final Duration HALT_RETRY_INTERVAL = Duration.ofMillis(1);

  private QueueConsumers() {}

  static void moveToVirtualThreads(NodeImpl node) {
    moveConsumer(readField(node, "applyDisruptor"));
    moveConsumer(readField(readField(node, "logManager"), "disruptor"));
    moveConsumer(readField(readField(node, "fsmCaller"), "disruptor"));
    moveConsumer(readField(readField(node, "readOnlyService"), "readIndexDisruptor"));
  }

  // A halted EventProcessor may be run again, and resumes after the last event that it handled.
  private static void moveConsumer(Object disruptor) {
    var thread = (Thread) readOnlyElement(readField(disruptor, "executor"), "threads");
    var consumer =
        (EventProcessor)
            readField(readOnlyElement(disruptor, "consumerRepository"), "eventprocessor");
    // A halt that precedes the thread's entry into run() is lost.
    while (thread.isAlive()) {
      consumer.halt();
      Uninterruptibles.joinUninterruptibly(thread, HALT_RETRY_INTERVAL);
    }
    Thread.ofVirtual().name(thread.getName()).start(consumer);
  }

  private static Object readOnlyElement(Object owner, String fieldName) {
    return requireNonNull(Iterables.getOnlyElement((Iterable<?>) readField(owner, fieldName)));
  }
}
