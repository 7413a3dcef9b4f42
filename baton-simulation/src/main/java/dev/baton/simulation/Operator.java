package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StepResult;
import java.util.List;

/** Acts as a webhook or an operator. Its outcomes are what really happened at the provider. */
final class Operator {
  private final Cluster cluster;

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
        server.thread.execute(() -> resolveEffect(server, effect));
      }
    }
  }

  /**
   * Resolves the listed effects. "Not applied" is true only if no earlier leader can still send, so
   * this is for the time after the faults. The leader's own permits are revoked by the resolution.
   */
  void resolveListedEffects() {
    ServerProcess server = cluster.drawLeader().getServer();
    Query query = Query.newBuilder().setListEffects(ListEffects.newBuilder().setLimit(100)).build();
    server.thread.execute(
        () ->
            server.shard.submitQuery(
                query,
                result -> {
                  for (EffectSummary effect : result.getEffects().getEffectsList()) {
                    if (!cluster.getProvider(effect.getProvider()).isInTransit(buildPath(effect))) {
                      resolveEffect(server, effect);
                    }
                  }
                }));
  }

  void pauseProvider() {
    setProviderPaused(cluster.scheduler.drawElement(List.copyOf(cluster.providers.keySet())), true);
  }

  /** Resumes the providers, and retries tasks, sometimes on a version that no worker offers. */
  void resumeWork() {
    ShardState state = cluster.committedLog.getState();
    state
        .getRecord()
        .getPausedProvidersMap()
        .keySet()
        .forEach(provider -> setProviderPaused(provider, false));
    int missingVersion = ModelWorker.TASK_TYPE.getVersion() + 1;
    for (Task task : state.getTasks().getLiveTasks().values()) {
      if (task.getProgress().getState() == TASK_STATE_SUSPENDED
          || (task.isActive() && task.getProgress().getTypeVersion() == missingVersion)) {
        int version = cluster.scheduler.drawElement(List.of(0, missingVersion - 1, missingVersion));
        submitCommand(
            Command.newBuilder()
                .setRetryTask(
                    RetryTask.newBuilder().setTaskId(task.getId()).setTypeVersion(version))
                .setRequestId(cluster.scheduler.drawLong()));
      }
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

  private void resolveEffect(ServerProcess server, EffectSummary effect) {
    ResolveEffect.Builder resolution =
        ResolveEffect.newBuilder()
            .setStep(effect.getStep())
            .setResult(StepResult.newBuilder().setOutcome(getOutcome(effect)));
    server.shard.submitCommand(
        Command.newBuilder().setResolveEffect(resolution).build(), result -> {});
  }

  private Outcome getOutcome(EffectSummary effect) {
    return cluster.getProvider(effect.getProvider()).getOutcome(buildPath(effect));
  }

  private static String buildPath(EffectSummary effect) {
    return TaskProgram.buildPath(effect.getStep().getTaskId(), effect.getStep().getStepIndex());
  }
}
