package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SleepTest extends ShardFixture {
  @Test
  void countsWorkerDelayAfterResultTowardSleep() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofSeconds(3));

    sleepForFiveSeconds(1);

    runFor(Duration.ofMillis(1_900));
    assertThat(getResults(TASK_ID)).hasSize(1);
    runFor(Duration.ofMillis(400));
    assertThat(getResults(TASK_ID)).hasSize(2);
  }

  @Test
  void countsWorkerDelayAfterStartTowardSleep() {
    startTask(TASK_ID);
    runFor(Duration.ofSeconds(3));

    sleepForFiveSeconds(0);

    runFor(Duration.ofMillis(1_900));
    assertThat(getResults(TASK_ID)).isEmpty();
    runFor(Duration.ofMillis(400));
    assertThat(getResults(TASK_ID)).hasSize(1);
  }

  @Test
  void keepsFullDurationBesideOpenStep() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofSeconds(3));
    scheduleStep(TASK_ID, 1, buildEffect(PLAIN).setName("email"));

    sleepForFiveSeconds(2);

    runFor(Duration.ofMillis(4_900));
    assertThat(getResults(TASK_ID)).hasSize(1);
    runFor(Duration.ofMillis(400));
    assertThat(getResults(TASK_ID)).hasSize(2);
  }

  private void sleepForFiveSeconds(int stepIndex) {
    TaskUpdate update = buildUpdate(TASK_ID, stepIndex, buildSleep(Duration.ofSeconds(5)));
    submitUpdate(update.toBuilder().setBlockedAtCompletedCount(1).build());
    settle();
  }
}
