package dev.baton.server.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the shards' store reads on as few threads as keep up. A wake-up costs more than a read from
 * the page cache, so a further thread starts only when the oldest read is overdue.
 */
final class ReadExecutor implements Executor, AutoCloseable {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_QUEUE_DELAY_NANOS = 2 * POLL_INTERVAL_NANOS;
  private static final Logger logger = LoggerFactory.getLogger(ReadExecutor.class);

  private record QueuedRead(Runnable read, long queuedAtNanos) {}

  private final int maxReaderCount;
  private final BlockingQueue<QueuedRead> queue;
  private final AtomicInteger readerCount = new AtomicInteger();

  /** Its queue holds at most {@code maxReaderCount} readers. */
  private final ExecutorService threads;

  ReadExecutor(int maxReaderCount, int maxQueuedReadCount) {
    this.maxReaderCount = maxReaderCount;
    queue = new ArrayBlockingQueue<>(maxQueuedReadCount);
    threads =
        new ThreadPoolExecutor(
            maxReaderCount,
            maxReaderCount,
            0,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("shard-read", true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable read) {
    if (!queue.offer(new QueuedRead(read, System.nanoTime()))) {
      throw new RejectedExecutionException("The read queue is full");
    }
    startReaderIfNeeded();
  }

  /** Must also be called periodically, because all running readers may be blocked on the disk. */
  void startReaderIfNeeded() {
    int count = readerCount.get();
    QueuedRead oldest = count < maxReaderCount ? queue.peek() : null;
    if (oldest != null
        && (count == 0 || System.nanoTime() - oldest.queuedAtNanos() > MAX_QUEUE_DELAY_NANOS)
        && readerCount.compareAndSet(count, count + 1)) {
      threads.execute(this::runReader);
    }
  }

  /** Waits for the running readers. Nothing may be submitted any more. */
  @Override
  public void close() {
    threads.close();
  }

  private void runReader() {
    // A single read is no sign of load. A poll that finds one has replaced a wake-up.
    boolean isBusy = runQueuedReads() > 1;
    while (isBusy && readerCount.get() == 1) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      isBusy = runQueuedReads() > 0;
    }
    readerCount.decrementAndGet();
    startReaderIfNeeded();
  }

  private int runQueuedReads() {
    int readCount = 0;
    for (QueuedRead next = queue.poll(); next != null; next = queue.poll()) {
      startReaderIfNeeded();
      readCount++;
      try {
        next.read().run();
      } catch (RuntimeException | Error e) {
        logger.error("A read failed", e);
      }
    }
    return readCount;
  }
}
