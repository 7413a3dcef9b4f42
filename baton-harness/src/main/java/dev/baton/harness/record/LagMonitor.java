package dev.baton.harness.record;

import dev.baton.harness.record.Event.HarnessLagged;
import java.time.Duration;
import java.util.function.Consumer;

/** Records when a harness thread, which must run this every {@link #INTERVAL}, was late. */
public final class LagMonitor implements Runnable {
  /** A shorter lag is not recorded, so a timestamp can be twice this late without an event. */
  public static final Duration INTERVAL = Duration.ofMillis(10);

  private final Component component;
  private final Consumer<Event> recorder;
  private long previousRunNanos = System.nanoTime();

  public LagMonitor(Component component, Consumer<Event> recorder) {
    this.component = component;
    this.recorder = recorder;
  }

  @Override
  public void run() {
    long nowNanos = System.nanoTime();
    long lagNanos = nowNanos - previousRunNanos - INTERVAL.toNanos();
    if (lagNanos > INTERVAL.toNanos()) {
      recorder.accept(new HarnessLagged(nowNanos, component, lagNanos));
    }
    previousRunNanos = nowNanos;
  }
}
