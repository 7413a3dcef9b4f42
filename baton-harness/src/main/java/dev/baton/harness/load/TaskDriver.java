package dev.baton.harness.load;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.TaskPlan;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;

/**
 * Acts as each started task's customer. It follows the task through the providers' events, which
 * costs the cluster nothing, signals it when it waits, and reads its status when it has finished.
 */
final class TaskDriver {
  private static final Duration FINAL_READ_DELAY = Duration.ofSeconds(1);
  private static final int SIGNAL_BURST_CONCURRENCY = 8192;

  private final GeneratorThread thread;
  private final TaskClient client;
  private final RequestSender sender;
  private final StatusReader statusReader;
  private final LiveTasks liveTasks;
  private long startedTaskCount;
  private long callCount;

  TaskDriver(
      GeneratorThread thread,
      TaskClient client,
      RequestSender sender,
      StatusReader statusReader,
      LiveTasks liveTasks) {
    this.thread = thread;
    this.client = client;
    this.sender = sender;
    this.statusReader = statusReader;
    this.liveTasks = liveTasks;
  }

  long getStartedTaskCount() {
    return startedTaskCount;
  }

  long getCallCount() {
    return callCount;
  }

  void addTask(LiveTask task) {
    liveTasks.add(task);
  }

  void handleStartAcknowledged(LiveTask task) {
    if (!task.isStarted()) {
      var _ = liveTasks.findTask(task.taskIndex); // Another region may have refused the start.
      startedTaskCount++;
      task.markStarted(System.nanoTime());
      handleNewStage(task);
    }
  }

  /**
   * Postpones the read that checks the refusal until the end of the run. One read for each refusal
   * would be a second overload.
   */
  void handleStartOverloaded(LiveTask task) {
    if (!task.isStarted() && liveTasks.contains(task)) {
      liveTasks.markRefused(task);
    }
  }

  /** Sends a signal that no step awaits. */
  void sendUnawaitedSignal(LiveTask task, long signalNumber, int sizeBytes) {
    sender.sendUnrecordedWrite(
        client.sendSignal(task.taskIndex, "note-" + signalNumber, sizeBytes),
        task.homeRegionIndex,
        RetryPolicy.UNTIL_OVERLOADED);
  }

  /** Finds out whether a start that was never acknowledged was saved. */
  void handleStartAbandoned(LiveTask task) {
    thread.schedule(
        FINAL_READ_DELAY,
        () -> statusReader.readStatusIfStopped(task, () -> handleStartAcknowledged(task)));
  }

  void handleProviderEvent(Event event) {
    switch (event) {
      case CallArrived call -> handleArrival(call);
      case CallEnded call when call.ending() == Ending.OUTCOME_SENT ->
          completeStep(new CallId(call.taskIndex(), call.stepIndex()));
      case StatusQueried query when query.answer() == QueryAnswer.COMPLETED ->
          completeStep(new CallId(query.taskIndex(), query.stepIndex()));
      default -> {}
    }
  }

  void completeStep(CallId step) {
    LiveTask task = liveTasks.findTask(step.taskIndex());
    if (task != null) {
      handleStartAcknowledged(task); // A call can precede the acknowledgement.
      if (task.markCompleted(step.stepIndex(), System.nanoTime())) {
        handleNewStage(task);
      }
    }
  }

  /** Finds out whether a restore has lost the task, and follows it again if it had finished. */
  void followRestoredTask(int taskIndex, TaskPlan plan) {
    LiveTask task = liveTasks.findTask(taskIndex);
    if (task == null) {
      var finishedTask = new LiveTask(taskIndex, sender.pickAvailableRegion(), plan);
      finishedTask.markFinished();
      liveTasks.add(finishedTask);
      scheduleFinalRead(finishedTask);
    } else if (task.isStarted()) {
      statusReader.readStatusIfStopped(task, () -> {});
    }
  }

  void repeatSignal(CallId step, TaskPlan plan) {
    sender.sendUnrecordedWrite(
        client.sendSignal(step.taskIndex(), plan.getStepName(step.stepIndex())),
        sender.pickAvailableRegion(),
        RetryPolicy.UNTIL_ANSWERED);
  }

  /** Sends the withheld signals: all, or those of one region's tasks, through the other regions. */
  void signalWaitingTasks(OptionalInt ownerRegionIndex) {
    List<LiveTask> tasks =
        liveTasks.stream()
            .filter(LiveTask::awaitsWithheldSignal)
            .filter(
                task ->
                    ownerRegionIndex.isEmpty()
                        || ownerRegionIndex.getAsInt() == task.getCallerRegionIndex())
            .toList();
    BulkOperation.runForEach(
        tasks,
        SIGNAL_BURST_CONCURRENCY,
        (task, completion) -> {
          int regionIndex = sender.pickAvailableRegion();
          if (ownerRegionIndex.equals(OptionalInt.of(regionIndex))) {
            regionIndex = sender.pickAvailableRegion();
          }
          sendSignal(
              task,
              PlanGenerator.WITHHELD_SIGNAL_STEP_INDEX,
              WriteKind.BURST_SIGNAL,
              regionIndex,
              completion);
        });
  }

  private void handleArrival(CallArrived call) {
    callCount++;
    LiveTask task = liveTasks.findTask(call.taskIndex());
    if (task != null) {
      task.markArrived(call.stepIndex(), call.regionIndex());
    }
  }

  private void handleNewStage(LiveTask task) {
    int stepIndex = task.getStageStart();
    if (task.isFinished()) {
      scheduleFinalRead(task);
    } else if (task.awaitsSignal() && !task.awaitsWithheldSignal()) {
      thread.schedule(
          Duration.ofMillis(task.plan.getWaitMillis(stepIndex)),
          () -> {
            if (liveTasks.contains(task)) {
              sendSignal(task, stepIndex, WriteKind.SIGNAL, task.homeRegionIndex, () -> {});
            }
          });
    }
  }

  private void sendSignal(
      LiveTask task, int stepIndex, WriteKind kind, int regionIndex, Runnable completion) {
    var step = new CallId(task.taskIndex, stepIndex);
    sender.sendWrite(
        kind,
        step,
        client.sendSignal(task.taskIndex, task.plan.getStepName(stepIndex)),
        regionIndex,
        RetryPolicy.UNTIL_ANSWERED,
        code -> {
          if (code.isSuccess()) {
            completeStep(step);
          }
          completion.run();
        });
  }

  private void scheduleFinalRead(LiveTask task) {
    thread.schedule(
        FINAL_READ_DELAY,
        () -> statusReader.readStatusIfStopped(task, () -> scheduleFinalRead(task)));
  }
}
