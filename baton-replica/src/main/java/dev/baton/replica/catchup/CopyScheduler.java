package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * Orders one server's copies of checkpoints, archives and histories, and limits them to the time
 * that its other work leaves. Methods are thread-safe. See journal/partial-archive.md.
 */
public final class CopyScheduler {
  /** Few at a time, because the log retains every entry since the start of the oldest download. */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  /**
   * Enough to overlap the round trips. Each leaves compactions behind that a busy server cannot
   * postpone.
   */
  private static final int MAX_ARCHIVE_COUNT = 3;

  /** A server that supplies a returning one already carries that server's load. */
  private static final int PROCESSORS_PER_THREAD = 8;

  /** Under permanent load, the checkpoints of the peak's live tasks still take only minutes. */
  private static final double MIN_SHARE = 0.125;

  private static final double SHARE_DECREASE_FACTOR = 0.7;
  private static final double SHARE_INCREASE_FACTOR = 1.05;

  /** Longer work has waited for a stalled disk, and must not stop all copies afterward. */
  private static final int MAX_COUNTED_MICROS = 250_000;

  /** Another copy waits for at most one such part of a compaction. */
  private static final int COMPACTION_PART_MICROS = 10_000;

  private static final double MICROS_PER_SECOND = 1e6;

  /** Ends a download or an upload. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final int threadCount;
  private final Semaphore downloadPermits = new Semaphore(MAX_DOWNLOAD_COUNT, /* fair= */ true);
  private final Semaphore uploadPermits;
  private final Semaphore archivePermits = new Semaphore(MAX_ARCHIVE_COUNT, /* fair= */ true);
  private final AtomicInteger pendingCheckpointCount = new AtomicInteger();
  private final AtomicInteger pendingArchiveCount = new AtomicInteger();
  private final Map<String, CopyWindow> windowsByPeer = new ConcurrentHashMap<>();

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
    setShare(share * factor);
  }

  /**
   * Leaves the CPU to a takeover, which needs it before a measurement can show that. The rate
   * recovers within about 10 s.
   */
  public synchronized void reduceRateToMinimum() {
    setShare(MIN_SHARE);
  }

  private void setShare(double newShare) {
    share = Math.clamp(newShare, MIN_SHARE, 1);
    workLimiter.setRate(share * threadCount * MICROS_PER_SECOND);
  }

  /** Returns the number of threads that copies may keep busy now. */
  double getWorkLimit() {
    return workLimiter.getRate() / MICROS_PER_SECOND;
  }

  /** Blocks until the download of a checkpoint may start. Its import is not paced. */
  Permit startCheckpoint(CatchUpClient client) {
    return startCopy(client, downloadPermits, pendingCheckpointCount, () -> {});
  }

  /** Blocks until the copy of an archive may start, and runs {@code idleTask} meanwhile. */
  Permit startArchive(CatchUpClient client, Runnable idleTask) {
    return startCopy(client, archivePermits, pendingArchiveCount, idleTask);
  }

  private static Permit startCopy(
      CatchUpClient client, Semaphore permits, AtomicInteger pendingCount, Runnable idleTask) {
    pendingCount.incrementAndGet();
    try {
      client.acquirePermit(permits, idleTask);
    } catch (RuntimeException e) {
      pendingCount.decrementAndGet();
      throw e;
    }
    return () -> {
      permits.release();
      pendingCount.decrementAndGet();
    };
  }

  /** Blocks until no shard waits for its checkpoint, without which it runs no tasks. */
  void awaitCheckpoints(CatchUpClient client) {
    while (pendingCheckpointCount.get() > 0) {
      client.delayPoll();
    }
  }

  /**
   * Blocks until no shard waits for its archive, without which it depends on its peers, and runs
   * {@code idleTask} meanwhile.
   */
  void awaitArchives(CatchUpClient client, Runnable idleTask) {
    while (pendingArchiveCount.get() > 0) {
      client.delayPoll();
      idleTask.run();
    }
  }

  CopyWindow getWindow(String peerName) {
    return windowsByPeer.computeIfAbsent(peerName, _ -> new CopyWindow(Ticker.systemTicker()));
  }

  /** Calls {@code sender} with the size of the next part of an archive, or of histories. */
  <R extends Message> CompletableFuture<R> requestBatch(
      String peerName, IntFunction<CompletableFuture<R>> sender) {
    return getWindow(peerName)
        .sendRequest(/* pipelineDepth= */ 1, CatchUpClient.MAX_BATCH_BYTES, sender);
  }

  /** Counts the time of compactions that an import has caused, and blocks like its other work. */
  void countCompactions(CatchUpClient client, Duration duration) {
    for (long micros = NANOSECONDS.toMicros(duration.toNanos());
        micros > 0;
        micros -= COMPACTION_PART_MICROS) {
      client.checkOpen();
      workLimiter.acquire(Math.clamp(micros, 1, COMPACTION_PART_MICROS));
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
