package dev.baton.core;

import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.QueryPlanner;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Sends task histories to their owners. A load cannot be refused, so it waits here while the read
 * executor is full. Workers bound the number of their outstanding loads.
 */
final class HistoryLoader {
  private final Deque<Runnable> waitingLoads = new ArrayDeque<>();
  private final Deque<Runnable> retries = new ArrayDeque<>();
  private final ShardEnvironment environment;

  HistoryLoader(ShardEnvironment environment) {
    this.environment = environment;
  }

  static void sendHistory(WorkerSession session, TaskHistory.Builder history) {
    session.sendMessage(ServerMessage.newBuilder().setHistory(history).build());
  }

  /**
   * Adds the events to {@code history} and sends it, or runs {@code retry} at a later tick if the
   * read fails.
   */
  void loadHistory(
      ShardState state, WorkerSession session, TaskHistory.Builder history, Runnable retry) {
    Supplier<QueryResult> read =
        QueryPlanner.prepareQuery(
            state,
            Query.newBuilder()
                .setGetTask(
                    GetTask.newBuilder()
                        .setOmitInputBodies(true)
                        .setTaskId(history.getExecution().getTaskId()))
                .build());
    waitingLoads.add(
        () -> {
          QueryResult result = read.get();
          if (!result.hasTask()) {
            // An empty history would tell the worker that it does not own the task.
            environment.shardExecutor().execute(() -> retries.add(retry));
            return;
          }
          TaskSnapshot task = result.getTask();
          history.setTypeVersion(task.getSummary().getTypeVersion());
          sendHistory(session, history.addAllEvents(task.getEventsList()));
        });
    startWaitingLoads();
  }

  void tick() {
    for (int count = retries.size(); count > 0; count--) {
      retries.remove().run();
    }
    startWaitingLoads();
  }

  private void startWaitingLoads() {
    while (!waitingLoads.isEmpty()) {
      try {
        environment.readExecutor().execute(waitingLoads.element());
      } catch (RejectedExecutionException e) {
        return;
      }
      waitingLoads.remove();
    }
  }
}
