package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.baton.core.query.QueryPlanner;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the histories that the committed state has expired, and checks that each was due. */
final class TaskArchive {
  private final Set<String> reservedIds = new LinkedHashSet<>();
  private final Map<String, TaskSnapshot> retainedSnapshots = new HashMap<>();
  private final ListMultimap<String, TaskSnapshot> expiredSnapshots = LinkedListMultimap.create();
  private final Set<String> unfinishedIds = new HashSet<>();
  private final Map<Long, Long> finishTimesByInstance = new HashMap<>();
  private final ShardState state;
  private int reusedIdCount;

  TaskArchive(ShardState state) {
    this.state = state;
  }

  int getExpiredCount() {
    return expiredSnapshots.size();
  }

  int getReusedIdCount() {
    return reusedIdCount;
  }

  boolean hasExpiredInstance(String taskId) {
    return expiredSnapshots.containsKey(taskId);
  }

  boolean isExpired(TaskSummary task) {
    return expiredSnapshots.get(task.getTaskId()).stream()
        .anyMatch(expired -> expired.getSummary().getInstance() == task.getInstance());
  }

  /** Returns every task that has been started with {@code taskId}, oldest first. */
  List<TaskSnapshot> listInstances(String taskId) {
    List<TaskSnapshot> instances = new ArrayList<>(expiredSnapshots.get(taskId));
    if (state.getTasks().findRetainedTask(taskId) != null) {
      instances.add(readTask(taskId));
    }
    return instances;
  }

  /** Keeps the log time of each finish, because a task itself holds the calendar time. */
  void recordFinishTimes() {
    unfinishedIds.removeIf(
        taskId -> {
          Task task = requireNonNull(state.getTasks().findTask(taskId));
          if (task.isFinished()) {
            finishTimesByInstance.put(task.getInstance(), state.getTimeMillis());
          }
          return task.isFinished();
        });
  }

  void recordStart(String taskId) {
    unfinishedIds.add(taskId);
    Invariant.ID_RETENTION.check(
        reservedIds.add(taskId), "id=%s started a second task before it expired", taskId);
    reusedIdCount += hasExpiredInstance(taskId) ? 1 : 0;
  }

  /** Must precede each entry that contains an expiry. */
  void saveFinishedTasks() {
    for (String taskId : reservedIds) {
      if (state.getTasks().findLiveTask(taskId) == null
          && state.getTasks().findRetainedTask(taskId) != null) {
        retainedSnapshots.put(taskId, readTask(taskId));
      }
    }
  }

  void checkExpiry(ExpireTasks command) {
    for (String taskId : List.copyOf(reservedIds)) {
      Task task = state.getTasks().findTask(taskId);
      if ((task == null || task.isExpired()) && retainedSnapshots.containsKey(taskId)) {
        expiredSnapshots.put(taskId, requireNonNull(retainedSnapshots.remove(taskId)));
        checkAge(Invariant.HISTORY_RETENTION, taskId, command.getHistoryRetentionMillis());
      }
      if (task == null) {
        reservedIds.remove(taskId);
        checkAge(Invariant.ID_RETENTION, taskId, command.getIdRetentionMillis());
      }
    }
  }

  private void checkAge(Invariant invariant, String taskId, long retentionMillis) {
    TaskSummary task = expiredSnapshots.get(taskId).getLast().getSummary();
    long ageMillis =
        state.getTimeMillis() - requireNonNull(finishTimesByInstance.get(task.getInstance()));
    invariant.check(
        ageMillis >= retentionMillis,
        "id=%s expired at age_millis=%d, expected at least %d",
        taskId,
        ageMillis,
        retentionMillis);
  }

  private TaskSnapshot readTask(String taskId) {
    return QueryPlanner.prepareQuery(state, Clients.buildStatusQuery(taskId))
        .readResult()
        .getTask();
  }
}
