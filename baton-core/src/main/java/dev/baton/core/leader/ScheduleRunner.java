package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_SCHEDULE;
import static java.util.Objects.requireNonNull;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.schedule.DueTimes;
import dev.baton.core.schedule.Schedules;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.AdvanceSchedule;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.StartTask;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Starts the tasks of due schedules. A start is admitted like a client's, and repeated if not. */
final class ScheduleRunner {

  private static final long RETRY_DELAY_MILLIS = 250;

  /** Bounds the time that the searches for due times take from the shard's other work. */
  private static final int MAX_COUNT_PER_TICK = 8;

  private static final int MAX_PROPOSED_BYTES = 4 << 20;

  /** Admits 512 small proposals. */
  private static final int MIN_PROPOSAL_WEIGHT_BYTES = MAX_PROPOSED_BYTES / 512;

  private record Wakeup(long timeMillis, String scheduleId) {}

  // Invariant: each schedule has either one wakeup or one proposal.
  private final NavigableSet<Wakeup> wakeups =
      new TreeSet<>(Comparator.comparingLong(Wakeup::timeMillis).thenComparing(Wakeup::scheduleId));
  private final Map<String, Wakeup> wakeupsById = new HashMap<>();
  private final Set<String> proposedIds = new HashSet<>();
  private final LeaderContext context;
  private final BiConsumer<Command, Consumer<CommandResult>> commandSubmitter;
  private long proposedBytes;

  ScheduleRunner(
      LeaderContext context, BiConsumer<Command, Consumer<CommandResult>> commandSubmitter) {
    this.context = context;
    this.commandSubmitter = commandSubmitter;
    for (ScheduleRecord schedule : context.state().getSchedules().getSchedulesAfter("")) {
      updateWakeup(schedule.getScheduleId(), /* earliestMillis= */ 0);
    }
  }

  /** Proposes a client's definition or deletion of a schedule. */
  void proposeChange(Command command, Consumer<CommandResult> callback) {
    Command.Builder proposal = command.toBuilder();
    if (command.hasPutSchedule()) {
      ScheduleRecord.Builder schedule = proposal.getPutScheduleBuilder().getScheduleBuilder();
      try {
        schedule.setNextDue(
            DueTimes.computeFirst(schedule.getTiming(), context.clock().getCalendarMillis()));
      } catch (IllegalArgumentException e) {
        callback.accept(
            CommandResults.buildRejection(
                RESULT_CODE_INVALID_SCHEDULE, "%s", String.valueOf(e.getMessage())));
        return;
      }
    }
    String scheduleId =
        command.hasPutSchedule()
            ? command.getPutSchedule().getSchedule().getScheduleId()
            : command.getDeleteSchedule().getScheduleId();
    context
        .proposals()
        .addCommand(
            proposal.build(),
            result -> {
              updateWakeup(scheduleId, /* earliestMillis= */ 0);
              callback.accept(result);
            });
  }

  /** Lost writes may have started a task, so none starts until an operator has decided. */
  void proposeDueTimes() {
    if (wakeups.isEmpty() || context.state().isDataLossSuspected()) {
      return;
    }
    long nowMillis = context.clock().getCalendarMillis();
    for (int count = 0; count < MAX_COUNT_PER_TICK && hasDueWakeup(nowMillis); count++) {
      String scheduleId = wakeups.removeFirst().scheduleId();
      wakeupsById.remove(scheduleId);
      proposeDueTime(
          requireNonNull(context.state().getSchedules().findSchedule(scheduleId)), nowMillis);
      if (!proposedIds.contains(scheduleId)) {
        return; // It was refused, and the next one probably would be.
      }
    }
  }

  private boolean hasDueWakeup(long nowMillis) {
    return !wakeups.isEmpty()
        && wakeups.getFirst().timeMillis() <= nowMillis
        && proposedBytes < MAX_PROPOSED_BYTES;
  }

  private void proposeDueTime(ScheduleRecord schedule, long nowMillis) {
    String scheduleId = schedule.getScheduleId();
    Command command = buildCommand(schedule, nowMillis);
    int weightBytes = Math.max(command.getSerializedSize(), MIN_PROPOSAL_WEIGHT_BYTES);
    proposedIds.add(scheduleId);
    proposedBytes += weightBytes;
    commandSubmitter.accept(
        command,
        result -> {
          proposedIds.remove(scheduleId);
          proposedBytes -= weightBytes;
          updateWakeup(
              scheduleId, CommandResults.isOk(result) ? 0 : nowMillis + RETRY_DELAY_MILLIS);
        });
  }

  private Command buildCommand(ScheduleRecord schedule, long nowMillis) {
    ShardState state = context.state();
    long dueMillis = schedule.getNextDue().getTimeMillis();
    long lostUntilMillis = state.getRecord().getLossAcceptedAtMillis();
    long afterMillis = Math.max(nowMillis - Schedules.CATCH_UP_MILLIS, lostUntilMillis);
    AdvanceSchedule.Builder advance =
        AdvanceSchedule.newBuilder()
            .setScheduleId(schedule.getScheduleId())
            .setDigest(schedule.getDigest())
            .setDueMillis(dueMillis)
            .setNextDue(
                DueTimes.computeNext(schedule.getTiming(), schedule.getNextDue(), afterMillis));
    Task previous =
        schedule.getAllowsOverlap()
            ? null
            : state.getTasks().findLiveTask(schedule.getLastTaskId());
    if (dueMillis <= lostUntilMillis || (previous != null && !previous.isFinished())) {
      return Command.newBuilder().setSkipDueTime(advance).build();
    }
    PutSchedule definition =
        requireNonNull(state.getSchedules().prepareDefinitionRead(schedule.getScheduleId()).get());
    return Command.newBuilder()
        .setStartTask(
            StartTask.newBuilder()
                .setTaskId(
                    Schedules.deriveTaskId(
                        schedule.getScheduleId(), dueMillis, context.settings().shardCount()))
                .setSpecification(definition.getTask())
                .setDigest(definition.getTaskDigest())
                .setScheduleAdvance(advance))
        .build();
  }

  private void updateWakeup(String scheduleId, long earliestMillis) {
    Wakeup earlier = wakeupsById.remove(scheduleId);
    if (earlier != null) {
      wakeups.remove(earlier);
    }
    ScheduleRecord schedule = context.state().getSchedules().findSchedule(scheduleId);
    if (schedule != null && !proposedIds.contains(scheduleId)) {
      var wakeup =
          new Wakeup(Math.max(earliestMillis, schedule.getNextDue().getTimeMillis()), scheduleId);
      wakeups.add(wakeup);
      wakeupsById.put(scheduleId, wakeup);
    }
  }
}
