package dev.baton.sdk.runtime;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.WorkerMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines one session's history requests. A load counts until its replay has a carrier thread, so
 * histories do not accumulate on the heap when a takeover wakes many tasks at once.
 */
final class HistoryLoader {
  /**
   * In bytes, because a count that suits the largest histories is too low for a takeover. It also
   * bounds the histories that precede a notification in socket buffers and the run queue.
   */
  static final long WINDOW_BYTES = 32 << 20;

  /** A task that is not due yet is loaded only below this, so that it delays none that is. */
  static final long PREFETCH_WINDOW_BYTES = 1 << 20;

  private static final long MIN_LOAD_BYTES = 16 << 10;

  private final Consumer<WorkerMessage> sender;
  private final Queue<Execution> waitingExecutions = new ArrayDeque<>();
  private final SequencedSet<Execution> prefetchedExecutions = new LinkedHashSet<>();
  private final Map<ExecutionId, Execution> requestedExecutions = new HashMap<>();

  /** The part of {@code activeBytes} whose loads have finished. */
  private final AtomicLong finishedBytes = new AtomicLong();

  private long activeBytes;

  HistoryLoader(Consumer<WorkerMessage> sender) {
    this.sender = sender;
  }

  synchronized void enqueueLoad(Execution execution, boolean isDue) {
    (isDue ? waitingExecutions : prefetchedExecutions).add(execution);
    sendRequests();
  }

  /** Records that the task is due, in case that its prefetch is still waiting. */
  synchronized void promoteLoad(Execution execution) {
    if (!prefetchedExecutions.isEmpty() && prefetchedExecutions.remove(execution)) {
      execution.restartIdleTime();
      enqueueLoad(execution, /* isDue= */ true);
    }
  }

  synchronized void requestIsolatedLoad(Execution execution) {
    sendRequest(execution, WorkerMessage.newBuilder().setIsolatedLoad(execution.getId()));
  }

  /** Unless the result is null, the caller must later call {@link #finishLoad}. */
  synchronized @Nullable Execution takeRequestedExecution(ExecutionId id) {
    return requestedExecutions.remove(id);
  }

  synchronized long getQueueingDelayNanos(long nowNanos) {
    return waitingExecutions.isEmpty()
        ? 0
        : nowNanos - waitingExecutions.element().getIdleSinceNanos();
  }

  /**
   * At most one caller waits for the monitor, and releases the bytes of the others too. Virtual
   * threads would form a convoy there. See journal/lock-convoys.md.
   */
  void finishLoad(Execution execution) {
    long byteCount = getLoadBytes(execution);
    if (finishedBytes.getAndAdd(byteCount) == 0) {
      for (; byteCount > 0; byteCount = finishedBytes.addAndGet(-byteCount)) {
        releaseBytes(byteCount);
      }
    }
  }

  private synchronized void releaseBytes(long byteCount) {
    activeBytes -= byteCount;
    sendRequests();
  }

  /** A server that no longer leads the shard need not answer. */
  synchronized void cancelEndedLoads() {
    for (Execution execution : List.copyOf(requestedExecutions.values())) {
      if (execution.isEnded()) {
        requestedExecutions.remove(execution.getId());
        activeBytes -= getLoadBytes(execution);
      }
    }
    sendRequests();
  }

  private void sendRequests() {
    while (activeBytes < WINDOW_BYTES && !waitingExecutions.isEmpty()) {
      Execution execution = waitingExecutions.remove();
      sendRequest(execution, WorkerMessage.newBuilder().setLoad(execution.getId()));
    }
    while (activeBytes < PREFETCH_WINDOW_BYTES && !prefetchedExecutions.isEmpty()) {
      Execution execution = prefetchedExecutions.removeFirst();
      sendRequest(execution, WorkerMessage.newBuilder().setLoad(execution.getId()));
    }
  }

  private void sendRequest(Execution execution, WorkerMessage.Builder request) {
    if (execution.isEnded()) {
      return;
    }
    activeBytes += getLoadBytes(execution);
    Execution replaced = requestedExecutions.put(execution.getId(), execution);
    if (replaced == null) {
      sender.accept(request.build());
    } else {
      activeBytes -= getLoadBytes(replaced);
    }
  }

  private static long getLoadBytes(Execution execution) {
    return Math.max(MIN_LOAD_BYTES, execution.getInitialHistoryBytes());
  }
}
