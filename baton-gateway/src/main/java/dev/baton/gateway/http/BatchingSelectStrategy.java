package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets an event loop start at most one iteration in each interval. Under load, the messages of an
 * interval then share one thread wake-up and one system call for each socket. The first message
 * after an idle period is not delayed.
 */
public final class BatchingSelectStrategy implements SelectStrategy {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private long nextIterationNanos = System.nanoTime();

  private BatchingSelectStrategy() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return NioIoHandler.newFactory(SelectorProvider.provider(), BatchingSelectStrategy::new);
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    LockSupport.parkNanos(nextIterationNanos - System.nanoTime());
    nextIterationNanos = System.nanoTime() + INTERVAL_NANOS;
    return hasTasks ? selectNow.get() : SELECT;
  }
}
