package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.core.Shard;
import dev.baton.core.port.Election;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DueTime;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.runtime.TaskRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Drives the real shard logic and one worker from the test's thread. Entries commit at once. */
final class SimulatedShard implements AutoCloseable {
  private static final long TERM = 1;
  private static final long MIN_TIME_STEP_MILLIS = 10;

  private final SimulatedClock clock;
  private final Shard shard;
  private TaskRegistry registry = TaskRegistry.EMPTY;
  private InProcessWorker worker;
  private UnaryOperator<WorkerMessage> messageFilter = UnaryOperator.identity();
  private int workerCount;
  private long lastIndex;
  private long lastActivityMillis;
  private boolean replacesWorkerAfterUpdates;
  private boolean isReplacementDue;

  SimulatedShard(SimulatedClock clock, StubGateway gateway) {
    this.clock = clock;
    shard =
        new Shard(
            new ShardSettings(
                "test",
                0,
                1,
                InProcessWorker.REGION,
                StepRules.MAX_DURATION,
                StepRules.MAX_DURATION),
            new ShardEnvironment(
                () -> TimeUnit.MILLISECONDS.toNanos(clock.getElapsedMillis()),
                clock,
                List::of,
                gateway,
                this::routeCommand,
                action -> clock.scheduleAction(0, action),
                Runnable::run,
                new MinimumCommitLatency(),
                new ShardMetrics() {}));
    worker = createWorker();
    shard.loadState(new InMemoryStateStore());
    // There is no earlier leader whose send lease must expire.
    long lastForeignEntryNanos = -TimeUnit.HOURS.toNanos(1);
    shard.startLeading(
        (term, entry) -> clock.scheduleAction(0, () -> applyEntry(entry)),
        new Election(TERM, lastForeignEntryNanos, /* areAllVotersAlive= */ true, term -> false));
  }

  TaskRegistry getRegistry() {
    return registry;
  }

  /** Ends the worker without a drain, and starts one that has {@code newRegistry}. */
  void deployWorker(TaskRegistry newRegistry) {
    registry = newRegistry;
    isReplacementDue = true;
    runUntilQuiescent();
  }

  void setMessageFilter(UnaryOperator<WorkerMessage> messageFilter) {
    this.messageFilter = messageFilter;
  }

  void reconnectWorker() {
    worker = worker.reconnect();
    shard.setWorkers(List.of(worker));
    runUntilQuiescent();
  }

  void evictTasks() {
    worker.evictTasks();
  }

  void replaceWorkerAfterEveryUpdate() {
    replacesWorkerAfterUpdates = true;
  }

  /** Applies {@code command} and all that follows from it without the passage of time. */
  @CanIgnoreReturnValue
  CommandResult executeCommand(Command.Builder command) {
    var future = new CompletableFuture<CommandResult>();
    shard.submitCommand(command.build(), future::complete);
    runUntilQuiescent();
    checkResultCode(future.resultNow().getCode(), future.resultNow().getMessage());
    return future.resultNow();
  }

  /** For an action of the clock. A rejection is ignored, as a provider ignores it. */
  void submitCommand(Command.Builder command) {
    shard.submitCommand(command.build(), result -> {});
  }

  long getLastIndex() {
    return lastIndex;
  }

  TaskSnapshot getTask(String taskId) {
    return executeQuery(Query.newBuilder().setGetTask(GetTask.newBuilder().setTaskId(taskId)))
        .getTask();
  }

  QueryResult executeQuery(Query.Builder query) {
    var future = new CompletableFuture<QueryResult>();
    shard.submitQuery(query.build(), future::complete);
    checkResultCode(future.resultNow().getCode(), future.resultNow().getMessage());
    return future.resultNow();
  }

  /**
   * Advances time until {@code condition} holds, by at most {@code maxDuration}. Timers and replies
   * happen at their exact time. The shard's backoffs are not visible here, so it is also ticked at
   * intervals that grow while nothing happens.
   */
  void runUntil(BooleanSupplier condition, Duration maxDuration) {
    long deadlineMillis = clock.getElapsedMillis() + maxDuration.toMillis();
    while (!condition.getAsBoolean() && clock.getElapsedMillis() < deadlineMillis) {
      long stepMillis =
          Math.max(MIN_TIME_STEP_MILLIS, (clock.getElapsedMillis() - lastActivityMillis) / 4);
      clock.advanceTime(Math.min(stepMillis, deadlineMillis - clock.getElapsedMillis()));
      runUntilQuiescent();
    }
  }

  @Override
  public void close() {
    worker.close();
  }

  private void routeCommand(int shardIndex, Command command, Consumer<CommandResult> callback) {
    clock.scheduleAction(0, () -> shard.submitCommand(command, callback));
  }

  private void runUntilQuiescent() {
    do {
      shard.tick();
    } while (deliverWorkerMessage() || clock.runDueAction() || replaceWorkerIfDue());
  }

  private boolean deliverWorkerMessage() {
    WorkerMessage message = worker.pollMessage();
    if (message == null) {
      return false;
    }
    shard.handleWorkerMessage(worker, messageFilter.apply(message));
    return true;
  }

  private boolean replaceWorkerIfDue() {
    if (!isReplacementDue) {
      return false;
    }
    isReplacementDue = false;
    worker.close();
    worker = createWorker();
    shard.setWorkers(List.of(worker));
    return true;
  }

  private InProcessWorker createWorker() {
    return new InProcessWorker("worker-" + workerCount++, registry, clock);
  }

  private void applyEntry(LogEntry entry) {
    shard.applyEntry(++lastIndex, TERM, entry);
    for (Command command : entry.getCommandsList()) {
      if (!command.hasExpireTasks()) {
        lastActivityMillis = clock.getElapsedMillis();
      }
      scheduleTick(command.getStartTask().getSpecification().getTimeoutMillis());
      for (DueTime due :
          List.of(
              command.getPutSchedule().getSchedule().getNextDue(),
              command.getStartTask().getScheduleAdvance().getNextDue(),
              command.getSkipDueTime().getNextDue())) {
        scheduleTick(due.getTimeMillis() - clock.millis());
      }
      for (Command message : command.getDeliverMessages().getCommandsList()) {
        scheduleTick(message.getStartTask().getSpecification().getTimeoutMillis());
      }
      for (StepDefinition step : command.getUpdateTask().getUpdate().getStepsList()) {
        scheduleTick(step.getDurationMillis());
        isReplacementDue |= replacesWorkerAfterUpdates;
      }
    }
  }

  private void scheduleTick(long delayMillis) {
    if (delayMillis > 0) {
      clock.scheduleAction(delayMillis, shard::tick);
    }
  }

  private static void checkResultCode(ResultCode code, String message) {
    checkState(
        code == ResultCode.RESULT_CODE_OK || code == ResultCode.RESULT_CODE_DUPLICATE,
        "%s: %s",
        code,
        message);
  }
}
