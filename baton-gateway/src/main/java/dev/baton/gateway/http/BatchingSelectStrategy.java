package dev.baton.gateway.http;

import dev.baton.core.port.BatchInterval;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.port.TickPhase;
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
 * Lets an event loop start at most one iteration in each {@link BatchInterval}. A busy loop starts
 * them at {@link TickPhase#SOCKETS}.
 */
public final class BatchingSelectStrategy implements SelectStrategy {
  private static final Duration DEFAULT_MIN_INTERVAL = Duration.ofMillis(1);

  private final BatchInterval interval;
  private final MonotonicClock clock;
  private final LongConsumer parker;

  private long iterationStartNanos;
  private boolean mayHaveBlocked = true;

  BatchingSelectStrategy(Duration minInterval, MonotonicClock clock, LongConsumer parker) {
    this.clock = clock;
    this.parker = parker;
    interval = new BatchInterval(minInterval);
    iterationStartNanos = clock.getNanos() - interval.getNanos();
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
      interval.recordPass(elapsedNanos);
    }
    long intervalNanos =
        interval.isAtMaximum()
            ? TickPhase.SOCKETS.getDelayNanos(iterationStartNanos)
            : interval.getNanos();
    parker.accept(Math.max(0, intervalNanos - elapsedNanos));
    iterationStartNanos = clock.getNanos();
    // hasTasks predates the pause. If a task has arrived since, epoll's SELECT polls no socket, so
    // a task in every interval would stop all I/O. See journal/epoll-stall.md.
    int readyCount = selectNow.get();
    mayHaveBlocked = readyCount == 0 && !hasTasks;
    return mayHaveBlocked ? SELECT : readyCount;
  }
}
