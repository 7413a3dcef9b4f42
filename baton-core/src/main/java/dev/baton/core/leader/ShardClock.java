package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.LogEntry;

/**
 * The source of a shard's log time. It follows the time in applied entries on the monotonic clock,
 * so that a jump of a wall clock, or a change of leader to a server whose wall clock differs,
 * neither fires timers early nor delays them. The wall clock sets it only when this process has not
 * seen the log advance in real time; otherwise it is approached gradually.
 */
public final class ShardClock {
  private static final long MIN_OBSERVATION_MILLIS = 1_000;
  private static final long MAX_OFFSET_DIFFERENCE_MILLIS = 400;

  /** One millisecond of correction in each such interval is a rate of 500 parts per million. */
  private static final long SLEW_INTERVAL_MILLIS = 2_000;

  private final ShardEnvironment environment;

  /** Log time minus monotonic time. */
  private long offsetMillis;

  private boolean isSynchronized;
  private long candidateOffsetMillis;
  private long candidateObservedAtMillis;
  private long slewedAtMillis;

  public ShardClock(ShardEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Records another leader's entry. A replay of old entries does not synchronize the clock, because
   * their offsets do not stay the same over time.
   */
  public void observeEntry(LogEntry entry) {
    long entryTimeMillis = entry.getTimeMillis();
    long monotonicMillis = getMonotonicMillis();
    long entryOffsetMillis = entryTimeMillis - monotonicMillis;
    if (isSynchronized) {
      // An entry can only be late, so the highest offset of a term is the most accurate. A new
      // leader's clock is behind by such a delay, and its timers must not fire early here.
      long maxDecreaseMillis =
          entry.getSequence() == 1 ? MAX_OFFSET_DIFFERENCE_MILLIS : takeSlewMillis();
      offsetMillis = Math.max(offsetMillis - maxDecreaseMillis, entryOffsetMillis);
    } else if (Math.abs(entryOffsetMillis - candidateOffsetMillis) > MAX_OFFSET_DIFFERENCE_MILLIS) {
      candidateOffsetMillis = entryOffsetMillis;
      candidateObservedAtMillis = monotonicMillis;
    } else if (monotonicMillis - candidateObservedAtMillis >= MIN_OBSERVATION_MILLIS) {
      setTime(entryTimeMillis);
    }
  }

  /** Called by the leader when it starts, and then regularly. */
  void followWallClock(ShardState state) {
    long wallMillis = environment.wallClock().millis();
    if (!isSynchronized) {
      setTime(wallMillis);
    }
    long slewMillis = takeSlewMillis();
    offsetMillis += Math.clamp(wallMillis - getMillis(), -slewMillis, slewMillis);
    if (getMillis() < state.getTimeMillis()) {
      setTime(state.getTimeMillis());
    }
  }

  long getMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /** Returns the later of log time and wall time, for deadlines that must never be missed. */
  long getLatestMillis() {
    return Math.max(getMillis(), environment.wallClock().millis());
  }

  private void setTime(long timeMillis) {
    slewedAtMillis = getMonotonicMillis();
    offsetMillis = timeMillis - slewedAtMillis;
    isSynchronized = true;
  }

  private long takeSlewMillis() {
    long slewMillis = (getMonotonicMillis() - slewedAtMillis) / SLEW_INTERVAL_MILLIS;
    slewedAtMillis += slewMillis * SLEW_INTERVAL_MILLIS;
    return slewMillis;
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(environment.monotonicClock().getNanos());
  }
}
