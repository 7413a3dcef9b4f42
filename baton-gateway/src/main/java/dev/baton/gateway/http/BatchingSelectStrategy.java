package dev.baton.gateway.http;

import dev.baton.core.port.MonotonicClock;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Lets an event loop start at most one iteration in each interval. Under load, the messages of an
 * interval then share one thread wake-up and one system call for each socket. The first message
 * after an idle period is not delayed.
 *
 * <p>The interval grows with the work of an iteration, up to twice its minimum. See
 * journal/network-cost.md.
 */
public final class BatchingSelectStrategy implements SelectStrategy {
  private static final Duration DEFAULT_MIN_INTERVAL = Duration.ofMillis(1);

  /** A loop that works for more than one part in this many of its time uses a longer interval. */
  private static final int INTERVAL_TO_WORK_RATIO = 10;

  private final long minIntervalNanos;
  private final MonotonicClock clock;
  private final LongConsumer parker;
  private long intervalNanos;
  private long iterationStartNanos;
  private boolean mayHaveBlocked = true;

  BatchingSelectStrategy(Duration minInterval, MonotonicClock clock, LongConsumer parker) {
    this.clock = clock;
    this.parker = parker;
    minIntervalNanos = minInterval.toNanos();
    intervalNanos = minIntervalNanos;
    iterationStartNanos = clock.getNanos() - intervalNanos;
  }

  public static IoHandlerFactory createIoHandlerFactory() {
    return createIoHandlerFactory(DEFAULT_MIN_INTERVAL);
  }

  /** Uses epoll if its native library can be loaded, and otherwise NIO. */
  public static IoHandlerFactory createIoHandlerFactory(Duration minInterval) {
    SelectStrategyFactory strategies =
        () -> new BatchingSelectStrategy(minInterval, System::nanoTime, LockSupport::parkNanos);
    return Epoll.isAvailable()
        ? EpollIoHandler.newFactory(/* maxEvents= */ 0, strategies)
        : NioIoHandler.newFactory(SelectorProvider.provider(), strategies);
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long elapsedNanos = clock.getNanos() - iterationStartNanos;
    if (!mayHaveBlocked) {
      intervalNanos =
          Math.clamp(elapsedNanos * INTERVAL_TO_WORK_RATIO, minIntervalNanos, 2 * minIntervalNanos);
    }
    parker.accept(Math.max(0, intervalNanos - elapsedNanos));
    iterationStartNanos = clock.getNanos();
    // hasTasks predates the pause. If a task has arrived since, epoll's SELECT polls no socket, so
    // a task in every interval would stop all I/O. See journal/epoll-stall.md.
    int readyCount = selectNow.get();
    mayHaveBlocked = readyCount == 0 && !hasTasks;
    return mayHaveBlocked ? SELECT : readyCount;
  }
}
