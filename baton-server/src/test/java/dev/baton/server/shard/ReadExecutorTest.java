package dev.baton.server.shard;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
  private static final int MAX_READER_COUNT = 3;
  private static final int MAX_QUEUED_READ_COUNT = 4;

  private final ReadExecutor executor = new ReadExecutor(MAX_READER_COUNT, MAX_QUEUED_READ_COUNT);
  private final Semaphore startedReads = new Semaphore(0);
  private final CountDownLatch diskRecovery = new CountDownLatch(1);

  @AfterEach
  void closeExecutor() {
    diskRecovery.countDown();
    executor.close();
  }

  @Test
  void runsReadThatArrivesWhileReaderExits() throws InterruptedException {
    for (int round = 0; round < 300; round++) {
      int readCount = 1 + round % 3;
      for (int index = 0; index < readCount; index++) {
        executor.execute(startedReads::release);
      }

      assertThat(startedReads.tryAcquire(readCount, 30, SECONDS)).isTrue();
    }
  }

  @Test
  void continuesAfterFailedRead() throws InterruptedException {
    executor.execute(
        () -> {
          throw new IllegalStateException("Injected failure");
        });
    executor.execute(startedReads::release);

    assertThat(startedReads.tryAcquire(30, SECONDS)).isTrue();
  }

  @Test
  void startsAllReadersBehindBlockedReadsAndThenBoundsQueue() throws InterruptedException {
    submitBlockingReads(MAX_READER_COUNT);
    await()
        .until(
            () -> {
              executor.startReaderIfNeeded();
              return startedReads.tryAcquire(MAX_READER_COUNT);
            });
    submitBlockingReads(MAX_QUEUED_READ_COUNT);

    assertThatThrownBy(() -> submitBlockingReads(1)).isInstanceOf(RejectedExecutionException.class);
    diskRecovery.countDown();
    assertThat(startedReads.tryAcquire(MAX_QUEUED_READ_COUNT, 30, SECONDS)).isTrue();
  }

  private void submitBlockingReads(int readCount) {
    for (int index = 0; index < readCount; index++) {
      executor.execute(
          () -> {
            startedReads.release();
            awaitUninterruptibly(diskRecovery);
          });
    }
  }
}
