package dev.baton.server.http;

import com.google.protobuf.ByteString;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectPage;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SchedulePage;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StopPage;
import dev.baton.protocol.TaskPage;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.UpdateReply;
import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.routing.ShardRouter;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Records what the API submits, and answers from data that the test sets. */
final class FakeCluster implements ShardRouter, ClusterMonitor, EffectGateway {
  /** More than the window of a listing. */
  static final String UNKNOWN_EFFECT_KEY = "z".repeat(20);

  static final int SHARD_COUNT = 70;

  final Deque<Command> commands = new ConcurrentLinkedDeque<>();
  final Deque<Query> queries = new ConcurrentLinkedDeque<>();

  /** A query for stops is refused while this is empty. */
  final Deque<StopPage> stopPages = new ConcurrentLinkedDeque<>();

  volatile int lastCommandShard;
  volatile ResultCode commandCode = ResultCode.RESULT_CODE_OK;
  volatile TaskSnapshot task = Samples.createTask("trip", ByteString.copyFromUtf8("{}"));

  /** What a lagging replica has, if it differs from {@link #task}. */
  volatile TaskSnapshot staleTask;

  /** A conflict that was saved after the expiry of its task, or null. */
  volatile EffectSummary expiredConflict;

  /** Fields that a search returns for every effect of {@link #task}. */
  volatile EffectSummary foundEffectFields = EffectSummary.getDefaultInstance();

  volatile List<EffectSummary> effects = List.of();
  volatile Set<Integer> unreachableShards = Set.of();
  volatile List<Integer> lostShards = List.of();
  volatile String notReadyReason;
  volatile boolean isSaturatedByCatchUp;
  volatile boolean isProviderPaused;
  volatile ShardSummary summaryFields = ShardSummary.getDefaultInstance();
  volatile Supplier<ClusterStatus> statusSource = Samples::createStatusWithoutRegionC;
  volatile boolean dropsQueries;
  volatile List<ScheduleRecord> schedules = List.of();
  volatile UpdateReply updateReply = UpdateReply.getDefaultInstance();

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    commands.add(command);
    lastCommandShard = shard;
    ResultCode code =
        unreachableShards.contains(shard) ? ResultCode.RESULT_CODE_NO_QUORUM : commandCode;
    callback.accept(CommandResult.newBuilder().setCode(code).setUpdateReply(updateReply).build());
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    queries.add(query);
    if (!dropsQueries) {
      callback.accept(answerQuery(shard, query).build());
    }
  }

  private QueryResult.Builder answerQuery(int shard, Query query) {
    var result = QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
    if (unreachableShards.contains(shard)) {
      return result.setCode(ResultCode.RESULT_CODE_NO_QUORUM);
    }
    TaskSnapshot snapshot = query.getAllowStale() && staleTask != null ? staleTask : task;
    String taskId = snapshot.getSummary().getTaskId();
    return switch (query.getKindCase()) {
      case GET_TASK -> {
        var events = snapshot.getEventsList().stream().skip(query.getGetTask().getFirstSequence());
        if (query.getGetTask().getMaxEventCount() > 0) {
          events = events.limit(query.getGetTask().getMaxEventCount());
        }
        yield query.getGetTask().getTaskId().equals(taskId)
            ? result.setTask(snapshot.toBuilder().clearEvents().addAllEvents(events.toList()))
            : result.setCode(ResultCode.RESULT_CODE_TASK_NOT_FOUND);
      }
      case FIND_EFFECTS -> {
        for (String key : query.getFindEffects().getEffectKeysList()) {
          if (expiredConflict != null && key.equals(expiredConflict.getEffectKey())) {
            result.getEffectsBuilder().addEffects(expiredConflict);
          } else if (!key.equals(UNKNOWN_EFFECT_KEY)) {
            result
                .getEffectsBuilder()
                .addEffectsBuilder()
                .mergeFrom(foundEffectFields)
                .setEffectKey(key)
                .setProvider("card")
                .mergeStep(StepId.newBuilder().setTaskId(taskId).setStepIndex(1).build());
          }
        }
        yield result;
      }
      case LIST_TASKS ->
          shard == 0
              ? result.setTasks(TaskPage.newBuilder().addTasks(snapshot.getSummary()))
              : result;
      case GET_STOPS ->
          stopPages.isEmpty()
              ? result.setCode(ResultCode.RESULT_CODE_OVERLOADED)
              : result.setStops(stopPages.remove());
      case GET_SCHEDULE -> result.setCode(ResultCode.RESULT_CODE_SCHEDULE_NOT_FOUND);
      case LIST_SCHEDULES ->
          shard == 0
              ? result.setSchedules(SchedulePage.newBuilder().addAllSchedules(schedules))
              : result;
      case FIND_START -> result.setCode(ResultCode.RESULT_CODE_TASK_NOT_FOUND);
      case LIST_EFFECTS -> result.setEffects(listEffects(shard, query.getListEffects()));
      default -> {
        var summary = summaryFields.toBuilder().setLiveTaskCount(1000);
        if (isProviderPaused) {
          summary.putPausedProviders("card", Attribution.getDefaultInstance());
        }
        yield result.setSummary(
            summary.putUnresolvedCountsByProvider("card", shard == 0 ? effects.size() : 0));
      }
    };
  }

  /** Effects are assigned to the shards in turn, and a cursor is an index in {@link #effects}. */
  private EffectPage listEffects(int shard, ListEffects query) {
    var page = EffectPage.newBuilder();
    int index =
        query.getAfter().isEmpty() ? shard : Integer.parseInt(query.getAfter().toStringUtf8());
    ByteString cursor = ByteString.EMPTY;
    for (;
        index < effects.size() && page.getEffectsCount() < query.getLimit();
        index += SHARD_COUNT) {
      cursor = ByteString.copyFromUtf8(String.valueOf(index + SHARD_COUNT));
      page.addEffects(effects.get(index).toBuilder().setCursor(cursor));
    }
    return page.setNextCursor(index < effects.size() ? cursor : ByteString.EMPTY).build();
  }

  @Override
  public String findNotReadyReason() {
    return notReadyReason;
  }

  @Override
  public boolean isSaturatedByCatchUp() {
    return isSaturatedByCatchUp;
  }

  @Override
  public ClusterStatus getStatus() {
    return statusSource.get();
  }

  @Override
  public String findRequestError(ProviderRequest request, boolean isEffect) {
    return request.getProvider().equals("card") ? null : "unknown provider";
  }

  @Override
  public ProviderPolicy getPolicy(String provider) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Reservation tryReserve(String provider, String taskId, int requestBytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    throw new UnsupportedOperationException();
  }
}
