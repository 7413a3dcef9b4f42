package dev.baton.server.http.document;

import dev.baton.protocol.CallCounters;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ReplicaMove;
import dev.baton.protocol.TaskType;
import dev.baton.server.cluster.ClusterLoad;
import dev.baton.server.cluster.ClusterLoad.NodeLoad;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.cluster.ClusterStatus.NodeInfo;
import dev.baton.server.cluster.ClusterStatus.ShardInfo;
import dev.baton.server.cluster.ClusterStatus.WorkerInfo;
import dev.baton.server.membership.MovePlanner;
import dev.baton.server.membership.Placement;
import java.io.IOException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The nodes, shards and workers of the cluster. */
public final class ClusterDocuments {
  private ClusterDocuments() {}

  public static void writeCluster(JsonOutput json, String clusterName, ClusterStatus status)
      throws IOException {
    json.writeStringField("cluster_name", clusterName);
    json.writeStringField("observer", status.observerName());
    json.writeObjects(
        "nodes",
        status.nodes(),
        (output, node) -> writeNode(output, node, status.load().nodes().get(node.name())));
    json.writeObjects("shards", status.shards(), ClusterDocuments::writeShard);
    json.writeObjects("workers", status.workers(), ClusterDocuments::writeWorker);
    writeMembership(json, status.membership());
    writeClusterLoad(json, status.load());
  }

  private static void writeClusterLoad(JsonOutput json, ClusterLoad load) throws IOException {
    json.writeObjectFieldStart("load");
    if (load.twoRegionUtilization().isPresent()) {
      json.writeNumberField(
          "two_region_percent", toPercent(load.twoRegionUtilization().getAsDouble()));
    }
    NodeLoad limitingNode = load.findLimitingNode().orElse(null);
    if (limitingNode != null) {
      json.writeStringField("limiting_node", limitingNode.name());
      json.writeStringField("limiting_cause", limitingNode.describeLimit());
    }
    json.writeScalars("warnings", load.listWarnings());
    json.writeEndObject();
  }

  private static void writeNodeLoad(JsonOutput json, NodeLoad node) throws IOException {
    json.writeObjectFieldStart("load");
    json.writeNumberField("cpu_percent", toPercent(node.getCpuUtilization()));
    json.writeNumberField("available_millicores", node.load().getCpuAvailableMillicores());
    json.writeNumberField("calls_per_second", node.load().getCallsPerSecond());
    json.writeNumberField("capacity_calls_per_second", node.load().getCapacityCallsPerSecond());
    json.writeObjectFieldStart("delays_ms");
    for (var delay : node.listDelays().entrySet()) {
      json.writeNumberField(delay.getKey(), delay.getValue().getMeanMillis());
    }
    json.writeEndObject();
    if (node.leaderLimit() != null) {
      json.writeNumberField("leader_limit", node.leaderLimit().getMaxLeaderCount());
      json.writeStringField("slow_cause", node.leaderLimit().getCause());
    }
    if (node.overloadCause() != null) {
      json.writeStringField("overload_cause", node.overloadCause());
    }
    json.writeEndObject();
  }

  private static long toPercent(double fraction) {
    return Math.round(100 * fraction);
  }

  private static void writeMembership(JsonOutput json, Membership membership) throws IOException {
    json.writeStringField("cluster_id", new Placement(membership).getClusterId());
    json.writeNumberField("membership_version", membership.getVersion());
    if (!membership.getEvacuatedRegion().isEmpty()) {
      json.writeStringField("evacuated_region", membership.getEvacuatedRegion());
    }
    json.writeBooleanField("rebalancing", MovePlanner.isRebalancing(membership));
    json.writeObjects(
        "moves",
        new Placement(membership).listMovingShards(),
        (output, shard) -> {
          ReplicaMove move = membership.getShards(shard).getMove();
          output.writeNumberField("shard", shard);
          output.writeStringField("source", move.getSourceName());
          output.writeStringField("target", move.getTargetName());
        });
  }

  private static void writeNode(JsonOutput json, NodeInfo node, @Nullable NodeLoad load)
      throws IOException {
    json.writeStringField("name", node.name());
    json.writeStringField("region", node.region());
    json.writeStringField("address", node.address());
    json.writeStringField("version", node.release());
    json.writeStringField("state", EnumNames.MEMBER_STATES.getName(node.state()));
    json.writeBooleanField("reachable", node.reachable());
    json.writeBooleanField("ready", node.ready());
    json.writeBooleanField("draining", node.draining());
    json.writeNumberField("replica_count", node.replicaCount());
    json.writeNumberField("leader_count", node.leaderCount());
    json.writeScalars("unreachable_providers", node.unreachableProviders());
    if (!node.configuredRegion().isEmpty() && !node.configuredRegion().equals(node.region())) {
      json.writeStringField("configured_region", node.configuredRegion());
    }
    if (!node.configuredRegion().isEmpty()) {
      json.writeNumberField("incomplete_replica_count", node.incompleteReplicaCount());
      json.writeObjectFieldStart("certificate_expiries");
      for (var expiry : new TreeMap<>(node.certificateExpiriesMillis()).entrySet()) {
        json.writeOptionalTime(expiry.getKey(), expiry.getValue());
      }
      json.writeEndObject();
    }
    if (node.reachable()) {
      writeCallCounters(json, node.callCounters());
    }
    if (load != null) {
      writeNodeLoad(json, load);
    }
  }

  private static void writeCallCounters(JsonOutput json, CallCounters counters) throws IOException {
    json.writeObjectFieldStart("calls");
    json.writeNumberField("uptime_ms", counters.getSampledAtMillis());
    json.writeNumberField("finished_count", counters.getCallCount());
    json.writeNumberField("open_count", counters.getOpenCallCount());
    json.writeNumberField("delay_count", counters.getDelaySampleCount());
    json.writeNumberField("delay_sum_us", counters.getDelaySumMicros());
    json.writeEndObject();
  }

  private static void writeShard(JsonOutput json, ShardInfo shard) throws IOException {
    json.writeNumberField("index", shard.index());
    json.writeStringField("leader", shard.leaderName());
    json.writeNumberField("term", shard.term());
    json.writeScalars("replicas", shard.replicaNames());
  }

  private static void writeWorker(JsonOutput json, WorkerInfo worker) throws IOException {
    json.writeStringField("name", worker.name());
    json.writeStringField("region", worker.region());
    json.writeStringField("version", worker.release());
    json.writeNumberField("format_version", worker.formatVersion());
    json.writeObjects("task_types", worker.taskTypes(), ClusterDocuments::writeTaskType);
    json.writeScalars("nodes", worker.nodeNames());
  }

  private static void writeTaskType(JsonOutput json, TaskType type) throws IOException {
    json.writeStringField("name", type.getName());
    json.writeNumberField("version", type.getVersion());
  }
}
