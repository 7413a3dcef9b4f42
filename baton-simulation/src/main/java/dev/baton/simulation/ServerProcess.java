package dev.baton.simulation;

import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.raft.ReplicaStatus;
import dev.baton.server.cluster.NodeMonitor;
import dev.baton.server.cluster.NodeStatusExchange;
import dev.baton.server.routing.ClusterRouter;
import dev.baton.server.routing.ShardLocator;
import dev.baton.server.routing.ShardRouter;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the shards of one process share: the real {@link ClusterRouter} and status exchange. */
final class ServerProcess implements ShardLocator, ShardRouter {
  final SimulatedThread thread;
  final SimulatedTransport transport;
  final ClusterRouter router;

  private final Cluster cluster;
  private final Machine machine;
  private final SimulatedServer server;
  private final NodeStatusExchange exchange;

  ServerProcess(Cluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    server = machine.server;
    thread = new SimulatedThread(cluster.scheduler);
    transport = new SimulatedTransport(cluster, server, thread);
    exchange = new NodeStatusExchange(transport, server::getNanos);
    router = new ClusterRouter(server.name, this, transport, this, server::getNanos);
    thread.repeat(ClusterRouter.TICK_INTERVAL.toMillis(), router::tick);
    thread.repeat(NodeMonitor.TICK_INTERVAL.toMillis(), this::publishStatus);
    thread.repeat(
        NodeMonitor.TICK_INTERVAL.toMillis(),
        new SimulatedBalancer(cluster, server, exchange)::tick);
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    cluster.shards.get(shard).getHost(server).submitCommand(command, callback);
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    cluster.shards.get(shard).getHost(server).submitQuery(query, callback);
  }

  @Override
  public @Nullable String findLeader(int shard) {
    return server
        .findStatus(shard)
        .map(ReplicaStatus::leaderName)
        .filter(exchange::isReachable)
        .or(
            () ->
                listServerNames().stream()
                    .filter(name -> exchange.getStatus(name).containsLeaderTerms(shard))
                    .max(
                        Comparator.comparingLong(
                            name -> exchange.getStatus(name).getLeaderTermsOrThrow(shard))))
        .orElse(null);
  }

  @Override
  public List<String> listReachableReplicas(int shard) {
    return server.disk.getVoterNames(shard).stream()
        .filter(exchange::isReachable)
        .sorted(Comparator.comparing(name -> cluster.getMachine(name).region != machine.region))
        .toList();
  }

  private List<String> listServerNames() {
    return cluster.raft.servers.stream().map(peer -> peer.name).toList();
  }

  private void publishStatus() {
    NodeStatus.Builder status = NodeStatus.newBuilder().setReady(true);
    for (SimulatedShard shard : cluster.shards) {
      ReplicaStatus replica = server.findStatus(shard.index).orElse(null);
      if (replica != null && server.name.equals(replica.leaderName())) {
        status.putLeaderTerms(shard.index, replica.term());
      }
      if (server.disk.getVoterNames(shard.index).contains(server.name)
          && (replica == null
              || !replica.hasJoined()
              || !replica.hasState()
              || !isMajorityReachable(shard.index))) {
        status.setReady(false);
      }
    }
    if (machine.isReportedSlow) {
      status.setSlowCause("A fault was injected.");
    }
    exchange.publishStatus(listServerNames(), status.build());
  }
}
