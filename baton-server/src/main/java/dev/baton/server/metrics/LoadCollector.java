package dev.baton.server.metrics;

import dev.baton.server.cluster.ClusterLoad;
import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.cluster.ClusterStatus;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;

/** Reports this server's part of the {@link ClusterLoad} at each scrape. */
public record LoadCollector(ClusterMonitor monitor) implements MultiCollector {
  @Override
  public MetricSnapshots collect() {
    var samples = new Samples();
    ClusterStatus status = monitor.getStatus();
    samples.addGauge(
        "baton_two_region_utilization",
        "The fraction of the remaining CPU that the load needs after the loss of a region, or 0.",
        Labels.EMPTY,
        status.load().twoRegionUtilization().orElse(0));
    ClusterLoad.NodeLoad node = status.load().nodes().get(status.observerName());
    if (node != null) {
      collectNode(samples, node);
    }
    return samples.buildSnapshots();
  }

  private static void collectNode(Samples samples, ClusterLoad.NodeLoad node) {
    samples.addGauge(
        "baton_cpu_utilization",
        "The used fraction of the CPU that this server can get.",
        Labels.EMPTY,
        node.getCpuUtilization());
    samples.addGauge(
        "baton_slow",
        "1 while this server limits the number of shards that it leads.",
        Labels.EMPTY,
        node.leaderLimit() == null ? 0 : 1);
    node.listDelays()
        .forEach(
            (stage, delay) ->
                samples.addGauge(
                    "baton_stage_delay_seconds",
                    "The mean queueing delay of a stage in the last second.",
                    Labels.of("stage", stage),
                    delay.getMeanMillis() / 1e3));
  }
}
