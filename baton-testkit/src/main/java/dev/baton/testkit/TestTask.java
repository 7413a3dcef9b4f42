package dev.baton.testkit;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.core.query.SkipPlanner;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SignalReceived;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TerminateTask;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

    shard.executeCommand(
        Command.newBuilder()
            .setSignalTask(
                SignalTask.newBuilder()
                    .setTaskId(taskId)
                    .setName(signalName)
                    .setSignalId(generateMessageId())
                    .setValue(Payloads.encodeValue(value))));
  }

  /** Sends an update with a new ID, and runs the task until it waits again. */
  public TestUpdate sendUpdate(String updateName, Object value) {
    return sendUpdate(updateName, generateMessageId(), value);
  }

  /** A repeat with the same {@code updateId} and value gets the same answer. */
  public TestUpdate sendUpdate(String updateName, String updateId, Object value) {
    StepRules.checkName(updateId);
    ByteString json = Payloads.encodeValue(value);
    return new TestUpdate(
        shard,
        SignalTask.newBuilder()
            .setTaskId(taskId)
            .setIsUpdate(true)
            .setName(updateName)
            .setSignalId(updateId)
            .setValue(json)
            .setDigest(
                ByteString.copyFrom(Hashing.sha256().hashBytes(json.toByteArray()).asBytes()))
            .build());
  }

  private String generateMessageId() {
    return "test-" + shard.getLastIndex();
  }

  public String getId() {
    return taskId;
  }

  /** Returns the child task that the step {@code stepName} has started. */
  public TestTask getChild(String stepName) {
    return listSteps().stream()
        .map(StepScheduled::getDefinition)
        .filter(step -> step.hasChild() && step.getName().equals(stepName))
        .findFirst()
        .map(step -> new TestTask(shard, step.getTargetTaskId()))
        .orElseThrow(
            () -> new AssertionError("There is no child step \"" + stepName + "\": " + this));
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

  /** States that {@code stepName}, whose compensation has failed, was reversed by hand. */
  public void skipCompensation(String stepName) {
    TaskSnapshot task = shard.getTask(taskId);
    var planner = new SkipPlanner(stepName);
    task.getEventsList().forEach(planner::addEvent);
    switch (planner.planSkip(task.getSummary(), ATTRIBUTION)) {
      case SkipPlanner.Planned planned ->
          shard.executeCommand(Command.newBuilder().setSkipCompensation(planned.command()));
      case SkipPlanner.Repeated unused -> {}
      case SkipPlanner.Refused refused ->
          throw new IllegalStateException(
              "Cannot skip the compensation of step \"%s\": %s"
                  .formatted(stepName, refused.reason()));
    }
  }

  /**
   * Supplies the outcome of an unresolved or accepted effect, as an operator or a webhook does. For
   * a call that was not applied, time first advances until it cannot arrive any more.
   */
  public void resolveEffect(String stepName, StubReply outcome) {
    StepScheduled effect =
        listSteps().stream()
            .filter(step -> step.getDefinition().getName().equals(stepName) && awaitsOutcome(step))
            .findFirst()
            .orElseThrow(
                () ->
                    new AssertionError(
                        "Step \"" + stepName + "\" is not unresolved or accepted: " + this));
    if (outcome.getResult().getOutcome() == Outcome.OUTCOME_NOT_APPLIED) {
      awaitDeliveryDeadline(stepName);
    }
    shard.executeCommand(createResolution(effect, outcome));
  }

  /** Advances time until the unresolved effect cannot arrive any more, and has it sent again. */
  public void resendEffect(String stepName) {
    awaitDeliveryDeadline(stepName);
    EffectSummary effect =
        findUnresolvedEffect(stepName)
            .orElseThrow(
                () -> new AssertionError("Step \"" + stepName + "\" is not unresolved: " + this));
    shard.executeCommand(
        Command.newBuilder()
            .setResendEffect(
                ResendEffect.newBuilder()
                    .setStep(effect.getStep())
                    .setAttempt(effect.getAttemptCount())
                    .setAttribution(ATTRIBUTION)));
  }

  /** States that an operator has dealt with a late report that contradicts the effect's outcome. */
  public void acknowledgeConflict(String stepName) {
    StepScheduled effect =
        listSteps().stream()
            .filter(step -> step.getDefinition().getName().equals(stepName))
            .findFirst()
            .orElseThrow(
                () -> new AssertionError("There is no step \"" + stepName + "\": " + this));
    shard.executeCommand(
        Command.newBuilder()
            .setResolveEffect(
                ResolveEffect.newBuilder()
                    .setStep(buildStepId(effect))
                    .setAcknowledgeConflict(true)
                    .setAttribution(ATTRIBUTION)));
  }

  /** Holds this task and all earlier ones, as an accepted data loss does. No write is lost. */
  public void surviveDataLoss() {
    TaskSnapshot task = shard.getTask(taskId);
    shard.executeCommand(
        Command.newBuilder()
            .setRecordDataLoss(
                DataLoss.newBuilder()
                    .setAccepted(true)
                    .setLastInstance(task.getSummary().getInstance())
                    .setShardCount(1)
                    .setTimeMillis(task.getEventsList().getLast().getTimeMillis())));
    // Only a release at a later time counts for this loss.
    shard.runUntil(() -> false, Duration.ofMillis(1));
  }

  /** Lets a task that has survived a data loss send its further effects. */
  public void release() {
    shard.executeCommand(
        Command.newBuilder()
            .setReleaseTask(
                ReleaseTask.newBuilder().setTaskId(taskId).setAttribution(ATTRIBUTION)));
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

  /** Returns 1 until the task has continued as a new run. Steps are those of the current run. */
  public long getRunNumber() {
    return shard.getTask(taskId).getSummary().getEarlierRunCount() + 1;
  }

  public TaskState getState() {
    return shard.getTask(taskId).getSummary().getState();
  }

  /** Returns the reason for the current state, or an empty string. */
  public String getReason() {
    return getLastStateChange().getReason();
  }

  /** Returns the exception that has suspended the task, with its messages, or an empty string. */
  public String getException() {
    return readException(getLastStateChange());
  }

  static String readException(StateChanged change) {
    return change.getState() == TaskState.TASK_STATE_SUSPENDED && !change.getResult().isEmpty()
        ? Payloads.decodeValue(change.getResult(), String.class)
        : "";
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

  /** Returns the name of each signal that was saved and that the task's code has not received. */
  public List<String> getUnconsumedSignalNames() {
    return UnconsumedSignals.listSignals(shard.getTask(taskId).getEventsList()).stream()
        .map(SignalReceived::getName)
        .toList();
  }

  /** Returns the history in the format of {@code baton task export}. */
  public byte[] exportHistory() {
    return shard.getTask(taskId).toByteArray();
  }

  @Override
  public String toString() {
    return "task id=%s state=%s reason=\"%s\" steps=%s unresolved=%s\n%s"
        .formatted(
            taskId,
            getState(),
            getReason(),
            getStepNames(),
            getUnresolvedStepNames(),
            getException())
        .strip();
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
                .setStep(buildStepId(effect))
                .setResult(outcome.getResult())
                .setAttribution(ATTRIBUTION));
  }

  private StepId buildStepId(StepScheduled step) {
    return StepId.newBuilder()
        .setTaskId(taskId)
        .setInstance(shard.getTask(taskId).getSummary().getInstance())
        .setStepIndex(step.getStepIndex())
        .build();
  }

  private Optional<EffectSummary> findUnresolvedEffect(String stepName) {
    return shard.getTask(taskId).getUnresolvedEffectsList().stream()
        .filter(effect -> effect.getStepName().equals(stepName))
        .findFirst();
  }

  private void awaitDeliveryDeadline(String stepName) {
    shard.runUntil(
        () ->
            findUnresolvedEffect(stepName)
                .map(effect -> effect.getInFlightUntilMillis() == 0)
                .orElse(true),
        DEFAULT_TIMEOUT);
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
