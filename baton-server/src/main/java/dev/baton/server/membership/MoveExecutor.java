package dev.baton.server.membership;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ReplicaMove;
import dev.baton.protocol.ShardAssignment;
import dev.baton.replica.Replica;
import dev.baton.replica.raft.IncompleteTargetException;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Carries out the moves of the shards that this server leads, and repeats those that a shard has
 * lost.
 *
 * <p>Invariant: only a shard's leader ends a move, and it acts only on a membership that it read
 * within its term. A move that one leader has ended is therefore never started by a later one.
 */
public final class MoveExecutor {
  private static final Logger logger = LoggerFactory.getLogger(MoveExecutor.class);

  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final String nodeName;
  private final LocalMembership local;
  private final MembershipClient client;
  private final LocalShards shards;
  private final Map<Integer, CompletableFuture<?>> runningSteps = new HashMap<>();
  private final Map<Integer, Long> nextWarningNanosByShard = new ConcurrentHashMap<>();

  public MoveExecutor(
      String nodeName, LocalMembership local, MembershipClient client, LocalShards shards) {
    this.nodeName = nodeName;
    this.local = local;
    this.client = client;
    this.shards = shards;
  }

  /** Starts the next step of each move whose previous step has ended. Does not block. */
  public void tick() {
    runningSteps.values().removeIf(CompletableFuture::isDone);
    Placement known = local.getPlacement();
    List<Integer> movingShards =
        known.filterShards(
            shard -> known.membership().getShards(shard).hasMove() || hasLostMove(known, shard));
    nextWarningNanosByShard.keySet().retainAll(movingShards);
    for (int shard : movingShards) {
      ShardHost host = shards.findHost(shard);
      if (host != null && host.isActiveLeader() && !runningSteps.containsKey(shard)) {
        long term = host.getLeaderTerm();
        var step =
            client.readPlacement().thenCompose(placement -> advanceMove(host, term, placement));
        runningSteps.put(
            shard,
            step.exceptionally(
                failure -> {
                  logFailure(shard, failure);
                  return null;
                }));
      }
    }
  }

  private boolean hasLostMove(Placement placement, int shard) {
    ShardHost host = shards.findHost(shard);
    return host != null
        && host.isActiveLeader()
        && host.getReplica().differsFromAssignment(placement.getAssignment(shard));
  }

  /** Steps fail routinely while the target copies the shard, so only a long wait is a warning. */
  private void logFailure(int shard, Throwable failure) {
    long nowNanos = System.nanoTime();
    boolean isWarningDue =
        nowNanos
                - nextWarningNanosByShard.computeIfAbsent(
                    shard, _ -> nowNanos + WARNING_INTERVAL_NANOS)
            >= 0;
    if (isWarningDue) {
      nextWarningNanosByShard.remove(shard);
    }
    logger
        .atLevel(isWarningDue ? Level.WARN : Level.DEBUG)
        .log("The move of shard={} waits: {}", shard, Throwables.getRootCause(failure).toString());
  }

  private CompletableFuture<Void> advanceMove(ShardHost host, long term, Placement placement) {
    int shard = host.getIndex();
    ShardAssignment assignment = placement.membership().getShards(shard);
    if (term == 0 || (!assignment.hasMove() && !hasLostMove(placement, shard))) {
      return CompletableFuture.completedFuture(null);
    }
    if (!assignment.hasMove()) {
      return restoreVoters(host, term, assignment);
    }
    ReplicaMove move = assignment.getMove();
    Replica replica = host.getReplica();
    if (!placement.isActive(move.getTargetName())
        && !replica.getVoterNames().contains(move.getTargetName())) {
      return cancelMove(host, term, placement.membership());
    }
    if (move.getSourceName().equals(nodeName)) {
      placement.listLeaderCandidates(shard).stream()
          .filter(replica::isFollowerCurrent)
          // A successor that is leaving too would have to hand over again.
          .min(Comparator.comparing(name -> !placement.isActive(name)))
          .ifPresent(host::startHandover);
      return CompletableFuture.completedFuture(null);
    }
    return host.changeVoters(
            term, leader -> leader.replaceVoter(move.getSourceName(), move.getTargetName()))
        // A target that is leaving may never finish its copy. The next move replaces it.
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof IncompleteTargetException incomplete
                        && !placement.isActive(move.getTargetName())
                    ? CompletableFuture.completedFuture(incomplete.getPosition())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            position ->
                client.updateMembership(
                    current ->
                        current.getShards(shard).equals(assignment)
                            ? MovePlanner.completeMove(current, shard, position)
                            : current))
        .thenRun(
            () ->
                logger.info(
                    "Completed the move of shard={} from node={} to node={}",
                    shard,
                    move.getSourceName(),
                    move.getTargetName()));
  }

  /** The membership outlasts a data loss, so a shard whose log disagrees with it adapts. */
  private CompletableFuture<Void> restoreVoters(
      ShardHost host, long term, ShardAssignment assignment) {
    int shard = host.getIndex();
    List<String> voterNames = assignment.getReplicaNamesList();
    return host.changeVoters(term, leader -> leader.restoreVoters(voterNames))
        .thenCompose(
            position ->
                client.updateMembership(
                    current ->
                        current.getShards(shard).equals(assignment)
                            ? MovePlanner.recordMovePosition(current, shard, position)
                            : current))
        .thenRun(
            () ->
                logger.warn("Restored voters={} of shard={} after a data loss", voterNames, shard));
  }

  /** Saves nothing after any change of {@code expected}, which may have reactivated the target. */
  private CompletableFuture<Void> cancelMove(ShardHost host, long term, Membership expected) {
    int shard = host.getIndex();
    // The read confirms that no later leader, which could have started the move, exists yet.
    return host.getReplica()
        .awaitReadIndex()
        .thenCompose(
            _ -> {
              checkState(
                  host.getLeaderTerm() == term, "term=%s of shard=%s has ended", term, shard);
              return client.compareAndSet(expected, MovePlanner.cancelMove(expected, shard));
            })
        .thenAccept(
            saved -> saved.ifPresent(_ -> logger.info("Cancelled the move of shard={}", shard)));
  }
}
