package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** The index that the library's apply thread has reached, and whether it is far behind. */
final class ApplyProgress {
  // The apply thread reports no configuration entry, and nothing once its node has stopped.
  private static final long TIMEOUT_MILLIS = 1000;

  private final NavigableMap<Long, CompletableFuture<Void>> waitersByIndex =
      new ConcurrentSkipListMap<>();
  private volatile long appliedIndex;
  private volatile long backlogEndIndex;

  ApplyProgress(long snapshotIndex) {
    appliedIndex = snapshotIndex;
  }

  /** Completes once {@code index} is applied, or else after a timeout. */
  CompletableFuture<Void> awaitIndex(long index) {
    CompletableFuture<Void> waiter =
        waitersByIndex.computeIfAbsent(index, _ -> new CompletableFuture<>());
    completeWaiters();
    return waiter.completeOnTimeout(null, TIMEOUT_MILLIS, MILLISECONDS);
  }

  boolean hasBacklog() {
    return appliedIndex < backlogEndIndex;
  }

  /** Reports a backlog until {@code committedIndex} is applied, which needs no further request. */
  void recordBacklog(long committedIndex) {
    backlogEndIndex = committedIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
    completeWaiters();
  }

  private void completeWaiters() {
    Map.Entry<Long, CompletableFuture<Void>> first;
    while ((first = waitersByIndex.firstEntry()) != null && first.getKey() <= appliedIndex) {
      waitersByIndex.remove(first.getKey(), first.getValue());
      first.getValue().complete(null);
    }
  }
}
