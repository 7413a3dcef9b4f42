package dev.baton.server.membership;

import dev.baton.journal.Replica;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ReplicaMove;
import dev.baton.protocol.ShardAssignment;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the moves of the shards that this server leads.
 *
 * <p>Invariant: only a shard's leader ends a move, and it acts only on a membership that it read
 * within its term. A move that one leader has ended is therefore never started by a later one.
 */
public final class MoveExecutor {
  private static final Logger logger = LoggerFactory.getLogger(MoveExecutor.class);

  private final String nodeName;
  private final LocalMembership local;
  private final MembershipClient client;
  private final LocalShards shards;

  public MoveExecutor(
      String nodeName, LocalMembership local, MembershipClient client, LocalShards shards) {
    this.nodeName = nodeName;
    this.local = local;
    this.client = client;
    this.shards = shards;
  }

  /** Blocks. */
  public void tick() {
    for (int shard : local.getPlacement().listMovingShards()) {
      ShardHost host = shards.findHost(shard);
      if (host != null) {
        long term = host.getLeaderTerm();
        if (term != 0 && RetriedSteps.awaitSuccess(client.readPlacement())) {
          advanceMove(host, term, local.getPlacement());
        }
      }
    }
  }

  private void advanceMove(ShardHost host, long term, Placement placement) {
    int shard = host.getIndex();
    ShardAssignment assignment = placement.membership().getShards(shard);
    if (!assignment.hasMove()) {
      return;
    }
    ReplicaMove move = assignment.getMove();
    Replica replica = host.getReplica();
    if (!placement.isActive(move.getTargetName())
        && !replica.getVoterNames().contains(move.getTargetName())) {
      // Confirms that no later leader, which could have started the move, exists yet.
      if (RetriedSteps.awaitSuccess(replica.awaitReadIndex()) && host.getLeaderTerm() == term) {
        finishMove(placement, shard, false);
      }
    } else if (move.getSourceName().equals(nodeName)) {
      placement.listLeaderCandidates(shard).stream()
          .filter(replica::isFollowerCurrent)
          .findFirst()
          .ifPresent(host::startHandover);
    } else if (RetriedSteps.awaitSuccess(host.replaceVoter(term, move))) {
      finishMove(placement, shard, true);
    }
  }

  /**
   * Saves nothing if the membership has changed since {@code placement}, on which the outcome
   * rests.
   */
  private void finishMove(Placement placement, int shard, boolean isCommitted) {
    Membership expected = placement.membership();
    var update =
        client.compareAndSet(expected, MovePlanner.finishMove(expected, shard, isCommitted));
    if (RetriedSteps.awaitSuccess(update) && update.join().isPresent()) {
      ReplicaMove move = expected.getShards(shard).getMove();
      logger.info(
          "{} the move of shard={} from node={} to node={}",
          isCommitted ? "Completed" : "Cancelled",
          shard,
          move.getSourceName(),
          move.getTargetName());
    }
  }
}
