package dev.baton.journal.raft;

import dev.baton.journal.ReplicaListener;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.rpc.ShardChannel;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The parts of a replica that outlive its Raft node.
 *
 * @param voterNames every voter, this node included; the first is the preferred leader
 * @param replicationExecutor a small pool for short tasks
 * @param blockingExecutor a pool for tasks that wait for the disk
 */
public record ReplicaContext(
    String nodeName,
    List<String> voterNames,
    ShardLog log,
    ShardChannel channel,
    ReplicaListener listener,
    Executor shardExecutor,
    Executor replicationExecutor,
    Executor blockingExecutor) {
  public int getShard() {
    return log.getShard();
  }

  /** Returns the voters other than this node. */
  public List<String> getPeerNames() {
    return voterNames.stream().filter(name -> !name.equals(nodeName)).toList();
  }
}
