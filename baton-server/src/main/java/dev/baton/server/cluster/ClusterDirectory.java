package dev.baton.server.cluster;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.baton.protocol.Hello;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.Placement;
import dev.baton.server.routing.ShardLocator;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Locates shards from the placement, the local replicas and the other servers' statuses. */
public final class ClusterDirectory implements ShardLocator {
  private final NodeConfig localNode;
  private final Supplier<Placement> placement;
  private final LocalShards localShards;
  private final NodeStatusExchange exchange;

  public ClusterDirectory(
      NodeConfig localNode,
      Supplier<Placement> placement,
      LocalShards localShards,
      NodeStatusExchange exchange) {
    this.localNode = localNode;
    this.placement = placement;
    this.localShards = localShards;
    this.exchange = exchange;
  }

  String getLocalNodeName() {
    return localNode.name();
  }

  String getLocalRegion() {
    return localNode.region();
  }

  public int getShardCount() {
    return placement.get().getShardCount();
  }

  /** Returns the loads of the other reachable servers that lead a shard. */
  public List<ServerLoad> listLeadingPeerLoads() {
    return placement.get().listMembers().stream()
        .filter(member -> !member.getName().equals(localNode.name()))
        .map(member -> exchange.getStatus(member.getName()))
        .filter(status -> status.getLeaderTermsCount() > 0)
        .map(NodeStatus::getLoad)
        .toList();
  }

  public int getPeerCount() {
    return placement.get().listMembers().size() - 1;
  }

  Placement getPlacement() {
    return placement.get();
  }

  @Override
  public @Nullable String findLeader(int shard) {
    ShardHost host = localShards.findHost(shard);
    String leaderName =
        host == null || !getPlacement().getReplicaNames(shard).contains(localNode.name())
            ? null
            : host.getReplica().getLeaderName();
    return leaderName != null && exchange.isReachable(leaderName)
        ? leaderName
        : describeShard(shard).leaderName();
  }

  @Override
  public @Nullable String findRegionalAddress(int shard) {
    Placement current = getPlacement();
    if (!current.isEstablished() || current.getReplicaNames(shard).contains(localNode.name())) {
      return null;
    }
    for (String name : current.getReplicaNames(shard)) {
      Member member = current.findMember(name);
      if (member != null
          && member.getRegion().equals(localNode.region())
          && exchange.isReachable(name)) {
        return member.getAddress();
      }
    }
    return null;
  }

  @Override
  public List<String> listReachableReplicas(int shard) {
    Placement current = getPlacement();
    List<String> names = new ArrayList<>();
    for (String name : current.listLeaderCandidates(shard)) {
      if (exchange.isReachable(name)) {
        names.add(current.getRegion(name).equals(localNode.region()) ? 0 : names.size(), name);
      }
    }
    // The source of a move receives no entries once its target is a voter.
    String sourceName = current.membership().getShards(shard).getMove().getSourceName();
    if (!sourceName.isEmpty() && exchange.isReachable(sourceName)) {
      names.add(sourceName);
    }
    return names;
  }

  /**
   * Returns the providers whose path this server must test even without calls: those that some
   * server cannot reach, and those whose round trip keeps this server from leading.
   */
  public Set<String> listSuspectedProviders() {
    NodeStatus local = exchange.getStatus(localNode.name());
    Stream<String> distantProviders =
        Maps.filterValues(
            local.getLoad().getProviderRoundTripMillisMap(),
            millis -> local.hasLeaderLimit() && millis > Bottleneck.MAX_USUAL_PATH_MILLIS)
            .keySet()
            .stream();
    Stream<String> unreachableProviders =
        getPlacement().listMembers().stream()
            .flatMap(
                node -> exchange.getStatus(node.getName()).getUnreachableProvidersList().stream());
    return Stream.concat(distantProviders, unreachableProviders).collect(Collectors.toSet());
  }

  ClusterStatus describeCluster() {
    List<ClusterStatus.ShardInfo> shards =
        IntStream.range(0, getPlacement().getShardCount()).mapToObj(this::describeShard).toList();
    return new ClusterStatus(
        localNode.name(),
        getPlacement().listMembers().stream().map(node -> describeNode(node, shards)).toList(),
        shards,
        describeWorkers(),
        getPlacement().membership(),
        ClusterLoad.summarizeCluster(new ClusterSnapshot(getPlacement(), exchange::getStatus)));
  }

  private ClusterStatus.ShardInfo describeShard(int shard) {
    String leaderName = null;
    long highestTerm = 0;
    for (String name : getPlacement().listHolders(shard)) {
      long term = exchange.getStatus(name).getLeaderTermsOrDefault(shard, 0);
      if (term > highestTerm) {
        leaderName = name;
        highestTerm = term;
      }
    }
    return new ClusterStatus.ShardInfo(
        shard, leaderName, highestTerm, getPlacement().getReplicaNames(shard));
  }

  private ClusterStatus.NodeInfo describeNode(Member node, List<ClusterStatus.ShardInfo> shards) {
    NodeStatus status = exchange.getStatus(node.getName());
    return new ClusterStatus.NodeInfo(
        node.getName(),
        node.getRegion(),
        node.getAddress(),
        node.getState(),
        exchange.isReachable(node.getName()),
        status.getReady(),
        status.getDraining(),
        getPlacement().listShards(node.getName()).size(),
        (int) shards.stream().filter(shard -> node.getName().equals(shard.leaderName())).count(),
        status.getUnreachableProvidersList(),
        status.getCallCounters(),
        status.getRegion(),
        status.getIncompleteReplicaCount(),
        status.getCertificateExpiriesMillisMap(),
        Strings.emptyToNull(status.getRelease()));
  }

  private List<ClusterStatus.WorkerInfo> describeWorkers() {
    SetMultimap<Hello, String> nodeNamesByWorker = LinkedHashMultimap.create();
    for (Member node : getPlacement().listMembers()) {
      for (Hello worker : exchange.getStatus(node.getName()).getWorkersList()) {
        nodeNamesByWorker.put(worker, node.getName());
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
                    List.copyOf(nodeNamesByWorker.get(worker)),
                    Strings.emptyToNull(worker.getRelease()),
                    worker.getFormatVersion()))
        .toList();
  }
}
