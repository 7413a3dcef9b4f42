package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_CALL_IN_FLIGHT;
import static dev.baton.protocol.TaskAction.TASK_ACTION_CANCEL;
import static dev.baton.protocol.TaskAction.TASK_ACTION_TERMINATE;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.query.ResetPlanner;
import dev.baton.core.query.SkipPlanner;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.ResetPlan;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.SkipCompensation;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import java.util.List;

/** Acts as a webhook or an operator. Its outcomes are what really happened at the provider. */
final class Operator {
  private final Cluster cluster;
  private int refusalCount;

  Operator(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Races with the gateway's own report of an open call. */
  void sendWebhook() {
    List<OpenStep> calls = List.copyOf(cluster.committedLog.getState().getSteps().getCalls());
    if (!calls.isEmpty()) {
      EffectSummary effect = cluster.scheduler.drawElement(calls).buildSummary();
      if (getOutcome(effect) != OUTCOME_NOT_APPLIED) {
        ServerProcess server = cluster.drawLeader().getServer();
        server.thread.execute(() -> resolveEffect(server, effect, /* isSenderOff= */ false));
      }
    }
  }

  /** Decides the listed effects from the provider's records, also while calls are in transit. */
  void decideListedEffects() {
    ServerProcess server = cluster.drawLeader().getServer();
    Query query = Query.newBuilder().setListEffects(ListEffects.newBuilder().setLimit(100)).build();
    server.thread.execute(
        () ->
            server.shard.submitQuery(
                query,
                result ->
                    result
                        .getEffects()
                        .getEffectsList()
                        .forEach(effect -> decideEffect(server, effect))));
  }

  /** Records an accepted loss although no write is lost, which holds every live task. */
  void acceptDataLoss() {
    if (cluster.isUpgraded()) {
      ShardState state = cluster.committedLog.getState();
      submitCommand(
          Command.newBuilder()
              .setRecordDataLoss(
                  DataLoss.newBuilder()
                      .setAccepted(true)
                      .setLastInstance(state.getRecord().getLastInstance())
                      .setTimeMillis(state.getTimeMillis())
                      .setCalendarOffsetMillis(state.getCalendarOffsetMillis())));
    }
  }

  void releaseTask(String taskId) {
    if (cluster.isUpgraded()) {
      submitRepeatedly(
          Command.newBuilder()
              .setReleaseTask(ReleaseTask.newBuilder().setTaskId(taskId))
              .setRequestId(cluster.scheduler.drawLong()));
    }
  }

  int getRefusalCount() {
    return refusalCount;
  }

  void pauseProvider() {
    setProviderPaused(cluster.scheduler.drawElement(List.copyOf(cluster.providers.keySet())), true);
  }

  /**
   * Returns the reason of an action that may apply only in {@code state} after {@code stepName}.
   */
  static String describeCondition(TaskState state, String stepName) {
    return "state=" + state + " step=" + stepName;
  }

  /** Stops a task that a listing has shown, as a bulk action does, unless it has changed since. */
  void stopTaskConditionally(String taskId) {
    TaskSummary task = cluster.committedLog.readTask(taskId).getSummary();
    String stepName = task.getLabelsMap().get(TaskProgram.STEP_LABEL);
    if (stepName == null) {
      return;
    }
    TaskFilter.Builder condition =
        TaskFilter.newBuilder()
            .setState(task.getState())
            .putLabels(TaskProgram.STEP_LABEL, stepName);
    Attribution.Builder attribution =
        Attribution.newBuilder().setReason(describeCondition(task.getState(), stepName));
    Command.Builder command = Command.newBuilder();
    if (cluster.scheduler.drawBoolean(0.7)) {
      command
          .getCancelTaskBuilder()
          .setTaskId(taskId)
          .setCondition(condition.setAction(TASK_ACTION_CANCEL))
          .setRequest(CancelRequested.newBuilder().setAttribution(attribution));
    } else {
      command
          .getTerminateTaskBuilder()
          .setTaskId(taskId)
          .setCondition(condition.setAction(TASK_ACTION_TERMINATE))
          .setAttribution(attribution);
    }
    cluster.scheduler.scheduleTask(cluster.scheduler.drawInt(0, 300), () -> submitCommand(command));
  }

  /** Also for a task that is live, so that the deletion races with its end. */
  void deletePayloads(String taskId) {
    if (cluster.isUpgraded()) {
      submitCommand(
          Command.newBuilder().setDeletePayloads(DeletePayloads.newBuilder().setTaskId(taskId)));
    }
  }

  /**
   * Resumes the providers, and retries tasks, sometimes with a reset or on a version that no worker
   * offers.
   */
  void resumeWork() {
    ShardState state = cluster.committedLog.getState();
    state
        .getRecord()
        .getPausedProvidersMap()
        .keySet()
        .forEach(provider -> setProviderPaused(provider, false));
    if (state.isDataLossSuspected()) {
      // A power loss and a wrong clock look like a restore. No disk of these runs is one.
      submitCommand(
          Command.newBuilder().setDecideDataLoss(DecideDataLoss.newBuilder().setAccepted(false)));
    }
    int missingVersion = ModelWorker.TASK_TYPE.getVersion() + 1;
    for (Task task : state.getTasks().getLiveTasks()) {
      boolean hasFailed = task.getProgress().getState() == TASK_STATE_COMPENSATION_FAILED;
      if (task.getProgress().getCancelRequested() && cluster.scheduler.drawBoolean(0.5)) {
        skipCompensation(task.getId());
      }
      if (hasFailed && cluster.scheduler.drawBoolean(0.5)) {
        submitCommand(
            Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId(task.getId())));
      } else if (task.getProgress().getState() == TASK_STATE_SUSPENDED
          || (task.isActive() && task.getProgress().getTypeVersion() == missingVersion)) {
        RetryTask.Builder retry = RetryTask.newBuilder().setTaskId(task.getId());
        // Format 3 renews the epoch of every target group, which a leader no longer expects.
        if (cluster.isUpgraded() || cluster.oldEntryFormat > 3) {
          retry.setTypeVersion(
              cluster.scheduler.drawElement(List.of(0, missingVersion - 1, missingVersion)));
        }
        if (cluster.isUpgraded() && cluster.scheduler.drawBoolean(0.7)) {
          addReset(retry);
        }
        submitCommand(
            Command.newBuilder().setRetryTask(retry).setRequestId(cluster.scheduler.drawLong()));
      }
    }
  }

  /** The plan races with a retry's attempt on its way to the log, and is delivered twice. */
  private void skipCompensation(String taskId) {
    TaskSnapshot task = cluster.committedLog.readTask(taskId);
    var planner = new SkipPlanner(TaskProgram.COMPENSATED_STEP_NAME);
    task.getEventsList().forEach(planner::addEvent);
    if (planner.planSkip(task.getSummary(), Attribution.getDefaultInstance())
        instanceof SkipPlanner.Planned(SkipCompensation skip)) {
      cluster.scheduler.scheduleTask(
          cluster.scheduler.drawInt(0, 100),
          () -> submitRepeatedly(Command.newBuilder().setSkipCompensation(skip)));
    }
  }

  /**
   * Tries one of the last steps. The plan races with permits and outcomes on its way to the log.
   */
  private void addReset(RetryTask.Builder retry) {
    TaskSnapshot task = cluster.committedLog.readTask(retry.getTaskId());
    List<String> stepNames =
        task.getEventsList().reversed().stream()
            .filter(HistoryEvent::hasStepScheduled)
            .map(event -> event.getStepScheduled().getDefinition().getName())
            .limit(3)
            .toList();
    if (stepNames.isEmpty()) {
      return;
    }
    var planner =
        new ResetPlanner(
            cluster.scheduler.drawElement(stepNames),
            /* discardsSignals= */ false,
            retry.getAttribution());
    task.getEventsList().forEach(planner::addEvent);
    if (planner.planReset(task.getSummary()) instanceof ResetPlanner.Planned(ResetPlan plan)) {
      retry.setReset(plan);
    }
  }

  private void setProviderPaused(String provider, boolean isPaused) {
    submitCommand(
        Command.newBuilder()
            .setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider(provider).setPaused(isPaused)));
  }

  private void submitCommand(Command.Builder command) {
    ServerProcess server = cluster.drawLeader().getServer();
    server.thread.execute(() -> server.shard.submitCommand(command.build(), result -> {}));
  }

  /**
   * Relies on Baton to refuse a decision while the call is in transit, unless the sender may be
   * frozen or have written an older format, which has no deadline.
   */
  private void decideEffect(ServerProcess server, EffectSummary effect) {
    if (effect.getProvider().equals(StepRules.LOCAL_PROVIDER)) {
      // Otherwise the worker's own attempts and queries would rarely settle a step.
      if (cluster.scheduler.drawBoolean(0.3)) {
        resolveEffect(server, effect, /* isSenderOff= */ cluster.scheduler.drawBoolean(0.5));
      }
      return;
    }
    SimulatedProvider provider = cluster.getProvider(effect.getProvider());
    boolean isInTransit = provider.isInTransit(buildPath(effect));
    if (!cluster.isUpgraded()
        || (isInTransit
            // Wall clocks that jump in two regions can end the delivery deadline early.
            && (provider.hasFrozenSenders()
                || cluster.hasClockFaults
                || TaskProgram.isOldTask(effect.getStep().getTaskId())))) {
      return;
    }
    boolean isSenderOff = !isInTransit && cluster.scheduler.drawBoolean(0.2);
    if (getOutcome(effect) != OUTCOME_NOT_APPLIED || cluster.scheduler.drawBoolean(0.5)) {
      resolveEffect(server, effect, isSenderOff);
      return;
    }
    Command.Builder command =
        Command.newBuilder()
            .setResendEffect(
                ResendEffect.newBuilder()
                    .setStep(effect.getStep())
                    .setAttempt(effect.getAttemptCount())
                    .setSenderOff(isSenderOff));
    server.shard.submitCommand(
        command.build(),
        result -> {
          countRefusal(result);
          if (CommandResults.isOk(result)) {
            submitRepeatedly(command);
          }
        });
  }

  private void submitRepeatedly(Command.Builder command) {
    submitCommand(command);
    cluster.scheduler.scheduleTask(
        cluster.scheduler.drawInt(0, 20_000), () -> submitCommand(command));
  }

  private void countRefusal(CommandResult result) {
    refusalCount += result.getCode() == RESULT_CODE_CALL_IN_FLIGHT ? 1 : 0;
  }

  private void resolveEffect(ServerProcess server, EffectSummary effect, boolean isSenderOff) {
    ResolveEffect.Builder resolution =
        ResolveEffect.newBuilder()
            .setStep(effect.getStep())
            .setSenderOff(isSenderOff)
            .setResult(StepResult.newBuilder().setOutcome(getOutcome(effect)));
    server.shard.submitCommand(
        Command.newBuilder().setResolveEffect(resolution).build(), this::countRefusal);
  }

  private Outcome getOutcome(EffectSummary effect) {
    return effect.getProvider().equals(StepRules.LOCAL_PROVIDER)
        ? cluster.localEffects.fenceStep(
            effect.getStep().getTaskId(), effect.getStep().getStepIndex())
        : cluster.getProvider(effect.getProvider()).getOutcome(buildPath(effect));
  }

  private static String buildPath(EffectSummary effect) {
    return TaskProgram.buildPath(effect.getStep().getTaskId(), effect.getStepName());
  }
}
