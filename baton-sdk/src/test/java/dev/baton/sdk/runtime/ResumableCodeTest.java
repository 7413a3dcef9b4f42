package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.TaskState;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResumableCodeTest extends RuntimeFixture {
  private static final int STEP_COUNT = 5_000;

  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();

  private final class SleepSequence implements ResumableCode {
    private final TaskContext context;
    private int stepCount;

    SleepSequence(TaskContext context) {
      this.context = context;
    }

    @Override
    public @Nullable StepFuture<?> runUntilWait() {
      threads.add(Thread.currentThread());
      return stepCount == STEP_COUNT
          ? null
          : context.startSleep("sleep-" + stepCount++, Duration.ofMinutes(1));
    }

    @Override
    public Integer getResult() {
      return stepCount;
    }
  }

  @BeforeEach
  void openSleepingSession() {
    openSession((context, input) -> new SleepSequence(context));
  }

  @Test
  void waitsWithoutAThread() {
    startTask(ID);

    assertThat(takeOnlyUpdate().hasBlockedAtCompletedCount()).isTrue();
    await().until(() -> !threads.element().isAlive());
  }

  @Test
  void resumesOnceForEachResultThatRacesWithTheEndOfItsThread() throws InterruptedException {
    startTask(ID);

    for (int index = 0; index < STEP_COUNT; index++) {
      assertThat(sentMessages.take().getUpdate().getFirstStepIndex()).isEqualTo(index);
      completeStep(ID, index);
      completeStep(ID, index);
    }

    assertThat(takeOnlyUpdate().getStateChange().getResult().toStringUtf8()).isEqualTo("5000");
    assertThat(threads).hasSize(STEP_COUNT + 1);
  }

  @Test
  void doesNotResumeAfterItsEviction() {
    startTask(ID);
    takeMessages(); // The task that blocks first is evicted.
    startTask(createId("task-2"));
    takeMessages();

    runtime.runMaintenance(System.nanoTime() + Duration.ofHours(1).toNanos());
    completeStep(ID, 0);

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);
    assertThat(threads).hasSize(2);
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
