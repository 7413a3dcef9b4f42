package dev.baton.core;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Checkpoints;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;

/**
 * Sends task histories to their owners. A load cannot be refused, so it waits here while the read
 * executor or the server's memory for histories is full. Workers bound the number of their
 * outstanding loads.
 */
final class HistoryLoader {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  private final Set<Load> waitingLoads = new LinkedHashSet<>();
  private final Deque<Runnable> retries = new ArrayDeque<>();
  private final ShardEnvironment environment;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long retriedAtNanos;
  private long reportedAtNanos;

  HistoryLoader(ShardEnvironment environment) {
    this.environment = environment;
    retriedAtNanos = environment.monotonicClock().getNanos();
    reportedAtNanos = retriedAtNanos - MAX_BACKOFF_NANOS;
  }

  static void sendHistory(WorkerSession session, TaskHistory.Builder history) {
    session.sendMessage(ServerMessage.newBuilder().setHistory(history).build());
  }

  /**
   * Adds the events to {@code history} and sends it, or runs {@code retry} after a backoff if the
   * read fails.
   */
  void loadHistory(
      ShardState state, WorkerSession session, TaskHistory.Builder history, Runnable retry) {
    Task task = requireNonNull(state.getTasks().findLiveTask(history.getExecution().getTaskId()));
    history
        .setTypeVersion(task.getProgress().getTypeVersion())
        .setHistoryId(Checkpoints.computeHistoryId(state, task));
    var load = new Load(state, task, session, history, retry);
    if (!load.tryStart()) {
      waitingLoads.add(load);
    }
  }

  void tick() {
    long nowNanos = environment.monotonicClock().getNanos();
    if (retries.isEmpty()) {
      if (nowNanos - retriedAtNanos > MAX_BACKOFF_NANOS) {
        backoffNanos = MIN_BACKOFF_NANOS;
      }
    } else if (nowNanos - retriedAtNanos >= backoffNanos) {
      retriedAtNanos = nowNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      for (int count = retries.size(); count > 0; count--) {
        retries.remove().run();
      }
    }
    startWaitingLoads();
  }

  private void handleFailure(int shard, RuntimeException cause, Runnable retry) {
    retries.add(retry);
    long nowNanos = environment.monotonicClock().getNanos();
    if (nowNanos - reportedAtNanos >= MAX_BACKOFF_NANOS) {
      reportedAtNanos = nowNanos;
      environment.metrics().recordHistoryReadFailure(shard, cause);
    }
  }

  /** Smaller loads pass one that must wait, so that a large history does not delay other tasks. */
  private void startWaitingLoads() {
    long refusedBytes = Long.MAX_VALUE;
    for (Iterator<Load> loads = waitingLoads.iterator(); loads.hasNext(); ) {
      Load load = loads.next();
      if (load.getHistoryBytes() < refusedBytes) {
        if (load.tryStart()) {
          loads.remove();
        } else {
          refusedBytes = load.getHistoryBytes();
        }
      }
    }
  }

  /** Holds no event until it starts. */
  private final class Load {
    private final ShardState state;
    private final Task task;
    private final WorkerSession session;
    private final TaskHistory.Builder history;
    private final Runnable retry;

    Load(
        ShardState state,
        Task task,
        WorkerSession session,
        TaskHistory.Builder history,
        Runnable retry) {
      this.state = state;
      this.task = task;
      this.session = session;
      this.history = history;
      this.retry = retry;
    }

    long getHistoryBytes() {
      return task.getProgress().getHistoryBytes();
    }

    boolean tryStart() {
      Runnable releaseMemory = session.tryReserveLoad(getHistoryBytes());
      if (releaseMemory == null) {
        return false;
      }
      var reader = new HistoryReader(state, task);
      try {
        environment.readExecutor().execute(() -> readAndSend(reader, releaseMemory));
        return true;
      } catch (RejectedExecutionException e) {
        releaseMemory.run();
        return false;
      }
    }

    private void readAndSend(HistoryReader reader, Runnable releaseMemory) {
      try {
        history.addAllEvents(reader.readSerializedEvents(0, reader.getEventCount()));
        dev.baton.protocol.StageTrace.record("H", history.getExecution().getTaskId());
        sendHistory(session, history);
      } catch (RuntimeException e) {
        // An empty history would tell the worker that it does not own the task.
        environment
            .shardExecutor()
            .execute(() -> handleFailure(history.getExecution().getShard(), e, retry));
      } finally {
        releaseMemory.run();
      }
    }
  }
}
