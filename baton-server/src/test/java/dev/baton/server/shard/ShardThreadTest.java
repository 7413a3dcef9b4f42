package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ShardThreadTest {
  @Test
  void weightsLagByItsDuration() throws InterruptedException {
    Duration period = Duration.ofSeconds(1);
    var unblockPermits = new Semaphore(0);
    var tickLatch = new CountDownLatch(2);
    try (var thread = new ShardThread(Thread.ofPlatform().daemon().factory())) {
      thread.execute(unblockPermits::acquireUninterruptibly);
      await().atMost(Duration.ofSeconds(30)).until(() -> thread.getLag().toMillis() >= 500);
      thread.addTickListener(tickLatch::countDown);
      unblockPermits.release();
      tickLatch.await();

      assertThat(thread.takeMeanLagMillis(period)).isGreaterThanOrEqualTo(250);
    }
  }
}
