package dev.baton.sdk.runtime;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.WorkerMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines one session's history requests. A load counts until its replay has a carrier thread, so
 * histories do not accumulate on the heap when a takeover wakes many tasks at once.
 */
final class HistoryLoader {
  static final int MAX_CONCURRENT_LOAD_COUNT = 256;

  private final Consumer<WorkerMessage> sender;
  private final Queue<Execution> waitingExecutions = new ArrayDeque<>();
  private final Map<ExecutionId, Execution> requestedExecutions = new HashMap<>();
  private int activeLoadCount;

  HistoryLoader(Consumer<WorkerMessage> sender) {
    this.sender = sender;
  }

  synchronized void enqueueLoad(Execution execution) {
    waitingExecutions.add(execution);
    sendRequests();
  }

  synchronized void requestIsolatedLoad(Execution execution) {
    sendRequest(execution, WorkerMessage.newBuilder().setIsolatedLoad(execution.getId()));
  }

  /** Unless the result is null, the caller must later call {@link #finishLoad}. */
  synchronized @Nullable Execution takeRequestedExecution(ExecutionId id) {
    return requestedExecutions.remove(id);
  }

  synchronized void finishLoad() {
    activeLoadCount--;
    sendRequests();
  }

  /** A server that no longer leads the shard need not answer. */
  synchronized void cancelEndedLoads() {
    int previousCount = requestedExecutions.size();
    requestedExecutions.values().removeIf(Execution::isEnded);
    activeLoadCount -= previousCount - requestedExecutions.size();
    sendRequests();
  }

  private void sendRequests() {
    while (activeLoadCount < MAX_CONCURRENT_LOAD_COUNT && !waitingExecutions.isEmpty()) {
      Execution execution = waitingExecutions.remove();
      sendRequest(execution, WorkerMessage.newBuilder().setLoad(execution.getId()));
    }
  }

  private void sendRequest(Execution execution, WorkerMessage.Builder request) {
    if (!execution.isEnded() && requestedExecutions.put(execution.getId(), execution) == null) {
      activeLoadCount++;
      sender.accept(request.build());
    }
  }
}
