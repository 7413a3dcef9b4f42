package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A task that newer code has run moves to a worker with older code. */
@Timeout(60)
class RollingDeploymentTest extends RuntimeFixture {
  private TaskUpdate replayHistory(TaskHistory.Builder history) throws InterruptedException {
    completeStep(ID, 0);
    completeStep(ID, 1);
    takeMessages();
    sendHistory(history);
    return sentMessages.take().getUpdate();
  }

  private void assertWaitsForNewerWorker(TaskHistory.Builder history) throws InterruptedException {
    assertThat(replayHistory(history))
        .isEqualTo(
            TaskUpdate.newBuilder()
                .setExecution(ID)
                .setFirstStepIndex(history.getEventsCount() - 1)
                .build());
    revokeEpoch(ID.getEpoch());
    assertThat(takeMessages()).isEmpty();
  }

  @Test
  void waitsAfterAppendedSteps() throws InterruptedException {
    openSession(RuntimeFixture::sleepTwice);

    assertWaitsForNewerWorker(createHistory(ID, "first", "second", "appended"));
  }

  @Test
  void waitsAfterAnExceptionBehindAnUnknownVersion() throws InterruptedException {
    openSession(
        (context, input) -> {
          context.sleep("first", Duration.ofMinutes(1));
          return Integer.parseInt(input);
        });

    assertWaitsForNewerWorker(createHistory(ID, "baton:version:change", "first"));
  }

  @Test
  void waitsAfterAStepThatWasRecordedDuringThisWorkersLifetime() throws Exception {
    openSession(RuntimeFixture::sleepTwice);
    TaskHistory.Builder history = createHistory(ID, "first", "inserted");
    history.setEvents(
        2,
        HistoryEvent.parseFrom(history.getEvents(2)).toBuilder()
            .setTimeMillis(Long.MAX_VALUE)
            .build()
            .toByteString());

    assertWaitsForNewerWorker(history);
  }

  @Test
  void suspendsAtOnceIfTheDifferingStepPrecedesThisWorker() throws InterruptedException {
    openSession(RuntimeFixture::sleepTwice);

    assertThat(replayHistory(createHistory(ID, "first", "removed")).getStateChange().getReason())
        .contains("instead of recorded step \"removed\"");
  }
}
