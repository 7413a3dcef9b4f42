package dev.baton.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TerminateTask;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A task of a {@link TaskTestEnvironment}, with the actions of clients and operators. */
public final class TestTask {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofDays(7);
  private static final Attribution ATTRIBUTION = Attribution.newBuilder().setActor("test").build();

  private final SimulatedShard shard;
  private final String taskId;

  TestTask(SimulatedShard shard, String taskId) {
    this.shard = shard;
    this.taskId = taskId;
  }

  /** Appends a signal to the task's queue of this name. */
  public void sendSignal(String signalName, Object value) {
    String signalId = Integer.toString(shard.getTask(taskId).getEventsCount());
    shard.executeCommand(
        Command.newBuilder()
            .setSignalTask(
                SignalTask.newBuilder()
                    .setTaskId(taskId)
                    .setName(signalName)
                    .setSignalId(signalId)
                    .setValue(Payloads.encodeValue(value))));
  }

  public void cancel() {
    shard.executeCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(taskId)));
  }

  /** Resumes a task that is suspended or whose compensation failed. */
  public void retry() {
    shard.executeCommand(
        Command.newBuilder()
            .setRetryTask(RetryTask.newBuilder().setTaskId(taskId).setAttribution(ATTRIBUTION)));
  }

  public void terminate() {
    shard.executeCommand(
        Command.newBuilder()
            .setTerminateTask(
                TerminateTask.newBuilder().setTaskId(taskId).setAttribution(ATTRIBUTION)));
  }

  /** Supplies the outcome of an unresolved or accepted effect, as an operator or a webhook does. */
  public void resolveEffect(String stepName, StubReply outcome) {
    StepScheduled effect =
        listSteps().stream()
            .filter(step -> step.getDefinition().getName().equals(stepName) && awaitsOutcome(step))
            .findFirst()
            .orElseThrow(
                () ->
                    new AssertionError(
                        "Step \"" + stepName + "\" is not unresolved or accepted: " + this));
    shard.executeCommand(createResolution(effect, outcome));
  }

  /**
   * Advances time, by at most 7 days, until the task has finished, is suspended or has a failed
   * compensation. An unresolved effect does not stop a task.
   */
  @CanIgnoreReturnValue
  public TaskState awaitStop() {
    shard.runUntil(this::isStopped, DEFAULT_TIMEOUT);
    if (!isStopped()) {
      throw new AssertionError(
          "Not stopped after " + DEFAULT_TIMEOUT.toDays() + " simulated days: " + this);
    }
    return getState();
  }

  /** As {@link #awaitStop}, and throws {@link AssertionError} unless the task has completed. */
  public <T> T awaitResult(Class<T> resultType) {
    if (awaitStop() != TaskState.TASK_STATE_COMPLETED) {
      throw new AssertionError("Not completed: " + this);
    }
    return Payloads.decodeValue(getLastStateChange().getResult(), resultType);
  }

  public TaskState getState() {
    return shard.getTask(taskId).getSummary().getState();
  }

  /** Returns the reason for the current state, or an empty string. */
  public String getReason() {
    return getLastStateChange().getReason();
  }

  public List<String> getStepNames() {
    return listSteps().stream().map(step -> step.getDefinition().getName()).toList();
  }

  public Map<String, String> getLabels() {
    return shard.getTask(taskId).getSummary().getLabelsMap();
  }

  public List<String> getUnresolvedStepNames() {
    return shard.getTask(taskId).getUnresolvedEffectsList().stream()
        .map(EffectSummary::getStepName)
        .toList();
  }

  /** Returns the history in the format of {@code baton task export}. */
  public byte[] exportHistory() {
    return shard.getTask(taskId).toByteArray();
  }

  @Override
  public String toString() {
    return "task id=%s state=%s reason=\"%s\" steps=%s unresolved=%s"
        .formatted(taskId, getState(), getReason(), getStepNames(), getUnresolvedStepNames());
  }

  void receiveWebhook(String effectKey, StubReply outcome) {
    listSteps().stream()
        .filter(step -> step.getEffectKey().equals(effectKey))
        .forEach(effect -> shard.submitCommand(createResolution(effect, outcome)));
  }

  private Command.Builder createResolution(StepScheduled effect, StubReply outcome) {
    return Command.newBuilder()
        .setResolveEffect(
            ResolveEffect.newBuilder()
                .setStep(
                    StepId.newBuilder()
                        .setTaskId(taskId)
                        .setInstance(shard.getTask(taskId).getSummary().getInstance())
                        .setStepIndex(effect.getStepIndex()))
                .setResult(outcome.getResult())
                .setAttribution(ATTRIBUTION));
  }

  private boolean awaitsOutcome(StepScheduled step) {
    for (HistoryEvent event : shard.getTask(taskId).getEventsList().reversed()) {
      if (event.hasStepCompleted()
          && event.getStepCompleted().getStepIndex() == step.getStepIndex()) {
        return false;
      }
      EffectProgressed progress = event.getEffectProgressed();
      if (event.hasEffectProgressed() && progress.getStepIndex() == step.getStepIndex()) {
        return progress.getState() != StepState.STEP_STATE_PENDING;
      }
    }
    return false;
  }

  private List<StepScheduled> listSteps() {
    return shard.getTask(taskId).getEventsList().stream()
        .filter(HistoryEvent::hasStepScheduled)
        .map(HistoryEvent::getStepScheduled)
        .toList();
  }

  private boolean isStopped() {
    TaskState state = getState();
    return state != TaskState.TASK_STATE_RUNNING && state != TaskState.TASK_STATE_COMPENSATING;
  }

  private StateChanged getLastStateChange() {
    return shard.getTask(taskId).getEventsList().stream()
        .filter(HistoryEvent::hasStateChanged)
        .map(HistoryEvent::getStateChanged)
        .reduce(StateChanged.getDefaultInstance(), (earlier, later) -> later);
  }
}
