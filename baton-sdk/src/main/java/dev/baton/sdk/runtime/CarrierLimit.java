package dev.baton.sdk.runtime;

import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Withholds the carrier threads that a busy worker does not need. Every frame would otherwise wake
 * all of them, each to run a few tasks with cold caches. See journal/worker-runtime.md.
 *
 * <p>The limit applies to all virtual threads of the JVM, so only a dedicated JVM has it.
 */
final class CarrierLimit {
  /** With fewer messages in a tick, wake-ups cost little and frames are too rare to probe. */
  static final int BUSY_MESSAGE_COUNT = 200;

  /** A longer delay restores all carriers at once, as in a takeover. */
  static final Duration MAX_DELAY = Duration.ofMillis(10);

  private static final String PARALLELISM_PROPERTY = "jdk.virtualThreadScheduler.parallelism";

  private final int fullCount;
  private final LongSupplier delayProbe;
  private final IntConsumer withheldCountListener;
  private int carrierCount;
  private int messageCount;
  private boolean wasDelayed;

  CarrierLimit(int fullCount, LongSupplier delayProbe, IntConsumer withheldCountListener) {
    this.fullCount = fullCount;
    this.delayProbe = delayProbe;
    this.withheldCountListener = withheldCountListener;
    carrierCount = fullCount;
  }

  /** Leaves a parallelism alone that the application has configured. */
  static CarrierLimit createForScheduler(boolean isJvmDedicated) {
    return new CarrierLimit(
        isJvmDedicated && System.getProperty(PARALLELISM_PROPERTY) == null
            ? Runtime.getRuntime().availableProcessors()
            : 1,
        new RunQueueProbe(Thread::startVirtualThread, System::nanoTime)::measureDelayNanos,
        new CarrierPool()::withholdCarriers);
  }

  synchronized void recordFrame(int frameMessageCount) {
    messageCount += frameMessageCount;
    if (fullCount > 1 && delayProbe.getAsLong() > MAX_DELAY.toNanos()) {
      wasDelayed = true;
      restoreCarriers();
    }
  }

  /** Called every {@link CodeWatchdog#TICK_INTERVAL}. */
  synchronized void tick() {
    if (messageCount < BUSY_MESSAGE_COUNT) {
      restoreCarriers();
    } else if (!wasDelayed) {
      setCarrierCount(1);
    }
    messageCount = 0;
    wasDelayed = false;
  }

  synchronized void restoreCarriers() {
    setCarrierCount(fullCount);
  }

  private void setCarrierCount(int count) {
    if (count != carrierCount) {
      carrierCount = count;
      withheldCountListener.accept(fullCount - count);
    }
  }
}
