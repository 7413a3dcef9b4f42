package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;

import dev.baton.core.query.ResetPlanner;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResetPlan;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import java.util.List;

/**
 * Retries tasks, pauses providers, and reports what really happened at a provider, as a webhook or
 * as an operator.
 */
final class Operator {
  static final Attribution TERMINATION = Attribution.newBuilder().setReason("terminate").build();

  private static final Attribution RETRY = Attribution.newBuilder().setReason("retry").build();

  private final SimulatedShard shard;

  Operator(SimulatedShard shard) {
    this.shard = shard;
  }

  static boolean isTermination(HistoryEvent event) {
    return event.getStateChanged().getAttribution().equals(TERMINATION);
  }

  static boolean isRetry(HistoryEvent event) {
    return event.getStateChanged().getAttribution().equals(RETRY);
  }

  /** Retries the tasks that wait for an operator, some under another version or with a reset. */
  void retryTasks() {
    for (Task task : shard.committedLog.getState().getTasks().getLiveTasks().values()) {
      if (!task.isActive() && !task.isFinished()) {
        RetryTask.Builder retry =
            RetryTask.newBuilder()
                .setTaskId(task.getId())
                .setAttribution(RETRY)
                .setTypeVersion(shard.scheduler.drawInt(0, ModelWorker.MAX_TYPE_VERSION));
        if (task.getProgress().getStepCount() > 0 && shard.scheduler.drawBoolean(0.7)) {
          addReset(retry);
        }
        shard.submitToLeader(Command.newBuilder().setRetryTask(retry));
      }
    }
  }

  /**
   * Tries one of the last steps. The plan races with permits and outcomes on its way to the log.
   */
  private void addReset(RetryTask.Builder retry) {
    TaskSnapshot task = shard.committedLog.getArchive().listInstances(retry.getTaskId()).getLast();
    List<String> stepNames =
        task.getEventsList().stream()
            .filter(HistoryEvent::hasStepScheduled)
            .map(event -> event.getStepScheduled().getDefinition().getName())
            .toList();
    String stepName =
        shard.scheduler.drawElement(
            stepNames.subList(Math.max(0, stepNames.size() - 3), stepNames.size()));
    var planner = new ResetPlanner(stepName, /* discardsSignals= */ false, RETRY);
    task.getEventsList().forEach(planner::addEvent);
    if (planner.planReset(task.getSummary()) instanceof ResetPlanner.Planned(ResetPlan plan)) {
      retry.setReset(plan);
    }
  }

  /** Wrong clocks can make a short power loss look like a restore. */
  void confirmDisks() {
    if (shard.committedLog.getState().isDataLossSuspected()) {
      shard.submitToLeader(
          Command.newBuilder().setDecideDataLoss(DecideDataLoss.getDefaultInstance()));
    }
  }

  void pauseProvider() {
    setPaused(shard.scheduler.drawElement(List.copyOf(shard.providers.keySet())), true);
  }

  void resumeProviders() {
    shard.providers.keySet().stream()
        .filter(shard.committedLog.getAttempts()::isPaused)
        .forEach(provider -> setPaused(provider, false));
  }

  /** Races with the gateway's own report of an open call. */
  void sendWebhook() {
    List<OpenStep> calls = List.copyOf(shard.committedLog.getState().getSteps().getCalls());
    if (!calls.isEmpty()) {
      EffectSummary effect = shard.scheduler.drawElement(calls).buildSummary();
      if (getOutcome(effect) != OUTCOME_NOT_APPLIED) {
        SimulatedHost host = shard.drawLeader();
        host.thread.execute(() -> resolveEffect(host, effect));
      }
    }
  }

  /**
   * Resolves the listed effects. "Not applied" is true only if no earlier leader can still send, so
   * this is for the time after the faults. The leader's own permits are revoked by the resolution.
   */
  void resolveListedEffects() {
    SimulatedHost host = shard.drawLeader();
    Query query = Query.newBuilder().setListEffects(ListEffects.newBuilder().setLimit(100)).build();
    host.thread.execute(
        () ->
            host.core.submitQuery(
                query,
                result -> {
                  for (EffectSummary effect : result.getEffects().getEffectsList()) {
                    if (!shard.getProvider(effect.getProvider()).isInTransit(buildPath(effect))) {
                      resolveEffect(host, effect);
                    }
                  }
                }));
  }

  private void setPaused(String provider, boolean isPaused) {
    shard.submitToLeader(
        Command.newBuilder()
            .setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider(provider).setPaused(isPaused)));
  }

  private void resolveEffect(SimulatedHost host, EffectSummary effect) {
    ResolveEffect.Builder resolution =
        ResolveEffect.newBuilder()
            .setStep(effect.getStep())
            .setResult(StepResult.newBuilder().setOutcome(getOutcome(effect)));
    host.core.submitCommand(
        Command.newBuilder().setResolveEffect(resolution).build(), result -> {});
  }

  private Outcome getOutcome(EffectSummary effect) {
    return shard.getProvider(effect.getProvider()).getOutcome(buildPath(effect));
  }

  private static String buildPath(EffectSummary effect) {
    return TaskProgram.buildPath(effect.getStep(), effect.getStepName());
  }
}
