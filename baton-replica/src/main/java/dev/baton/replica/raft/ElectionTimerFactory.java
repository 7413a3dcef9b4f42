package dev.baton.replica.raft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * The library's process-wide timer extension point. It replaces the election timer, the vote timer
 * and the scheduler.
 */
@SPI(priority = 10)
public final class ElectionTimerFactory extends DefaultRaftTimerFactory {
  static final ScopedValue<Timer> STARTING_NODE_ELECTION_TIMER = ScopedValue.newInstance();
  static final ScopedValue<Timer> STARTING_NODE_VOTE_TIMER = ScopedValue.newInstance();
  private static final Scheduler SCHEDULER = new AlignedScheduler();

  @Override
  public Scheduler getRaftScheduler(boolean shared, int threadCount, String name) {
    return SCHEDULER;
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return STARTING_NODE_ELECTION_TIMER.get();
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return STARTING_NODE_VOTE_TIMER.get();
  }
}
