package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.core.schedule.Schedules;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeleteSchedule;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskSummary;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs one schedule during the faults, and checks its tasks. */
final class ScheduleClient {
  private static final String SCHEDULE_ID = LoopProgram.SCHEDULE_PREFIX + 0;
  private static final int INTERVAL_MILLIS = 1_000;

  private final Cluster cluster;
  private final RepeatedCommands commands;
  private final boolean allowsOverlap;
  private boolean isDefinitionSent;

  ScheduleClient(Cluster cluster, RepeatedCommands commands) {
    this.cluster = cluster;
    this.commands = commands;
    allowsOverlap = cluster.scheduler.drawBoolean(0.5);
  }

  void createScheduleOnce() {
    if (isDefinitionSent || !cluster.isUpgraded()) {
      return;
    }
    isDefinitionSent = true;
    StartTask.Builder start = StartTask.newBuilder().setTaskId(SCHEDULE_ID);
    start.getSpecificationBuilder().setType(ModelWorker.TASK_TYPE.getName());
    ScheduleTiming timing = ScheduleTiming.newBuilder().setInterval(INTERVAL_MILLIS + "ms").build();
    commands.submitUntilSaved(
        Command.newBuilder()
            .setRequestId(1)
            .setPutSchedule(Schedules.buildDefinition(start.build(), timing, allowsOverlap)),
        () -> {});
  }

  /** Returns whether the schedule exists, and has handled every due time but the latest. */
  boolean hasCaughtUp() {
    ShardState state = cluster.committedLog.getState();
    ScheduleRecord schedule = state.getSchedules().findSchedule(SCHEDULE_ID);
    return schedule != null
        && schedule.getNextDue().getTimeMillis() > state.getCalendarMillis() - INTERVAL_MILLIS;
  }

  /** Checks the committed schedule against its tasks, and deletes it. */
  long checkAndDeleteSchedule() {
    ShardState state = cluster.committedLog.getState();
    ScheduleRecord schedule = requireNonNull(state.getSchedules().findSchedule(SCHEDULE_ID));
    ListTasks.Builder listing = ListTasks.newBuilder().setLimit(10_000);
    listing.getFilterBuilder().putLabels(Schedules.LABEL_KEY, SCHEDULE_ID);
    List<TaskSummary> tasks =
        cluster
            .committedLog
            .executeQuery(Query.newBuilder().setListTasks(listing).build())
            .getTasks()
            .getTasksList()
            .stream()
            .sorted(Comparator.comparingLong(TaskSummary::getInstance))
            .toList();
    checkTasks(schedule, tasks, state.getRecord().getLossAcceptedAtMillis() != 0);
    commands.submitUntilSaved(
        Command.newBuilder()
            .setRequestId(2)
            .setDeleteSchedule(DeleteSchedule.newBuilder().setScheduleId(SCHEDULE_ID)),
        () -> {});
    return tasks.size();
  }

  private void checkTasks(
      ScheduleRecord schedule, List<TaskSummary> tasks, boolean hasAcceptedLoss) {
    Set<String> dueTaskIds = new HashSet<>();
    for (long dueMillis = cluster.committedLog.getFirstDueMillis();
        dueMillis < schedule.getNextDue().getTimeMillis();
        dueMillis += INTERVAL_MILLIS) {
      dueTaskIds.add(Schedules.deriveTaskId(SCHEDULE_ID, dueMillis, 1));
    }
    // The wall clocks of two regions can jump past the time within which a schedule catches up.
    boolean mayMissTimes =
        hasAcceptedLoss
            || cluster.committedLog.getMaxCalendarMillis()
                    - cluster.committedLog.getFirstDueMillis()
                > Schedules.CATCH_UP_MILLIS;
    Invariant.ONE_TASK_PER_DUE_TIME.check(
        tasks.size() == schedule.getStartedCount()
            && (mayMissTimes
                || tasks.size() + (allowsOverlap ? 0 : schedule.getSkippedCount())
                    == dueTaskIds.size()),
        "%s has %d tasks for %d due times",
        schedule,
        tasks.size(),
        dueTaskIds.size());
    for (int index = 0; index < tasks.size(); index++) {
      TaskSummary task = tasks.get(index);
      Invariant.ONE_TASK_PER_DUE_TIME.check(
          dueTaskIds.contains(task.getTaskId())
              && (allowsOverlap || index == tasks.size() - 1 || task.getFinishedAtMillis() != 0),
          "%s has no due time, or overlaps its successor",
          task);
    }
  }
}
