package dev.baton.replica.raft;

import com.google.common.base.Stopwatch;
import dev.baton.raft.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator why a replica does not join, and when it has caught up. Confined to the Raft
 * thread.
 */
final class CatchUpReporter {
  private static final Logger logger = LoggerFactory.getLogger(CatchUpReporter.class);
  private static final long WARNING_INTERVAL_MILLIS = 30_000;

  private final ReplicaContext context;
  private final Stopwatch sinceBacklog = Stopwatch.createUnstarted();
  private long nextWarningMillis = RaftLoop.getNowMillis() + WARNING_INTERVAL_MILLIS;
  private boolean isLossReported;
  private boolean isRefusalReported;

  CatchUpReporter(ReplicaContext context) {
    this.context = context;
  }

  void reportBacklog(boolean hasBacklog) {
    if (hasBacklog && !sinceBacklog.isRunning()) {
      sinceBacklog.start();
    } else if (!hasBacklog && sinceBacklog.isRunning()) {
      logger.info(
          "shard={} has applied its backlog in {}", context.getShard(), sinceBacklog.toString());
      sinceBacklog.reset();
    }
  }

  void reportRefusal(boolean isRefusing) {
    if (isRefusing && !isRefusalReported) {
      logger.warn(
          "shard={} refuses entries while the other replicas commit them, because its unapplied log exceeds the limit",
          context.getShard());
    }
    isRefusalReported = isRefusing;
  }

  void reportStatus(ReplicaStatus status) {
    if (!status.conflictingNames().isEmpty()) {
      if (RaftLoop.getNowMillis() >= nextWarningMillis) {
        nextWarningMillis = RaftLoop.getNowMillis() + WARNING_INTERVAL_MILLIS;
        logger.warn(
            "shard={} and its replicas on nodes={} have committed different entries, so one side holds writes that were given up. If no majority of the voters agrees, restart each server whose disk was put back with an empty data directory.",
            context.getShard(),
            status.conflictingNames());
      }
    } else if (status.isAwaitingLossAcceptance()) {
      if (!isLossReported) {
        logger.error(
            "shard={} waits for an operator, because a majority of its replicas have lost their logs or parts of them, and acknowledged writes may be lost. Put a current disk back, or run `baton cluster accept-data-loss`.",
            context.getShard());
      }
      isLossReported = true;
    } else if (!status.hasJoined() && RaftLoop.getNowMillis() >= nextWarningMillis) {
      nextWarningMillis = RaftLoop.getNowMillis() + WARNING_INTERVAL_MILLIS;
      logger.warn(
          "shard={} waits for its peers, because no marker shows that the local disk is current. Unreachable nodes: {}",
          context.getShard(),
          context.getPeerNames().stream()
              .filter(name -> !context.loop().isServerAlive(name))
              .toList());
    }
  }
}
