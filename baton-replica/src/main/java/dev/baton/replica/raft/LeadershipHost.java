package dev.baton.replica.raft;

import dev.baton.core.port.Election;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Leadership} to the server's Raft thread and to the shard's listener. */
record LeadershipHost(ReplicaContext context, EntryApplier applier) implements Leadership.Host {
  private static final Logger logger = LoggerFactory.getLogger(Leadership.class);

  @Override
  public String getNodeName() {
    return context.nodeName();
  }

  @Override
  public long getNowMillis() {
    return RaftLoop.getNowMillis();
  }

  @Override
  public void advanceTime() {
    context.loop().advanceTime();
  }

  @Override
  public boolean areAllVotersAlive() {
    return context.getPeerNames().stream().allMatch(context.loop()::isServerAlive);
  }

  @Override
  public boolean isDiskSlow() {
    return context.loop().isDiskSlow();
  }

  @Override
  public long getDeliveredIndex() {
    return applier.hasState() ? applier.getDeliveredIndex() : 0;
  }

  @Override
  public void startListener(Election election) {
    applier.startLeadership(election);
  }

  @Override
  public void stopListener() {
    applier.stopLeadership();
  }

  @Override
  public void reportStepDown(long term, String cause) {
    logger.warn("Ending term={} of shard={}, because {}", term, context.getShard(), cause);
  }
}
