package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class AlignedSchedulerTest {
  private static final int SHARD_COUNT = 8;

  @Test
  void runsHeartbeatWhileTransferTimeoutsBlock() {
    var scheduler = new AlignedScheduler();
    var nodeLocks = new Semaphore(0);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      var _ = scheduler.schedule(nodeLocks::acquireUninterruptibly, 800, MILLISECONDS);
    }
    await().until(nodeLocks::hasQueuedThreads);

    Future<?> heartbeat =
        scheduler.schedule(() -> {}, LibraryOptions.HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);

    assertThat(heartbeat).succeedsWithin(Duration.ofSeconds(10));
    nodeLocks.release(SHARD_COUNT);
  }
}
