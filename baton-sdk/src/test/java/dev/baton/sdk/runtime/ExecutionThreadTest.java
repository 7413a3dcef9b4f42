package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.TaskState;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExecutionThreadTest extends RuntimeFixture {
  private static final int STEP_COUNT = 5_000;

  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void openSleepingSession() {
    openSession(
        (context, input) -> {
          threads.add(Thread.currentThread());
          for (int index = 0; index < STEP_COUNT; index++) {
            context.sleep("sleep-" + index, Duration.ofMinutes(1));
          }
          return STEP_COUNT;
        });
  }

  @Test
  void resumesOnceForEachResultThatRacesWithItsPark() throws InterruptedException {
    startTask(ID);

    for (int index = 0; index < STEP_COUNT; index++) {
      assertThat(sentMessages.take().getUpdate().getFirstStepIndex()).isEqualTo(index);
      completeStep(ID, index);
      completeStep(ID, index);
    }

    assertThat(takeOnlyUpdate().getStateChange().getResult().toStringUtf8()).isEqualTo("5000");
  }

  @Test
  void endsAfterItsEviction() {
    startTask(ID);
    takeMessages(); // The task that blocks first is evicted, and their threads run in any order.
    startTask(createId("task-2"));
    takeMessages();

    runtime.runMaintenance(System.nanoTime() + Duration.ofHours(1).toNanos());
    completeStep(ID, 0);

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);
    await().until(() -> !threads.element().isAlive());
  }

  @Test
  void suspendsWhenItWaitsBeforeARecordedStep() {
    wakeTask(ID);
    takeMessages();

    sendHistory(createHistory(ID, "sleep-0", "sleep-1"));

    assertThat(takeOnlyUpdate().getStateChange().getState())
        .isEqualTo(TaskState.TASK_STATE_SUSPENDED);
  }
}
