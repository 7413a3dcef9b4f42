package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;

import dev.baton.core.schedule.Schedules;
import dev.baton.core.state.ScheduleTable;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.AdvanceSchedule;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeleteSchedule;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.StartTask;
import org.jspecify.annotations.Nullable;

/** Applies the commands that change schedules. It computes no due time. */
record ScheduleApplier(ShardState state, ApplyObserver observer, TaskApplier tasks) {
  /** Returns OK for a new schedule, and DUPLICATE if one had the ID. */
  CommandResult applyDefinition(PutSchedule command) {
    ScheduleTable schedules = state.getSchedules();
    ScheduleRecord.Builder record = command.getSchedule().toBuilder();
    ScheduleRecord saved = schedules.findSchedule(record.getScheduleId());
    if (saved == null && schedules.getScheduleCount() >= Schedules.MAX_COUNT_PER_SHARD) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "The shard of this ID has reached the limit of %d schedules.",
          Schedules.MAX_COUNT_PER_SHARD);
    }
    if (saved != null) {
      if (saved.getDigest().equals(record.getDigest())) {
        return CommandResults.DUPLICATE;
      }
      record
          .setStartedCount(saved.getStartedCount())
          .setSkippedCount(saved.getSkippedCount())
          .setLastTaskId(saved.getLastTaskId());
      if (saved.getTiming().equals(record.getTiming())) {
        record.setNextDue(saved.getNextDue());
      }
    }
    schedules.putRecord(record.build());
    schedules.putDefinition(command);
    return saved == null ? CommandResults.OK : CommandResults.DUPLICATE;
  }

  CommandResult applyDeletion(DeleteSchedule command) {
    return state.getSchedules().removeSchedule(command.getScheduleId())
        ? CommandResults.OK
        : CommandResults.rejectUnknownSchedule(command.getScheduleId());
  }

  CommandResult applyStart(StartTask start) {
    return advanceSchedule(start.getScheduleAdvance(), start);
  }

  CommandResult applySkip(AdvanceSchedule advance) {
    return advanceSchedule(advance, /* start= */ null);
  }

  private CommandResult advanceSchedule(AdvanceSchedule advance, @Nullable StartTask start) {
    ScheduleRecord saved = state.getSchedules().findSchedule(advance.getScheduleId());
    if (saved == null
        || !saved.getDigest().equals(advance.getDigest())
        || saved.getNextDue().getTimeMillis() != advance.getDueMillis()) {
      return CommandResults.STALE;
    }
    ScheduleRecord.Builder record = saved.toBuilder().setNextDue(advance.getNextDue());
    if (start != null && CommandResults.isOk(tasks.applyStart(start))) {
      record.setStartedCount(saved.getStartedCount() + 1).setLastTaskId(start.getTaskId());
    } else {
      record.setSkippedCount(saved.getSkippedCount() + 1);
      observer.onScheduleSkipped();
    }
    state.getSchedules().putRecord(record.build());
    return CommandResults.OK;
  }
}
