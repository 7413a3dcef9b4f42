package dev.baton.harness.load;

import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.client.TaskClient.TaskStatus;
import dev.baton.harness.load.RequestSender.Attempt;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.StatusSummary;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads and records task statuses. Reading a task's final status removes it from the live tasks.
 */
final class StatusReader {
  private static final TaskStatus NOT_FOUND = new TaskStatus(StatusSummary.NOT_FOUND, List.of());
  // A status with payloads is about 30 KB, so at full size only a sample has its bodies checked.
  private static final double MAX_PAYLOAD_READS_PER_SECOND = 50;
  private static final int MIN_FINAL_READ_CONCURRENCY = 128;

  private final TaskClient client;
  private final RequestSender sender;
  private final LiveTasks liveTasks;
  private final Consumer<Event> recorder;
  private final int payloadReadStride;
  private final int finalReadConcurrency;
  private long completedTaskCount;

  StatusReader(
      TaskClient client,
      RequestSender sender,
      LiveTasks liveTasks,
      Consumer<Event> recorder,
      double startsPerSecond) {
    this.client = client;
    this.sender = sender;
    this.liveTasks = liveTasks;
    this.recorder = recorder;
    this.payloadReadStride = (int) Math.ceil(startsPerSecond / MAX_PAYLOAD_READS_PER_SECOND);
    this.finalReadConcurrency = Math.max(MIN_FINAL_READ_CONCURRENCY, (int) (2 * startsPerSecond));
  }

  long getCompletedTaskCount() {
    return completedTaskCount;
  }

  /** Reads a status as a customer does. */
  void readStatus(LiveTask task, int regionIndex, long scheduledNanos) {
    sender.sendRead(
        client.readStatus(task.taskIndex, false),
        regionIndex,
        RetryPolicy.EACH_REGION_ONCE,
        attempt -> {
          if (!attempt.reply().code().isRetryable()) {
            recorder.accept(describeRead(task, scheduledNanos, attempt));
          }
        });
  }

  /** Records the status as final unless the task is running, in which case it runs the handler. */
  void readStatusIfStopped(LiveTask task, Runnable runningHandler) {
    readSteps(
        task,
        status -> {
          if (status.read().summary().state() != StatusSummary.State.RUNNING) {
            recordFinalStatus(task, status);
          } else if (liveTasks.contains(task)) {
            recorder.accept(status.read());
            runningHandler.run();
          }
        });
  }

  /** Records the status of every live task as final, whether it has finished or not. */
  void readAllFinalStatuses() {
    liveTasks.restoreRefusedTasks();
    BulkOperation.runForEach(
        liveTasks.stream().toList(),
        finalReadConcurrency,
        (task, completion) ->
            readSteps(
                task,
                status -> {
                  recordFinalStatus(task, status);
                  completion.run();
                }));
  }

  private void readSteps(LiveTask task, Consumer<FinalStatusRead> handler) {
    long scheduledNanos = System.nanoTime();
    sender.sendRead(
        client.readStatus(task.taskIndex, task.taskIndex % payloadReadStride == 0),
        sender.pickAvailableRegion(),
        RetryPolicy.UNTIL_ANSWERED_WITH_LONG_BACKOFF,
        attempt ->
            handler.accept(
                new FinalStatusRead(
                    describeRead(task, scheduledNanos, attempt), getStatus(attempt).steps())));
  }

  private void recordFinalStatus(LiveTask task, FinalStatusRead status) {
    if (liveTasks.contains(task)) {
      liveTasks.remove(task);
      recorder.accept(status);
      completedTaskCount +=
          status.read().summary().state() == StatusSummary.State.COMPLETED ? 1 : 0;
    }
  }

  private static StatusRead describeRead(
      LiveTask task, long scheduledNanos, Attempt<TaskStatus> attempt) {
    return new StatusRead(
        task.taskIndex,
        attempt.regionIndex(),
        scheduledNanos,
        attempt.reply().sentNanos(),
        attempt.reply().receivedNanos(),
        getStatus(attempt).summary());
  }

  private static TaskStatus getStatus(Attempt<TaskStatus> attempt) {
    return requireNonNullElse(attempt.reply().value(), NOT_FOUND);
  }
}
