package dev.baton.replica.raft;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A library timer with at most one task, which expires on request and not after its delay. */
final class ManualTimer implements Timer {
  private final AtomicReference<@Nullable ManualTimeout> pendingTimeout = new AtomicReference<>();

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    var timeout = new ManualTimeout(task);
    pendingTimeout.set(timeout);
    return timeout;
  }

  @Override
  public Set<Timeout> stop() {
    pendingTimeout.set(null);
    return Set.of();
  }

  /** Runs the pending task, if there is one, on the calling thread. */
  void expireTimeout() {
    ManualTimeout timeout = pendingTimeout.getAndSet(null);
    if (timeout != null) {
      timeout.expired = true;
      try {
        timeout.task.run(timeout);
      } catch (Exception e) {
        throw new IllegalStateException("The timer task failed", e);
      }
    }
  }

  private final class ManualTimeout implements Timeout {
    private final TimerTask task;
    private volatile boolean expired;

    ManualTimeout(TimerTask task) {
      this.task = task;
    }

    @Override
    public Timer timer() {
      return ManualTimer.this;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return expired;
    }

    @Override
    public boolean isCancelled() {
      return !expired && !equals(pendingTimeout.get());
    }

    @Override
    public boolean cancel() {
      return pendingTimeout.compareAndSet(this, null);
    }
  }
}
