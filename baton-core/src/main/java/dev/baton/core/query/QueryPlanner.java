package dev.baton.core.query;

import static dev.baton.core.query.PreparedQuery.createStoreRead;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_UNSPECIFIED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskTypeCount;
import java.util.List;
import java.util.Map;

/** Splits a query into what it reads from the heap, now, and from the store, later. */
public final class QueryPlanner {
  private QueryPlanner() {}

  /** Runs on the shard's thread. Throws if the store fails. */
  public static PreparedQuery prepareQuery(ShardState state, Query query) {
    // The frequent queries read unsaved changes from the heap.
    boolean listsUnresolvedEffects =
        query.hasListEffects() && !query.getListEffects().getConflicted();
    if (!query.hasGetTask()
        && !query.hasFindStart()
        && !query.hasGetSummary()
        && !query.hasGetStops()
        && !query.hasGetUpdateReply()
        && !query.hasGetSchedule()
        && !query.hasListSchedules()
        && !listsUnresolvedEffects) {
      state.saveChanges();
    }
    return prepareRead(state, query);
  }

  private static PreparedQuery prepareRead(ShardState state, Query query) {
    return switch (query.getKindCase()) {
      case GET_TASK -> TaskReader.prepareSnapshot(state, query.getGetTask());
      case FIND_EFFECTS ->
          createStoreRead(new EffectSearch(state, query.getFindEffects())::readEffects);
      case LIST_TASKS -> createStoreRead(new TaskListing(state, query.getListTasks())::readPage);
      case LIST_EFFECTS ->
          createStoreRead(new EffectListing(state, query.getListEffects())::readPage);
      case GET_UPDATE_REPLY -> UpdateReader.prepareRead(state, query.getGetUpdateReply());
      case GET_SCHEDULE -> ScheduleReader.prepareRead(state, query.getGetSchedule());
      case LIST_SCHEDULES -> wrapResult(ScheduleReader.readPage(state, query.getListSchedules()));
      case FIND_START -> TaskReader.prepareStartLookup(state, query.getFindStart());
      case GET_SUMMARY -> wrapResult(startResult().setSummary(buildSummary(state)).build());
      case GET_MEMBERSHIP -> createStoreRead(() -> readMembership(state.getStore()));
      case GET_STOPS ->
          wrapResult(
              startResult()
                  .setStops(state.getStops().readPage(query.getGetStops(), query.getAllowStale()))
                  .build());
      case KIND_NOT_SET ->
          wrapResult(
              buildFailure(
                  RESULT_CODE_UNSPECIFIED, "This release does not know the query's kind."));
    };
  }

  public static QueryResult buildFailure(ResultCode code, String message) {
    return QueryResult.newBuilder().setCode(code).setMessage(message).build();
  }

  static QueryResult.Builder startResult() {
    return QueryResult.newBuilder().setCode(RESULT_CODE_OK);
  }

  public static ShardSummary buildSummary(ShardState state) {
    return ShardSummary.newBuilder()
        .setLiveTaskCount(state.getTasks().getLiveTaskCount())
        .setSuspendedTaskCount(state.getTasks().getHaltedTaskCount(TASK_STATE_SUSPENDED))
        .setCompensationFailedTaskCount(
            state.getTasks().getHaltedTaskCount(TASK_STATE_COMPENSATION_FAILED))
        .addAllTasksWithoutWorker(countTasksWithoutWorker(state))
        .putAllUnresolvedCountsByProvider(countNames(state.getSteps().getUnresolvedProviders()))
        .putAllConflictedCountsByProvider(countNames(state.getConflicts().getProviders()))
        .setHeldTaskCount(state.countHeldTasks())
        .setOutboxMessageCount(state.getOutbox().getMessageCount())
        .setHeldEffectCount(countHeldEffects(state))
        .setDeliveryCount(state.getRecord().getDeliveryCount())
        .setDataLossSuspected(state.isDataLossSuspected())
        .putAllPausedProviders(state.getRecord().getPausedProvidersMap())
        .build();
  }

  private static List<TaskTypeCount> countTasksWithoutWorker(ShardState state) {
    return state.getOwnership().getGroups().stream()
        .filter(group -> !group.getRecord().hasOwner() && !group.getRunnableTasks().isEmpty())
        .map(
            group ->
                TaskTypeCount.newBuilder()
                    .setType(group.getType())
                    .setTaskCount(group.getRunnableTasks().size())
                    .build())
        .toList();
  }

  private static long countHeldEffects(ShardState state) {
    return state.getRecord().getDataLossesCount() == 0
        ? 0
        : state.getSteps().getUnresolvedEffects(new byte[0]).stream()
            .filter(DataLosses::hasLostAttempt)
            .count();
  }

  private static Map<String, Long> countNames(Multiset<String> names) {
    return Maps.asMap(names.elementSet(), name -> (long) names.count(name));
  }

  private static QueryResult readMembership(StateReader store) {
    byte[] value = store.get(Keyspace.INDEX, StateKeys.encodeMembershipKey());
    return startResult().setMembership(StoredValues.parseMembership(value)).build();
  }

  static PreparedQuery wrapResult(QueryResult result) {
    return new PreparedQuery(() -> result, /* isInline= */ true);
  }
}
