package dev.baton.server.http.endpoint;

import static dev.baton.protocol.ResultCode.RESULT_CODE_CALL_IN_FLIGHT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SIGNAL_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ShardHint;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.memory.MemoryBudget;
import dev.baton.server.routing.ShardRouter;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Calls shards from a Vert.x context, on which its futures complete. A refusal fails the future
 * with an {@link ApiException}.
 */
public final class ShardClient {
  /** Bounds the results that wait for an event loop. A history page counts toward its request. */
  private static final MemoryBudget QUEUE_BUDGET =
      new MemoryBudget(MemoryBudget.DEFAULT_CAPACITY_BYTES);

  private final ShardRouter router;
  private final int shardCount;

  public ShardClient(ShardRouter router, int shardCount) {
    this.router = router;
    this.shardCount = shardCount;
  }

  /** Tells the client if another server of this region holds the task's shard. */
  void addShardHint(ApiRequest request) {
    int shard = getShard(request.getPathParameter("id"));
    String address = router.findNearbyAddress(shard);
    if (address != null) {
      request.putReplyHeader(
          ShardHint.HEADER_NAME, new ShardHint(address, shard, shardCount).formatHeader());
    }
  }

  int getShardCount() {
    return shardCount;
  }

  /** Yields whether the same change had already been saved. */
  Future<Boolean> submitCommand(String taskId, Command.Builder command) {
    return submitCommand(getShard(taskId), command.build());
  }

  Future<Boolean> submitCommand(int shard, Command command) {
    return submitForResult(shard, command)
        .map(result -> result.getCode() == ResultCode.RESULT_CODE_DUPLICATE);
  }

  /** Yields a result whose code is OK or DUPLICATE. */
  Future<CommandResult> submitForResult(int shard, Command command) {
    var reply = new CompletableFuture<CommandResult>();
    router.submitCommand(shard, command, reply::complete);
    return Future.fromCompletionStage(reply, Vertx.currentContext())
        .map(
            result ->
                switch (result.getCode()) {
                  case RESULT_CODE_OK, RESULT_CODE_DUPLICATE -> result;
                  default -> throw convertRefusal(result.getCode(), result.getMessage());
                });
  }

  Future<QueryResult> submitQuery(int shard, Query.Builder query) {
    MemoryBudget.Reservation reservation = QUEUE_BUDGET.createReservation();
    return submitQuery(
            shard,
            query,
            () -> false,
            result -> {
              if (!reservation.tryResize(result.getSerializedSize())) {
                throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "The query results that wait for an event loop would exceed the server's limit of %d bytes"
                        .formatted(QUEUE_BUDGET.getLimitBytes(result.getSerializedSize())));
              }
            })
        .andThen(_ -> reservation.release());
  }

  /**
   * Passes the page's size to {@code admitPage} on the thread that delivers it. If that throws, the
   * page is dropped, so only admitted pages wait for an event loop.
   */
  Future<TaskSnapshot> readPage(
      GetTask read, boolean allowStale, BooleanSupplier isAbandoned, IntConsumer admitPage) {
    var query = Query.newBuilder().setAllowStale(allowStale).setGetTask(read);
    return submitQuery(
            getShard(read.getTaskId()),
            query,
            isAbandoned,
            result -> admitPage.accept(result.getTask().getSerializedSize()))
        .map(QueryResult::getTask);
  }

  private Future<QueryResult> submitQuery(
      int shard,
      Query.Builder query,
      BooleanSupplier isAbandoned,
      Consumer<QueryResult> admitResult) {
    var reply = new CompletableFuture<QueryResult>();
    router.submitQuery(
        shard,
        query.build(),
        isAbandoned,
        result -> {
          try {
            if (result.getCode() != RESULT_CODE_OK) {
              throw convertRefusal(result.getCode(), result.getMessage());
            }
            admitResult.accept(result);
            reply.complete(result);
          } catch (ApiException refusal) {
            reply.completeExceptionally(refusal);
          }
        });
    return Future.fromCompletionStage(reply, Vertx.currentContext());
  }

  /**
   * Fails with TASK_NOT_FOUND unless a task with the ID and digest of {@code start} is remembered.
   */
  Future<QueryResult> checkStartIsSaved(StartTask start) {
    return submitQuery(
        getShard(start.getTaskId()),
        Query.newBuilder().setFindStart(start.toBuilder().clearSpecification()));
  }

  int getShard(String taskId) {
    return TaskHash.getShard(TaskHash.computeSlot(taskId), shardCount);
  }

  static boolean lacksQuorum(Future<?> reply) {
    return reply.cause() instanceof ApiException refusal
        && refusal.getCode() == ErrorCode.NO_QUORUM;
  }

  static ApiException convertRefusal(ResultCode resultCode, String message) {
    ErrorCode code =
        switch (resultCode) {
          case RESULT_CODE_NOT_LEADER, RESULT_CODE_NO_QUORUM -> ErrorCode.NO_QUORUM;
          case RESULT_CODE_COMMIT_UNKNOWN -> ErrorCode.COMMIT_UNKNOWN;
          case RESULT_CODE_OVERLOADED -> ErrorCode.OVERLOADED;
          case RESULT_CODE_TASK_NOT_FOUND -> ErrorCode.TASK_NOT_FOUND;
          case RESULT_CODE_TASK_ID_CONFLICT -> ErrorCode.TASK_ID_CONFLICT;
          case RESULT_CODE_SCHEDULE_NOT_FOUND -> ErrorCode.SCHEDULE_NOT_FOUND;
          case RESULT_CODE_INVALID_SCHEDULE -> ErrorCode.INVALID_REQUEST;
          case RESULT_CODE_UPDATE_CONFLICT -> ErrorCode.UPDATE_CONFLICT;
          case RESULT_CODE_SIGNAL_CONFLICT -> ErrorCode.SIGNAL_CONFLICT;
          case RESULT_CODE_INVALID_TASK_STATE, RESULT_CODE_STALE_COMMAND ->
              ErrorCode.INVALID_TASK_STATE;
          case RESULT_CODE_EFFECT_NOT_FOUND -> ErrorCode.EFFECT_NOT_FOUND;
          case RESULT_CODE_OUTCOME_CONFLICT -> ErrorCode.OUTCOME_CONFLICT;
          case RESULT_CODE_CALL_IN_FLIGHT -> ErrorCode.CALL_IN_FLIGHT;
          case RESULT_CODE_LIMIT_EXCEEDED -> ErrorCode.LIMIT_EXCEEDED;
          default -> ErrorCode.INTERNAL_ERROR;
        };
    return new ApiException(code, message.isEmpty() ? "The shard answered " + resultCode : message);
  }
}
