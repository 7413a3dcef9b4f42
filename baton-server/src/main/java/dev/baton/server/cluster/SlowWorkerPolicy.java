package dev.baton.server.cluster;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.TaskType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Applies the rules for slow servers to the workers of one region: a worker that is slow while
 * those that can replace it are fast owns no tasks. If most are slow, their server is. It does no
 * I/O.
 */
final class SlowWorkerPolicy {
  /** Workers that answer later than this have no capacity to spare. */
  private static final long MAX_SUCCESSOR_DELAY_MILLIS = SlownessScore.MIN_EXCESSIVE_MILLIS / 2;

  private record WorkerRecord(SlownessScore score, ReturnBackoff backoff) {}

  private final Map<WorkerSession, WorkerRecord> records = new HashMap<>();
  private final Set<WorkerSession> slowWorkers = new HashSet<>();
  private Map<WorkerSession, Long> delayMillis = Map.of();

  /** {@code delayMillis} has an entry for every worker of the region. */
  void recordDelays(Map<WorkerSession, Long> delayMillis, long nowNanos) {
    this.delayMillis = delayMillis;
    records.keySet().retainAll(delayMillis.keySet());
    slowWorkers.retainAll(delayMillis.keySet());
    delayMillis.forEach((worker, millis) -> assessWorker(worker, millis, nowNanos));
  }

  Set<WorkerSession> listSlowWorkers() {
    return Set.copyOf(slowWorkers);
  }

  /** Returns the median delay of the workers that may own tasks, for the slowest task type. */
  OptionalLong findRegionDelayMillis() {
    return delayMillis.keySet().stream()
        .flatMap(worker -> listTypes(worker).stream())
        .distinct()
        .map(type -> listActiveDelays(worker -> listTypes(worker).contains(type)))
        .filter(delays -> !delays.isEmpty())
        .mapToLong(delays -> delays.get((delays.size() - 1) / 2))
        .max();
  }

  private void assessWorker(WorkerSession worker, long millis, long nowNanos) {
    WorkerRecord record =
        records.computeIfAbsent(
            worker,
            _ -> new WorkerRecord(new SlownessScore(nowNanos), new ReturnBackoff(nowNanos)));
    boolean isExcessive = false;
    boolean hasSuccessors = false;
    if (millis > SlownessScore.MIN_EXCESSIVE_MILLIS) {
      List<Long> others =
          listActiveDelays(
              other -> !other.equals(worker) && listTypes(other).containsAll(listTypes(worker)));
      if (!others.isEmpty()) {
        long referenceMillis = others.get(others.size() / 2);
        isExcessive = SlownessScore.isExcessive(millis, referenceMillis);
        hasSuccessors =
            referenceMillis <= MAX_SUCCESSOR_DELAY_MILLIS && others.size() > slowWorkers.size();
      }
    }
    record
        .score()
        .recordObservation(
            isExcessive ? SlownessScore.computeWeight(millis) : 0, hasSuccessors, nowNanos);
    record.backoff().recordHealth(record.score().isSlow(), record.score().isDelayed(), nowNanos);
    if (record.score().isSlow()) {
      slowWorkers.add(worker);
    } else if (record.backoff().hasExpired(nowNanos)) {
      slowWorkers.remove(worker);
    }
  }

  private List<Long> listActiveDelays(Predicate<WorkerSession> filter) {
    return delayMillis.entrySet().stream()
        .filter(entry -> !slowWorkers.contains(entry.getKey()) && filter.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .sorted()
        .toList();
  }

  private static List<TaskType> listTypes(WorkerSession worker) {
    return worker.getHello().getTaskTypesList();
  }
}
