package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;

import dev.baton.core.state.OpenStep;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepResult;
import java.util.List;

/** Reports what really happened at a provider, as a webhook or as an operator. */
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
