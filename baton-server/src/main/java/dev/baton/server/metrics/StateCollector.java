package dev.baton.server.metrics;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.WorkClass;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.gateway.ProviderStatus;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskTypeCount;
import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.security.ServerSecurity;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the state of the cluster, the gateway and the shards at each scrape. It blocks. */
public final class StateCollector implements MultiCollector {
  private static final int SHARD_TIMEOUT_SECONDS = 2;

  private final ClusterMonitor monitor;
  private final HttpEffectGateway gateway;
  private final LocalShards shards;
  private final AdmissionController admission;
  private final ServerSecurity security;

  public StateCollector(
      ClusterMonitor monitor,
      HttpEffectGateway gateway,
      LocalShards shards,
      AdmissionController admission,
      ServerSecurity security) {
    this.monitor = monitor;
    this.gateway = gateway;
    this.shards = shards;
    this.admission = admission;
    this.security = security;
  }

  @Override
  public MetricSnapshots collect() {
    var samples = new Samples();
    collectServer(samples);
    collectCertificates(samples);
    collectCluster(samples, monitor.getStatus());
    gateway.getProviderStatuses().forEach(provider -> collectProvider(samples, provider));
    // Only leaders report tasks, so that a sum over the servers counts each task once.
    List<CompletableFuture<QueryResult>> replies =
        shards.getHosts().stream()
            .filter(ShardHost::isActiveLeader)
            .map(this::querySummary)
            .toList();
    List<QueryResult> results = replies.stream().map(CompletableFuture::join).toList();
    if (results.stream().allMatch(QueryResult::hasSummary)) {
      collectTasks(samples, Lists.transform(results, QueryResult::getSummary));
    }
    return samples.buildSnapshots();
  }

  private void collectServer(Samples samples) {
    samples.addGauge(
        "baton_ready",
        "1 while /readyz answers 200.",
        Labels.EMPTY,
        monitor.findNotReadyReason() == null ? 1 : 0);
    Allowance allowance = admission.getAllowance();
    samples.addGauge(
        "baton_overloaded",
        "1 while this server admits less than the usual rate of new tasks.",
        Labels.EMPTY,
        allowance.getShare(WorkClass.START) < 1 ? 1 : 0);
    for (WorkClass workClass : WorkClass.values()) {
      samples.addGauge(
          "baton_admission_pressure",
          "The highest value of a resource that limits the class, divided by its limit.",
          Labels.of("class", workClass.name().toLowerCase(Locale.ROOT)),
          allowance.getPressure(workClass).getRatio());
    }
    samples.addGauge(
        "baton_shard_thread_lag_seconds",
        "The longest current queueing delay of a shard thread.",
        Labels.EMPTY,
        shards.getMaxThreadLag().toNanos() / 1e9);
    samples.addGauge(
        "baton_shard_leaders",
        "Shards that this server leads.",
        Labels.EMPTY,
        shards.getHosts().stream().filter(ShardHost::isActiveLeader).count());
  }

  private void collectCertificates(Samples samples) {
    security
        .getCertificateExpiries()
        .forEach(
            (name, expiry) ->
                samples.addGauge(
                    "baton_certificate_expiry_timestamp_seconds",
                    "The Unix time at which a certificate in use expires.",
                    Labels.of("certificate", name),
                    expiry.getEpochSecond()));
  }

  private static void collectCluster(Samples samples, ClusterStatus status) {
    samples.addGauge(
        "baton_leaderless_shards",
        "Shards for which this server reaches no leader.",
        Labels.EMPTY,
        status.shards().stream().filter(shard -> shard.leaderName() == null).count());
    samples.addGauge(
        "baton_workers",
        "Workers with a session on a reachable server.",
        Labels.EMPTY,
        status.workers().size());
    for (ClusterStatus.NodeInfo node : status.nodes()) {
      samples.addGauge(
          "baton_peer_reachable",
          "1 while this server reaches the peer, directly or through a relay.",
          Labels.of("peer", node.name(), "peer_region", node.region()),
          node.reachable() ? 1 : 0);
    }
  }

  private static void collectProvider(Samples samples, ProviderStatus provider) {
    Labels labels = Labels.of("provider", provider.name());
    for (AttemptStatus status : EnumSet.complementOf(EnumSet.of(AttemptStatus.UNRECOGNIZED))) {
      String statusName = Ascii.toLowerCase(status.name().replace("ATTEMPT_STATUS_", ""));
      samples.addCounter(
          "baton_calls",
          "Finished attempts of provider calls.",
          labels.add("status", statusName),
          provider.attemptCounts().getOrDefault(status, 0L));
    }
    samples.addCounter(
        "baton_status_queries", "Finished status queries.", labels, provider.statusQueryCount());
    samples.addGauge(
        "baton_open_calls",
        "Calls that are reserved, queued or in flight.",
        labels,
        provider.openCallCount());
    samples.addGauge(
        "baton_provider_reachable",
        "0 while this server cannot reach the provider.",
        labels,
        provider.reachable() ? 1 : 0);
    samples.addGauge(
        "baton_provider_circuit_open",
        "1 while failures or a Retry-After header throttle the provider's calls.",
        labels,
        provider.circuitOpen() ? 1 : 0);
  }

  private void collectTasks(Samples samples, List<ShardSummary> summaries) {
    samples.addGauge(
        "baton_unconfirmed_shards",
        "Shards that this server leads and that hold calls until their disks are confirmed.",
        Labels.EMPTY,
        summaries.stream().filter(ShardSummary::getDataLossSuspected).count());
    samples.addGauge(
        "baton_held_tasks",
        "Tasks that wait for a release after a data loss, in the shards that this server leads.",
        Labels.EMPTY,
        summaries.stream().mapToLong(ShardSummary::getHeldTaskCount).sum());
    samples.addGauge(
        "baton_outbox_messages",
        "Messages between tasks that their shard has yet to deliver",
        Labels.EMPTY,
        summaries.stream().mapToLong(ShardSummary::getOutboxMessageCount).sum());
    samples.addGauge(
        "baton_live_tasks",
        "Unfinished tasks in the shards that this server leads.",
        Labels.EMPTY,
        summaries.stream().mapToLong(ShardSummary::getLiveTaskCount).sum());
    samples.addGauge(
        "baton_suspended_tasks",
        "Suspended tasks in the shards that this server leads.",
        Labels.EMPTY,
        summaries.stream().mapToLong(ShardSummary::getSuspendedTaskCount).sum());
    samples.addGauge(
        "baton_tasks_without_worker",
        "Runnable tasks whose version no worker offers, in the shards that this server leads.",
        Labels.EMPTY,
        summaries.stream()
            .flatMap(summary -> summary.getTasksWithoutWorkerList().stream())
            .mapToLong(TaskTypeCount::getTaskCount)
            .sum());
    samples.addGauge(
        "baton_compensation_failed_tasks",
        "Tasks whose compensation has failed, in the shards that this server leads.",
        Labels.EMPTY,
        summaries.stream().mapToLong(ShardSummary::getCompensationFailedTaskCount).sum());
    collectProviderCounts(
        samples,
        "baton_unresolved_effects",
        "Unresolved effects in the shards that this server leads.",
        Lists.transform(summaries, ShardSummary::getUnresolvedCountsByProviderMap));
    collectProviderCounts(
        samples,
        "baton_conflicted_effects",
        "Conflicted effects in the shards that this server leads.",
        Lists.transform(summaries, ShardSummary::getConflictedCountsByProviderMap));
  }

  private void collectProviderCounts(
      Samples samples, String name, String help, List<Map<String, Long>> shardCounts) {
    Map<String, Long> totals = new HashMap<>();
    gateway.getProviderStatuses().forEach(provider -> totals.put(provider.name(), 0L));
    for (Map<String, Long> counts : shardCounts) {
      counts.forEach((provider, count) -> totals.merge(provider, count, Long::sum));
    }
    totals.forEach(
        (provider, total) -> samples.addGauge(name, help, Labels.of("provider", provider), total));
  }

  private CompletableFuture<QueryResult> querySummary(ShardHost host) {
    var reply = new CompletableFuture<QueryResult>();
    shards.submitQuery(
        host.getIndex(),
        Query.newBuilder().setGetSummary(true).setAllowStale(true).build(),
        reply::complete);
    return reply.completeOnTimeout(
        QueryResult.getDefaultInstance(), SHARD_TIMEOUT_SECONDS, SECONDS);
  }
}
