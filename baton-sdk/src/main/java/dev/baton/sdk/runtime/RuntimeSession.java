package dev.baton.sdk.runtime;

import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.legacy.ReplayedSetOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Dispatches one session's task messages. Its executions end or are detached when it is closed. */
public final class RuntimeSession implements AutoCloseable {
  /** Above this backlog of inputs, a start is dropped from memory and loaded like a woken task. */
  private static final int MAX_QUEUED_START_BYTES = 64 << 20;

  private final AtomicLong queuedStartBytes = new AtomicLong();
  private final TaskRuntime runtime;
  private final ExecutionCache cache;
  private final RuntimeMetrics metrics;
  private final Consumer<WorkerMessage> sender;
  private final Runnable confirmationWait;
  private final HistoryLoader loader;
  private final RunQueueProbe runQueue =
      new RunQueueProbe(Thread::startVirtualThread, System::nanoTime);
  private boolean closed;

  RuntimeSession(
      TaskRuntime runtime,
      ExecutionCache cache,
      RuntimeMetrics metrics,
      Consumer<WorkerMessage> sender,
      Runnable confirmationWait) {
    this.runtime = runtime;
    this.cache = cache;
    this.metrics = metrics;
    metrics.queueingDelayNanosBySession.put(this, 0L);
    this.sender = sender;
    this.confirmationWait = confirmationWait;
    loader = new HistoryLoader(sender);
  }

  /** Runs no task code and does not block. Ignores the messages of the transport. */
  public synchronized void handleMessage(ServerMessage message) {
    if (closed) {
      return;
    }
    switch (message.getKindCase()) {
      case NOTIFICATION -> handleNotification(message.getNotification());
      case HISTORY -> handleHistory(message.getHistory());
      case REVOKED -> handleRevocation(message.getRevoked());
      default -> {}
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    metrics.queueingDelayNanosBySession.remove(this);
    cache.revokeExecutions(ownership -> ownership.session().equals(this));
  }

  /** Returns how long tasks wait for a carrier thread or for room in the window of loads. */
  public Duration measureQueueingDelay(long nowNanos) {
    long delayNanos =
        Math.max(runQueue.measureDelayNanos(), loader.getQueueingDelayNanos(nowNanos));
    metrics.queueingDelayNanosBySession.replace(this, delayNanos);
    return Duration.ofNanos(delayNanos);
  }

  /** Called before a drain, so that the leader does not count running code as a crash. */
  public void answerLoads() {
    for (Execution execution : runtime.listRunningExecutions()) {
      if (execution.getSession().equals(this) && !isExitingProcess(execution.getThread())) {
        execution.answerLoad();
      }
    }
  }

  /**
   * Called once another worker may have taken over. Each interrupted task is replayed if this
   * session still owns it.
   */
  public void interruptLocalCode() {
    for (Execution execution : runtime.listRunningExecutions()) {
      if (execution.getSession().equals(this) && execution.isRunningLocalCode()) {
        reloadExecution(execution);
      }
    }
  }

  /** Code that calls {@link System#exit} causes a drain too, through the shutdown hook. */
  private static boolean isExitingProcess(@Nullable Thread thread) {
    return thread != null
        && Arrays.stream(thread.getStackTrace())
            .anyMatch(
                frame ->
                    frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
  }

  void awaitConfirmation() {
    confirmationWait.run();
  }

  HistoryLoader getLoader() {
    return loader;
  }

  Consumer<WorkerMessage> getSender() {
    return sender;
  }

  private void handleNotification(TaskNotification notification) {
    Execution execution = cache.getOrCreateExecution(notification, this);
    if (execution == null) {
      return;
    }
    if (notification.hasDiscard()) {
      cache.discardExecution(execution);
      return;
    }
    boolean isNew = execution.isNew();
    if (!notification.hasConfirmedStepIndex() && !notification.hasPrefetch()) dev.baton.protocol.StageTrace.record("n", notification.getExecution().getTaskId());
    if (isNew && notification.hasStarted() && queuedStartBytes.get() < MAX_QUEUED_START_BYTES) {
      startExecution(execution, notification.getStarted(), notification.getStartedAtMillis());
    } else if (!execution.applyNotification(notification)) {
      reloadExecution(execution);
    } else if (isNew) {
      loader.enqueueLoad(execution, /* isDue= */ !notification.hasPrefetch());
    } else if (execution.isEvicted()) {
      handleNotification(notification); // The eviction followed the lookup, so load the task.
    } else if (!notification.hasPrefetch()) {
      loader.promoteLoad(execution);
    }
  }

  private void startExecution(
      Execution execution, TaskSpecification specification, long startedAtMillis) {
    int inputBytes = specification.getInput().size();
    queuedStartBytes.addAndGet(inputBytes);
    execution.start(
        () -> {
          queuedStartBytes.addAndGet(-inputBytes);
          HistoryEvent started =
              HistoryEvent.newBuilder()
                  .setTimeMillis(startedAtMillis)
                  .setStarted(specification)
                  .build();
          return prepareCode(
              execution,
              execution.mergeHistory(specification.getTypeVersion(), List.of(started)),
              /* workerLossCount= */ 0);
        });
  }

  /** Runs on the execution's thread. Returns null if no task code runs. */
  private @Nullable ExecutionStage prepareCode(
      Execution execution, @Nullable RecordedHistory history, int workerLossCount) {
    if (history == null) {
      reloadExecution(execution);
      return null;
    }
    if (workerLossCount >= IsolationQueue.SUSPENDING_LOSS_COUNT) {
      Suspensions.suspendTask(
          execution, "The task's code has repeatedly crashed its worker process", null);
      return null;
    }
    return runtime.prepareCode(execution, history);
  }

  private void handleHistory(TaskHistory message) {
    Execution execution = loader.takeRequestedExecution(message.getExecution());
    if (execution == null) {
      return;
    }
    dev.baton.protocol.StageTrace.record("h", message.getExecution().getTaskId());
    int workerLossCount = message.getWorkerLossCount();
    if (message.getEventsCount() > 0) {
      execution.start(
          () -> prepareCode(execution, parseHistory(execution, message), workerLossCount));
      return;
    }
    loader.finishLoad(execution);
    if (workerLossCount == 0) {
      cache.discardExecution(execution);
    } else if (workerLossCount < IsolationQueue.SUSPENDING_LOSS_COUNT) {
      runtime.isolateExecution(execution, workerLossCount);
    } else {
      loader.requestIsolatedLoad(execution); // Its suspension runs no task code.
    }
  }

  /** Runs on the execution's thread, because all messages of the session share one thread. */
  private @Nullable RecordedHistory parseHistory(Execution execution, TaskHistory message) {
    loader.finishLoad(execution);
    dev.baton.protocol.StageTrace.record("r", message.getExecution().getTaskId());
    execution.setHistoryId(message.getHistoryId());
    metrics.replayCount.increment();
    metrics.loadNanos.add(System.nanoTime() - execution.getIdleSinceNanos());
    try {
      return execution.mergeHistory(message.getTypeVersion(), Messages.parseEvents(message));
    } catch (RuntimeException e) {
      Suspensions.suspendTask(execution, "Cannot read the task's history:", e);
      return null;
    }
  }

  /** Replaces an execution that lacks a step or a reply with a replay of the current history. */
  synchronized void reloadExecution(Execution execution) {
    if (!execution.isEnded()) {
      cache.discardExecution(execution);
      handleNotification(createWakeUp(execution));
    }
  }

  /** As {@link #reloadExecution(Execution)}, for a replay with {@code setOrder}. */
  synchronized void reloadExecution(Execution execution, ReplayedSetOrder setOrder) {
    if (!execution.isEnded()) {
      reloadExecution(execution);
      Execution successor = cache.getOrCreateExecution(createWakeUp(execution), this);
      if (successor != null) {
        successor.replaceSetOrder(setOrder);
      }
    }
  }

  private static TaskNotification createWakeUp(Execution execution) {
    return TaskNotification.newBuilder()
        .setExecution(execution.getId())
        .setHistoryBytes(execution.getLatestHistoryBytes())
        .setWake(true)
        .build();
  }

  private void handleRevocation(EpochsRevoked revoked) {
    Set<Long> epochs = Set.copyOf(revoked.getEpochsList());
    cache.revokeExecutions(
        ownership ->
            ownership.session().equals(this)
                && ownership.shard() == revoked.getShard()
                && epochs.contains(ownership.epoch()));
    loader.cancelEndedLoads();
  }
}
