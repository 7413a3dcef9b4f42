package dev.baton.server.http.endpoint;

import com.google.common.collect.ImmutableList;
import dev.baton.protocol.TaskHash;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.routing.ShardRouter;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The requests of one server that wait until their tasks stop. See journal/waiting-for-results.md.
 */
public final class TaskWaits {
  /** Below the idle timeout of a connection. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);

  private final List<StopWatcher> watchers;
  private final HttpLimits limits;
  private final Semaphore permits;
  private final Semaphore connectionPermits;

  public TaskWaits(ShardRouter router, int shardCount, HttpLimits limits) {
    this.limits = limits;
    watchers =
        IntStream.range(0, shardCount).mapToObj(shard -> new StopWatcher(router, shard)).toList();
    permits = new Semaphore(limits.getMaxWaitCount());
    connectionPermits = new Semaphore(limits.getMaxWaitingConnectionCount());
  }

  static Duration parseTimeout(String text) {
    Duration timeout = ApiRequest.parseDuration("wait", text);
    if (timeout.compareTo(MAX_WAIT) > 0) {
      throw ApiException.rejectRequest(
          "wait=%s must be at most %ds".formatted(text, MAX_WAIT.toSeconds()));
    }
    return timeout;
  }

  /**
   * Succeeds once {@code stopCheck}, which must read linearizably, has yielded true, or at the
   * timeout. It runs after each stop of the task, and after the answers with {@code answerSlots}.
   */
  Future<Void> awaitStop(
      ApiRequest request,
      String taskId,
      List<Integer> answerSlots,
      Duration timeout,
      Supplier<Future<Boolean>> stopCheck) {
    int connectionCount = request.occupiesConnection() ? 1 : 0;
    acquirePermits(connectionCount);
    int taskSlot = TaskHash.computeSlot(taskId);
    StopWatcher watcher = watchers.get(TaskHash.getShard(taskSlot, watchers.size()));
    var wait = new Wait(stopCheck);
    Vertx vertx = wait.context.owner();
    long timerId = vertx.setTimer(timeout.toMillis(), _ -> wait.result.tryComplete());
    request.addEndListener(
        () -> wait.result.tryFail(ApiException.rejectRequest("The client has disconnected")));
    List<Integer> slots =
        ImmutableList.<Integer>builder().add(taskSlot).addAll(answerSlots).build();
    watcher.addSubscriber(slots, wait);
    return wait.result
        .future()
        .andThen(
            _ -> {
              vertx.cancelTimer(timerId);
              watcher.removeSubscriber(slots, wait);
              permits.release();
              connectionPermits.release(connectionCount);
            });
  }

  private void acquirePermits(int connectionCount) {
    if (!connectionPermits.tryAcquire(connectionCount)) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "The server has its limit of %d waiting HTTP/1.1 requests. Use HTTP/2."
              .formatted(limits.getMaxWaitingConnectionCount()));
    }
    if (!permits.tryAcquire()) {
      connectionPermits.release(connectionCount);
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "The server has its limit of %d waiting requests".formatted(limits.getMaxWaitCount()));
    }
  }

  private static final class Wait implements StopWatcher.Subscriber {
    final Context context = Vertx.currentContext();
    final Promise<Void> result = Promise.promise();
    private final Supplier<Future<Boolean>> stopCheck;

    Wait(Supplier<Future<Boolean>> stopCheck) {
      this.stopCheck = stopCheck;
    }

    @Override
    public void scheduleCheck(long delayMillis) {
      context.runOnContext(
          _ -> {
            if (delayMillis == 0) {
              checkTask();
            } else {
              context.owner().setTimer(delayMillis, _ -> checkTask());
            }
          });
    }

    @Override
    public void fail(ApiException failure) {
      context.runOnContext(_ -> result.tryFail(failure));
    }

    private void checkTask() {
      if (!result.future().isComplete()) {
        stopCheck
            .get()
            .onComplete(
                hasStopped -> {
                  if (hasStopped) {
                    result.tryComplete();
                  }
                },
                result::tryFail);
      }
    }
  }
}
