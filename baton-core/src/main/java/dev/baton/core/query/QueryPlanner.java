package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_UNSPECIFIED;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskState;
import java.util.function.Supplier;

/** Splits a query into what it reads from the heap, now, and from the store, later. */
public final class QueryPlanner {
  private QueryPlanner() {}

  /** Runs on the shard's thread. The returned function may run on any thread. */
  public static Supplier<QueryResult> prepareQuery(ShardState state, Query query) {
    // The frequent queries read unsaved changes from the heap.
    boolean listsUnresolvedEffects =
        query.hasListEffects() && !query.getListEffects().getConflicted();
    if (!query.hasGetTask() && !query.hasGetSummary() && !listsUnresolvedEffects) {
      try {
        state.saveChanges();
      } catch (RuntimeException e) {
        return () -> reportStoreFailure(e);
      }
    }
    Supplier<QueryResult> read = prepareRead(state, query);
    return () -> {
      try {
        return read.get();
      } catch (RuntimeException e) {
        return reportStoreFailure(e);
      }
    };
  }

  /** The store is being replaced by a snapshot or repaired, and another replica can answer. */
  private static QueryResult reportStoreFailure(RuntimeException cause) {
    return buildFailure(RESULT_CODE_NO_QUORUM, "The replica's store cannot be read: " + cause);
  }

  private static Supplier<QueryResult> prepareRead(ShardState state, Query query) {
    return switch (query.getKindCase()) {
      case GET_TASK -> TaskReader.prepareSnapshot(state, query.getGetTask());
      case FIND_EFFECTS -> new EffectSearch(state, query.getFindEffects())::readEffects;
      case LIST_TASKS -> new TaskListing(state, query.getListTasks())::readPage;
      case LIST_EFFECTS -> new EffectListing(state, query.getListEffects())::readPage;
      case FIND_START -> TaskReader.prepareStartLookup(state, query.getFindStart());
      case GET_SUMMARY -> prepareSummary(state);
      case GET_MEMBERSHIP -> () -> readMembership(state.getStore());
      case KIND_NOT_SET ->
          () ->
              buildFailure(RESULT_CODE_UNSPECIFIED, "This release does not know the query's kind.");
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
        .putAllUnresolvedCountsByProvider(state.getSteps().countUnresolvedEffectsByProvider())
        .setDataLossSuspected(state.isDataLossSuspected())
        .setLossDecisionSupported(
            state.getRecord().getFormatVersion() >= FormatVersions.DATA_LOSS_LOG_ENTRY)
        .putAllPausedProviders(state.getRecord().getPausedProvidersMap())
        .build();
  }

  private static QueryResult readMembership(StateReader store) {
    byte[] value = store.get(Keyspace.INDEX, StateKeys.encodeMembershipKey());
    return startResult().setMembership(StoredValues.parseMembership(value)).build();
  }

  private static Supplier<QueryResult> prepareSummary(ShardState state) {
    ShardSummary.Builder summary = buildSummary(state).toBuilder();
    Multiset<TaskState> taskStates = EnumMultiset.create(TaskState.class);
    state
        .getTasks()
        .getLiveTasks()
        .values()
        .forEach(task -> taskStates.add(task.getProgress().getState()));
    summary
        .setSuspendedTaskCount(taskStates.count(TaskState.TASK_STATE_SUSPENDED))
        .setCompensationFailedTaskCount(taskStates.count(TaskState.TASK_STATE_COMPENSATION_FAILED));
    StateReader store = state.getStore();
    return () ->
        startResult()
            .setSummary(
                summary.putAllConflictedCountsByProvider(EffectListing.countConflicts(store)))
            .build();
  }
}
