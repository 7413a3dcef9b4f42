package dev.baton.journal.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timer;

/** The library's process-wide timer extension point. It replaces only the election timer. */
@SPI(priority = 10)
public final class ElectionTimerFactory extends DefaultRaftTimerFactory {
  static final ScopedValue<Timer> STARTING_NODE_TIMER = ScopedValue.newInstance();

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return STARTING_NODE_TIMER.get();
  }
}
