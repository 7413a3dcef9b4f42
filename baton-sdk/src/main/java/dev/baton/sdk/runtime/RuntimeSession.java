package dev.baton.sdk.runtime;

import dev.baton.protocol.CrashEvidence;
import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.WorkerMessage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Dispatches one session's task messages. Its executions end when it is closed. */
public final class RuntimeSession implements AutoCloseable {
  /** Above this backlog of inputs, a start is dropped from memory and loaded like a woken task. */
  private static final int MAX_QUEUED_START_BYTES = 64 << 20;

  private record LoadedHistory(
      int typeVersion, List<HistoryEvent> events, CrashEvidence crashEvidence) {}

  private final AtomicLong queuedStartBytes = new AtomicLong();
  private final TaskRuntime runtime;
  private final ExecutionCache cache;
  private final Consumer<WorkerMessage> sender;
  private final HistoryLoader loader;
  private boolean closed;

  RuntimeSession(TaskRuntime runtime, ExecutionCache cache, Consumer<WorkerMessage> sender) {
    this.runtime = runtime;
    this.cache = cache;
    this.sender = sender;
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
    cache.discardExecutions(ownership -> ownership.session().equals(this));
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
    if (isNew && notification.hasStarted() && queuedStartBytes.get() < MAX_QUEUED_START_BYTES) {
      startExecution(execution, notification.getStarted());
    } else if (!execution.applyNotification(notification)) {
      reloadExecution(execution);
    } else if (isNew) {
      loader.enqueueLoad(execution);
    }
  }

  private void startExecution(Execution execution, TaskSpecification specification) {
    var history =
        new LoadedHistory(
            specification.getTypeVersion(),
            List.of(HistoryEvent.newBuilder().setStarted(specification).build()),
            CrashEvidence.CRASH_EVIDENCE_NONE);
    int inputBytes = specification.getInput().size();
    queuedStartBytes.addAndGet(inputBytes);
    runExecution(execution, history, () -> queuedStartBytes.addAndGet(-inputBytes));
  }

  /** Calls {@code onDequeued} once: when the code has a carrier thread, or if it will not run. */
  private void runExecution(Execution execution, LoadedHistory loaded, Runnable onDequeued) {
    boolean crashesWorkers = loaded.crashEvidence() == CrashEvidence.CRASH_EVIDENCE_CONFIRMED;
    boolean isStarted =
        execution.start(
            loaded.typeVersion(),
            loaded.events(),
            history -> {
              onDequeued.run();
              if (crashesWorkers) {
                Suspensions.suspendTask(
                    execution, "The task's code has repeatedly crashed its worker process", null);
              } else {
                runtime.runTask(execution, history);
              }
            });
    if (!isStarted) {
      onDequeued.run();
      reloadExecution(execution);
    }
  }

  private void handleHistory(TaskHistory message) {
    Execution execution = loader.takeRequestedExecution(message.getExecution());
    if (execution == null) {
      return;
    }
    if (message.getEventsCount() == 0) {
      loader.finishLoad(execution);
      cache.discardExecution(execution);
      return;
    }
    if (message.getCrashEvidence() == CrashEvidence.CRASH_EVIDENCE_SUSPECTED) {
      loader.finishLoad(execution);
      runtime.isolateExecution(execution);
      return;
    }
    List<HistoryEvent> events =
        message.getEventsList().stream()
            .map(event -> Messages.parseWithoutCopy(HistoryEvent.parser(), event))
            .toList();
    runExecution(
        execution,
        new LoadedHistory(message.getTypeVersion(), events, message.getCrashEvidence()),
        () -> loader.finishLoad(execution));
  }

  /** Recovers from a history that lacked the last update of an evicted execution. */
  private void reloadExecution(Execution execution) {
    if (!execution.isEnded()) {
      cache.discardExecution(execution);
      handleNotification(
          TaskNotification.newBuilder()
              .setExecution(execution.getId())
              .setHistoryBytes(execution.getInitialHistoryBytes())
              .setWake(true)
              .build());
    }
  }

  private void handleRevocation(EpochsRevoked revoked) {
    Set<Long> epochs = Set.copyOf(revoked.getEpochsList());
    cache.discardExecutions(
        ownership -> ownership.shard() == revoked.getShard() && epochs.contains(ownership.epoch()));
    loader.cancelEndedLoads();
  }
}
