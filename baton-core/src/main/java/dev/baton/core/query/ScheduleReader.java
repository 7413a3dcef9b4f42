package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GetSchedule;
import dev.baton.protocol.ListSchedules;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SchedulePage;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ScheduleSnapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads schedules. */
final class ScheduleReader {
  private ScheduleReader() {}

  static PreparedQuery prepareRead(ShardState state, GetSchedule query) {
    ScheduleRecord schedule = state.getSchedules().findSchedule(query.getScheduleId());
    if (schedule == null) {
      CommandResult rejection = CommandResults.rejectUnknownSchedule(query.getScheduleId());
      return QueryPlanner.wrapResult(
          QueryPlanner.buildFailure(rejection.getCode(), rejection.getMessage()));
    }
    Supplier<@Nullable PutSchedule> read =
        state.getSchedules().prepareDefinitionRead(query.getScheduleId());
    return PreparedQuery.createStoreRead(
        () -> {
          PutSchedule definition = read.get();
          if (definition == null
              || !definition.getSchedule().getDigest().equals(schedule.getDigest())) {
            // The router repeats a query after this code.
            return QueryPlanner.buildFailure(
                RESULT_CODE_NO_QUORUM, "The schedule changed while it was read.");
          }
          return QueryPlanner.startResult()
              .setSchedule(
                  ScheduleSnapshot.newBuilder().setSchedule(schedule).setTask(definition.getTask()))
              .build();
        });
  }

  static QueryResult readPage(ShardState state, ListSchedules query) {
    SchedulePage.Builder page = SchedulePage.newBuilder();
    for (ScheduleRecord schedule :
        state.getSchedules().getSchedulesAfter(query.getAfter().toStringUtf8())) {
      if (page.getSchedulesCount() >= Math.max(1, query.getLimit())) {
        page.setNextCursor(page.getSchedulesList().getLast().getScheduleIdBytes());
        break;
      }
      page.addSchedules(schedule);
    }
    return QueryPlanner.startResult().setSchedules(page).build();
  }
}
