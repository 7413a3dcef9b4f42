package dev.baton.sdk.runtime;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskNotification;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The current execution of each task. Its monitor is taken before an execution's, never after. */
final class ExecutionCache {
  /** By then the last update has been committed, so a load returns every step that was sent. */
  private static final Duration MIN_IDLE_DURATION = Duration.ofSeconds(2);

  /** Notifications that were sent before the last update applied must not load the task again. */
  private static final Duration FINISHED_RETENTION = Duration.ofSeconds(5);

  private static final Comparator<ExecutionId> ID_ORDER =
      Comparator.comparingLong(ExecutionId::getInstance)
          .thenComparingLong(ExecutionId::getEpoch)
          .thenComparingInt(ExecutionId::getGeneration);

  /** The unit in which a server grants and revokes tasks. */
  record Ownership(RuntimeSession session, int shard, long epoch) {
    Ownership(Execution execution) {
      this(execution.getSession(), execution.getId().getShard(), execution.getId().getEpoch());
    }
  }

  private final RuntimeActivity activity;
  private final long limitBytes;

  // Not in access order: the collector would have to track each relinking of old entries.
  private final Map<String, Execution> executionsByTaskId = new LinkedHashMap<>();
  private final SetMultimap<Ownership, Execution> executionsByOwnership = HashMultimap.create();

  ExecutionCache(RuntimeActivity activity, long limitBytes) {
    this.activity = activity;
    this.limitBytes = limitBytes;
  }

  /** Returns the execution with this ID, replacing an older one, or null if it is superseded. */
  synchronized @Nullable Execution getOrCreateExecution(
      TaskNotification notification, RuntimeSession session) {
    ExecutionId id = notification.getExecution();
    Execution current = executionsByTaskId.get(id.getTaskId());
    if (current != null) {
      int order = ID_ORDER.compare(id, current.getId());
      if (order < 0) {
        return null;
      }
      if (order == 0 && current.getSession().equals(session)) {
        return current;
      }
      discardExecution(current);
    }
    var execution = new Execution(notification, session, activity);
    executionsByTaskId.put(id.getTaskId(), execution);
    executionsByOwnership.put(new Ownership(execution), execution);
    return execution;
  }

  synchronized void discardExecution(Execution execution) {
    execution.discard();
    executionsByTaskId.remove(execution.getId().getTaskId(), execution);
    executionsByOwnership.remove(new Ownership(execution), execution);
  }

  /** Releases the monitor between executions, so that other sessions keep running. */
  void discardExecutions(Predicate<Ownership> isRevoked) {
    listExecutions(isRevoked).forEach(this::discardExecution);
  }

  /** Removes finished executions, then idle ones, oldest first, while the limit is exceeded. */
  synchronized void evictExecutions(long nowNanos) {
    Queue<Execution> finished = activity.finishedExecutions;
    while (!finished.isEmpty()
        && nowNanos - finished.element().getIdleSinceNanos() > FINISHED_RETENTION.toNanos()) {
      discardExecution(finished.remove());
    }
    Iterator<Execution> iterator = executionsByTaskId.values().iterator();
    while (activity.retainedBytes.get() > limitBytes && iterator.hasNext()) {
      Execution execution = iterator.next();
      if (execution.discardIfBlockedBefore(nowNanos - MIN_IDLE_DURATION.toNanos())) {
        iterator.remove();
        executionsByOwnership.remove(new Ownership(execution), execution);
      }
    }
  }

  private synchronized List<Execution> listExecutions(Predicate<Ownership> filter) {
    return executionsByOwnership.keySet().stream()
        .filter(filter)
        .flatMap(ownership -> executionsByOwnership.get(ownership).stream())
        .toList();
  }
}
