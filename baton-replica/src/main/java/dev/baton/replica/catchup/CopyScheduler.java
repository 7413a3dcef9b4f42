package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.RateLimiter;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Orders one server's copies of checkpoints, archives and histories, and limits them to the time
 * that its other work leaves. Methods are thread-safe. See journal/partial-archive.md.
 */
public final class CopyScheduler {
  /** Few at a time, because the log retains every entry since the start of the oldest download. */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  /** A server that supplies a returning one already carries that server's load. */
  private static final int PROCESSORS_PER_THREAD = 8;

  /** Under permanent load, the checkpoints of the peak's live tasks still take only minutes. */
  private static final double MIN_SHARE = 0.125;

  private static final double SHARE_DECREASE_FACTOR = 0.7;
  private static final double SHARE_INCREASE_FACTOR = 1.05;

  /** Longer work has waited for a stalled disk, and must not stop all copies afterward. */
  private static final int MAX_COUNTED_MICROS = 250_000;

  private static final double MICROS_PER_SECOND = 1e6;

  /** Ends a download or an upload. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final int threadCount;
  private final Semaphore downloadPermits = new Semaphore(MAX_DOWNLOAD_COUNT, /* fair= */ true);
  private final Semaphore uploadPermits;
  private final AtomicInteger pendingCheckpointCount = new AtomicInteger();

  /** One permit is a microsecond of a thread's work. */
  private final RateLimiter workLimiter;

  private volatile BooleanSupplier isServerBusy = () -> false;
  private double share = 1;

  public CopyScheduler(int processorCount) {
    threadCount = Math.ceilDiv(processorCount, PROCESSORS_PER_THREAD);
    uploadPermits = new Semaphore(threadCount, /* fair= */ true);
    workLimiter = RateLimiter.create(threadCount * MICROS_PER_SECOND);
  }

  public void setBusyCondition(BooleanSupplier condition) {
    isServerBusy = condition;
  }

  /** Must be called about four times a second. */
  public synchronized void adjustRate() {
    double factor = isServerBusy.getAsBoolean() ? SHARE_DECREASE_FACTOR : SHARE_INCREASE_FACTOR;
    share = Math.clamp(share * factor, MIN_SHARE, 1);
    workLimiter.setRate(share * threadCount * MICROS_PER_SECOND);
  }

  /** Returns the number of threads that copies may keep busy now. */
  double getWorkLimit() {
    return workLimiter.getRate() / MICROS_PER_SECOND;
  }

  /** Blocks until the download of a checkpoint may start. Its import is not paced. */
  Permit startCheckpoint(CatchUpClient client) {
    pendingCheckpointCount.incrementAndGet();
    try {
      client.acquirePermit(downloadPermits);
    } catch (RuntimeException e) {
      pendingCheckpointCount.decrementAndGet();
      throw e;
    }
    return () -> {
      downloadPermits.release();
      pendingCheckpointCount.decrementAndGet();
    };
  }

  /** Blocks until no shard waits for its checkpoint, without which it runs no tasks. */
  void awaitCheckpoints(CatchUpClient client) {
    while (pendingCheckpointCount.get() > 0) {
      client.delayPoll();
    }
  }

  /** Blocks until a request for a part of an archive or for histories may start. */
  Permit startDownload(CatchUpClient client) {
    client.acquirePermit(downloadPermits);
    return downloadPermits::release;
  }

  /** Blocks until a read for a peer may start. */
  Permit startUpload() {
    uploadPermits.acquireUninterruptibly();
    Permit work = startWork();
    return () -> {
      work.close();
      uploadPermits.release();
    };
  }

  /**
   * The close counts the time since this call, and blocks until earlier work is within the limit.
   */
  Permit startWork() {
    long startNanos = System.nanoTime();
    return () -> {
      long elapsedMicros = NANOSECONDS.toMicros(System.nanoTime() - startNanos);
      workLimiter.acquire(Math.clamp(elapsedMicros, 1, MAX_COUNTED_MICROS));
    };
  }
}
