package dev.baton.sdk.runtime;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.TaskNotification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The current execution of each task. Its monitor is taken before an execution's, never after. */
final class ExecutionCache {
  /** By then the last update has been committed, so a load returns every step that was sent. */
  private static final Duration MIN_IDLE_DURATION = Duration.ofSeconds(2);

  /** Notifications that were sent before the last update applied must not load the task again. */
  private static final Duration FINISHED_RETENTION = Duration.ofSeconds(5);

  /** A detached task that is this late has continued on another worker. */
  static final Duration DETACHED_RETENTION = Duration.ofSeconds(30);

  /**
   * Marking a task for this long costs as much as its replay, in a large cache. See
   * journal/worker-runtime.md.
   */
  static final Duration MAX_CACHED_WAIT = Duration.ofMinutes(10);

  /** Each sweep visits all executions. */
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);

  /** Each eviction ranks all executions, so it also frees this fraction of the limit. */
  private static final double EVICTION_BATCH_FRACTION = 0.03;

  /** The optimizing compiler's threshold for a method that runs once in each replay. */
  static final int WARM_UP_REPLAY_COUNT = 5_000;

  /**
   * Fewer tasks cost the collector little, and a takeover loads too few at once to need compiled
   * code.
   */
  static final int LARGE_CACHE_SIZE = 20_000;

  private static final Comparator<ExecutionId> ID_ORDER =
      Comparator.comparingLong(ExecutionId::getInstance)
          .thenComparingLong(ExecutionId::getTerm)
          .thenComparingLong(ExecutionId::getEpoch)
          .thenComparingInt(ExecutionId::getGeneration);

  /** The unit in which a server grants and revokes tasks. */
  record Ownership(RuntimeSession session, int shard, long epoch) {
    Ownership(Execution execution) {
      this(execution.getSession(), execution.getId().getShard(), execution.getId().getEpoch());
    }
  }

  /** Ordered by descending wait: the longest one frees its memory for longest, for one reload. */
  private record EvictionCandidate(Execution execution, long remainingWaitNanos)
      implements Comparable<EvictionCandidate> {
    @Override
    public int compareTo(EvictionCandidate other) {
      return Long.compare(other.remainingWaitNanos, remainingWaitNanos);
    }
  }

  private final RuntimeActivity activity;
  private final long limitBytes;

  private final Map<String, Execution> executionsByTaskId = new HashMap<>();

  /** Lacks the detached executions. */
  private final SetMultimap<Ownership, Execution> executionsByOwnership = HashMultimap.create();

  private boolean isWarmUpSampleTaken;
  private long nextSweepNanos = System.nanoTime();

  ExecutionCache(RuntimeActivity activity, long limitBytes) {
    this.activity = activity;
    this.limitBytes = limitBytes;
  }

  /**
   * Returns the execution with this ID, or null if it is superseded. An older one is adopted if the
   * task has not changed, and otherwise replaced.
   */
  synchronized @Nullable Execution getOrCreateExecution(
      TaskNotification notification, RuntimeSession session) {
    ExecutionId id = notification.getExecution();
    Execution current = executionsByTaskId.get(id.getTaskId());
    if (current != null) {
      // A detached execution may be of a cluster that has since been restored or replaced.
      int order =
          current.isDetached() && !Messages.isSample(id)
              ? 1
              : ID_ORDER.compare(id, current.getId());
      if (order < 0) {
        return null;
      }
      if (order == 0 && current.getSession().equals(session)) {
        return current;
      }
      executionsByOwnership.remove(new Ownership(current), current);
      if (current.tryAdopt(notification, session)) {
        executionsByOwnership.put(new Ownership(current), current);
        activity.metrics.adoptionCount.increment();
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
  void revokeExecutions(Predicate<Ownership> isRevoked) {
    long nowNanos = System.nanoTime();
    for (Execution execution : listExecutions(isRevoked)) {
      synchronized (this) {
        var ownership = new Ownership(execution);
        if (isRevoked.test(ownership)
            && executionsByOwnership.remove(ownership, execution)
            && !execution.tryDetach(nowNanos)) {
          discardExecution(execution);
        }
      }
    }
  }

  void discardAllExecutions() {
    listExecutions().forEach(this::discardExecution);
  }

  /** Removes finished and obsolete executions, and idle ones if the limit is exceeded. */
  void evictExecutions(long nowNanos) {
    removeFinishedExecutions(nowNanos);
    long blockedBeforeNanos = nowNanos - MIN_IDLE_DURATION.toNanos();
    evictForWarmUp(blockedBeforeNanos);
    if (nowNanos - nextSweepNanos >= 0) {
      nextSweepNanos = nowNanos + SWEEP_INTERVAL.toNanos();
      sweepExecutions(blockedBeforeNanos, nowNanos);
    }
    if (activity.estimateCacheBytes() <= limitBytes) {
      return;
    }
    long targetBytes = (long) (limitBytes * (1 - EVICTION_BATCH_FRACTION));
    Queue<EvictionCandidate> candidates = rankExecutions(blockedBeforeNanos, nowNanos);
    while (activity.estimateCacheBytes() > targetBytes && !candidates.isEmpty()) {
      evictExecution(candidates.remove().execution(), blockedBeforeNanos);
    }
  }

  private void sweepExecutions(long blockedBeforeNanos, long nowNanos) {
    List<Execution> executions = listExecutions();
    boolean isLarge = executions.size() >= LARGE_CACHE_SIZE;
    for (Execution execution : executions) {
      if (execution.isDetached()
          && execution.getOverdueNanos(nowNanos) > DETACHED_RETENTION.toNanos()) {
        tryEvictExecution(execution, blockedBeforeNanos);
      } else if (isLarge
          && execution.estimateRemainingWaitNanos(nowNanos) > MAX_CACHED_WAIT.toNanos()) {
        evictExecution(execution, blockedBeforeNanos);
      }
    }
  }

  private void evictExecution(Execution execution, long blockedBeforeNanos) {
    if (tryEvictExecution(execution, blockedBeforeNanos) && !execution.isDetached()) {
      activity.metrics.evictionCount.increment();
    }
  }

  /**
   * A worker that has only started tasks would run its first takeover in the interpreter. These
   * tasks are loaded one by one as they resume, which compiles that code here and on the server.
   */
  private void evictForWarmUp(long blockedBeforeNanos) {
    takeWarmUpSample(blockedBeforeNanos)
        .forEach(execution -> tryEvictExecution(execution, blockedBeforeNanos));
  }

  private synchronized List<Execution> takeWarmUpSample(long blockedBeforeNanos) {
    if (isWarmUpSampleTaken || executionsByTaskId.size() < LARGE_CACHE_SIZE) {
      return List.of();
    }
    isWarmUpSampleTaken = true;
    return executionsByTaskId.values().stream()
        .filter(execution -> execution.isBlockedBefore(blockedBeforeNanos))
        .limit(Math.max(0, WARM_UP_REPLAY_COUNT - activity.metrics.replayCount.sum()))
        .toList();
  }

  /** Ranks outside the monitor, which every notification needs. */
  private Queue<EvictionCandidate> rankExecutions(long blockedBeforeNanos, long nowNanos) {
    return new PriorityQueue<>(
        listExecutions().stream()
            .filter(execution -> execution.isBlockedBefore(blockedBeforeNanos))
            .map(
                execution ->
                    new EvictionCandidate(
                        execution,
                        execution.isDetached()
                            ? Long.MAX_VALUE
                            : execution.estimateRemainingWaitNanos(nowNanos)))
            .toList());
  }

  @CanIgnoreReturnValue
  private synchronized boolean tryEvictExecution(Execution execution, long blockedBeforeNanos) {
    boolean isIdle = execution.discardIfBlockedBefore(blockedBeforeNanos);
    if (isIdle) {
      discardExecution(execution);
    }
    return isIdle;
  }

  private synchronized void removeFinishedExecutions(long nowNanos) {
    Queue<Execution> finished = activity.finishedExecutions;
    while (!finished.isEmpty()
        && nowNanos - finished.element().getIdleSinceNanos() > FINISHED_RETENTION.toNanos()) {
      discardExecution(finished.remove());
    }
  }

  private synchronized List<Execution> listExecutions() {
    return new ArrayList<>(executionsByTaskId.values());
  }

  private synchronized List<Execution> listExecutions(Predicate<Ownership> filter) {
    return executionsByOwnership.keySet().stream()
        .filter(filter)
        .flatMap(ownership -> executionsByOwnership.get(ownership).stream())
        .toList();
  }
}
