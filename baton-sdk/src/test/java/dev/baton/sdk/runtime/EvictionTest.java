package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvictionTest extends RuntimeFixture {
  private static final ExecutionId OTHER_ID = createId("task-2");
  private static final Duration IDLE_DURATION = Duration.ofHours(1);

  /** A task sleeps if its input is a duration, and otherwise waits for a signal. */
  @BeforeEach
  void openWaitingSession() {
    openSession(
        (context, input) -> {
          if (input.startsWith("PT")) {
            context.sleep("delay", Duration.parse(input));
          } else {
            context.awaitSignal("approval", Void.class, Duration.ofDays(30));
          }
          return input;
        });
  }

  @ParameterizedTest
  @CsvSource({
    "PT5H, PT3H, task-1",
    "PT3H, PT5H, task-2",
    "signal, PT3H, task-2",
    "PT70M, signal, task-2"
  })
  void evictsTheTaskWithTheLongestExpectedWait(
      String firstInput, String secondInput, String expectedTaskId) {
    startWaitingTask(ID, firstInput);
    startWaitingTask(OTHER_ID, secondInput);

    runtime.runMaintenance(System.nanoTime() + IDLE_DURATION.toNanos());

    completeStep(ID, 0);
    completeStep(OTHER_ID, 0);
    assertThat(takeMessages())
        .hasSize(2)
        .filteredOn(WorkerMessage::hasLoad)
        .extracting(WorkerMessage::getLoad)
        .containsExactly(createId(expectedTaskId));
  }

  @Test
  void countsAMappedInputAtTwiceItsSize() {
    startWaitingTask(ID, "x".repeat(1_200));

    runtime.runMaintenance(System.nanoTime() + IDLE_DURATION.toNanos());

    completeStep(ID, 0);
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);
  }

  @Test
  void evictsALongWaitFromALargeCacheThatHasRoom() {
    closeSession();
    openSession(
        (context, input) -> context.startSleep("delay", Duration.parse(input)).get(),
        /* cacheLimitBytes= */ Long.MAX_VALUE);
    Duration longWait = ExecutionCache.MAX_CACHED_WAIT.plusMinutes(5);
    var shortSleep = SPECIFICATION.toBuilder().setInput(Payloads.encodeValue("PT2M"));
    for (int index = 0; index < ExecutionCache.LARGE_CACHE_SIZE; index++) {
      sendNotification(
          createId("short-" + index), notification -> notification.setStarted(shortSleep));
    }
    runtime.runMaintenance(System.nanoTime()); // Takes the warm-up sample while no task is idle.
    startWaitingTask(ID, longWait.toString());
    startWaitingTask(OTHER_ID, "PT2M");

    runtime.runMaintenance(System.nanoTime() + Duration.ofMinutes(1).toNanos());

    completeStep(ID, 0);
    completeStep(OTHER_ID, 0);
    assertThat(takeMessages())
        .filteredOn(WorkerMessage::hasLoad)
        .extracting(WorkerMessage::getLoad)
        .containsExactly(ID);
  }

  private void startWaitingTask(ExecutionId id, String input) {
    var specification = SPECIFICATION.toBuilder().setInput(Payloads.encodeValue(input));
    sendNotification(id, notification -> notification.setStarted(specification));
    takeMessages();
  }
}
