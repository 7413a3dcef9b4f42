package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplayWarmUpTest extends RuntimeFixture {
  private int taskCount;

  @Test
  void replaysOneSampleWhenTheCacheFirstBecomesLarge() {
    openSession(RuntimeFixture::sleepTwice, /* cacheLimitBytes= */ Long.MAX_VALUE);

    startIdleTasks(ExecutionCache.LARGE_CACHE_SIZE);
    startIdleTasks(ExecutionCache.WARM_UP_REPLAY_COUNT);

    assertThat(resumeTasksAndCountLoads()).isEqualTo(ExecutionCache.WARM_UP_REPLAY_COUNT);
  }

  @Test
  void keepsEveryTaskOfASmallCache() {
    openSession(RuntimeFixture::sleepTwice, /* cacheLimitBytes= */ Long.MAX_VALUE);

    startIdleTasks(100);

    assertThat(resumeTasksAndCountLoads()).isZero();
  }

  private void startIdleTasks(int count) {
    IntStream.range(0, count).forEach(index -> startTask(createId("task-" + taskCount++)));
    takeMessages();
    runtime.runMaintenance(System.nanoTime() + Duration.ofMinutes(1).toNanos());
  }

  private int resumeTasksAndCountLoads() {
    IntStream.range(0, taskCount).forEach(index -> completeStep(createId("task-" + index), 0));
    int loadCount = 0;
    for (WorkerMessage message; (message = sentMessages.poll()) != null; ) {
      if (message.hasLoad()) {
        loadCount++;
        // A refusal frees the window for the next load.
        sendHistory(TaskHistory.newBuilder().setExecution(message.getLoad()));
      }
    }
    return loadCount;
  }
}
