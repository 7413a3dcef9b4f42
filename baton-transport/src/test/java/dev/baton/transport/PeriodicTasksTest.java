package dev.baton.transport;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
  @Test
  void runsTaskAgainAfterError() {
    var runCount = new AtomicInteger();
    try (var tasks = new PeriodicTasks("test")) {
      tasks.scheduleTask(
          Duration.ofMillis(1),
          () -> {
            if (runCount.incrementAndGet() == 1) {
              throw new OutOfMemoryError("unable to create native thread");
            }
          });

      await().atMost(Duration.ofSeconds(60)).until(() -> runCount.get() > 1);
    }
  }
}
