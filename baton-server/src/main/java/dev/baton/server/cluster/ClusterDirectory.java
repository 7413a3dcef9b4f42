package dev.baton.server.cluster;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.protocol.Hello;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.routing.ShardLocator;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Locates shards from the placement, the local replicas and the other servers' statuses. */
public final class ClusterDirectory implements ShardLocator {
  private final NodeConfig localNode;
  private final List<NodeConfig> nodes;
  private final Set<String> localRegionNodeNames;
  private final Placement placement;
  private final LocalShards localShards;
  private final NodeStatusExchange exchange;

  public ClusterDirectory(
      NodeConfig localNode,
      List<NodeConfig> nodes,
      Placement placement,
      LocalShards localShards,
      NodeStatusExchange exchange) {
    this.localNode = localNode;
    this.nodes = nodes;
    this.placement = placement;
    this.localShards = localShards;
    this.exchange = exchange;
    localRegionNodeNames =
        nodes.stream()
            .filter(node -> node.region().equals(localNode.region()))
            .map(NodeConfig::name)
            .collect(Collectors.toSet());
  }

  @Override
  public @Nullable String findLeader(int shard) {
    ShardHost host = localShards.findHost(shard);
    String leaderName = host == null ? null : host.getReplica().getLeaderName();
    return leaderName != null && exchange.isReachable(leaderName)
        ? leaderName
        : describeShard(shard).leaderName();
  }

  @Override
  public List<String> listReachableReplicas(int shard) {
    List<String> names = new ArrayList<>();
    for (String name : placement.getReplicaNames(shard)) {
      if (exchange.isReachable(name)) {
        names.add(localRegionNodeNames.contains(name) ? 0 : names.size(), name);
      }
    }
    return names;
  }

  ClusterStatus describeCluster() {
    List<ClusterStatus.ShardInfo> shards =
        IntStream.range(0, placement.getShardCount()).mapToObj(this::describeShard).toList();
    return new ClusterStatus(
        localNode.name(),
        nodes.stream().map(node -> describeNode(node, shards)).toList(),
        shards,
        describeWorkers());
  }

  private ClusterStatus.ShardInfo describeShard(int shard) {
    String leaderName = null;
    long highestTerm = 0;
    for (String name : placement.getReplicaNames(shard)) {
      long term = exchange.getStatus(name).getLeaderTermsOrDefault(shard, 0);
      if (term > highestTerm) {
        leaderName = name;
        highestTerm = term;
      }
    }
    return new ClusterStatus.ShardInfo(
        shard, leaderName, highestTerm, placement.getReplicaNames(shard));
  }

  private ClusterStatus.NodeInfo describeNode(
      NodeConfig node, List<ClusterStatus.ShardInfo> shards) {
    NodeStatus status = exchange.getStatus(node.name());
    return new ClusterStatus.NodeInfo(
        node.name(),
        node.region(),
        node.address().toString(),
        exchange.isReachable(node.name()),
        status.getReady(),
        status.getDraining(),
        placement.listShards(node.name()).size(),
        (int) shards.stream().filter(shard -> node.name().equals(shard.leaderName())).count(),
        status.getUnreachableProvidersList(),
        status.getCallCounters());
  }

  private List<ClusterStatus.WorkerInfo> describeWorkers() {
    SetMultimap<Hello, String> nodeNamesByWorker = LinkedHashMultimap.create();
    for (NodeConfig node : nodes) {
      for (Hello worker : exchange.getStatus(node.name()).getWorkersList()) {
        nodeNamesByWorker.put(worker, node.name());
      }
    }
    return nodeNamesByWorker.keySet().stream()
        .sorted(Comparator.comparing(Hello::getWorkerName))
        .map(
            worker ->
                new ClusterStatus.WorkerInfo(
                    worker.getWorkerName(),
                    worker.getRegion(),
                    worker.getTaskTypesList(),
                    List.copyOf(nodeNamesByWorker.get(worker))))
        .toList();
  }
}
