package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A task that returns to its former worker continues there, if its history is unchanged. */
class AdoptionTest extends RuntimeFixture {
  private static final long HISTORY_ID = 77;
  private static final ExecutionId NEW_ID = ID.toBuilder().setTerm(2).setEpoch(9).build();

  /** The task waits for its first step. */
  private static final Checkpoint CHECKPOINT =
      Checkpoint.newBuilder()
          .setHistoryId(HISTORY_ID)
          .setUpdateStamp(Messages.computeUpdateStamp(ID))
          .setStepCount(1)
          .build();

  @Test
  void continuesInANewSessionWithoutALoad() {
    startWaitingTask(RuntimeFixture::sleepTwice);
    reconnect();

    completeFirstStep(NEW_ID, CHECKPOINT);

    TaskUpdate update = takeOnlyUpdate();
    assertThat(update.getExecution()).isEqualTo(NEW_ID);
    assertThat(update.getSteps(0).getName()).isEqualTo("second");
  }

  @Test
  void continuesAReplayedTaskAfterARevocation() {
    openSession(RuntimeFixture::sleepTwice);
    wakeTask(ID);
    sendHistory(createHistory(ID, "first").setHistoryId(HISTORY_ID));
    takeMessages();
    revokeEpoch(ID.getEpoch());

    completeFirstStep(NEW_ID, CHECKPOINT);

    assertThat(takeOnlyUpdate().getExecution()).isEqualTo(NEW_ID);
  }

  @Test
  void ignoresTheFormerServerAfterAHandover() {
    startWaitingTask(RuntimeFixture::sleepTwice);
    RuntimeSession formerSession = session;
    session = runtime.openSession(sentMessages::add);
    sendNotification(NEW_ID, notification -> notification.setWake(true).setCheckpoint(CHECKPOINT));

    sendNotification(ID, notification -> notification.setSpeculative(createCompletion(0)));
    formerSession.close();
    assertThat(takeMessages()).isEmpty();

    completeStep(NEW_ID, 0);
    assertThat(takeOnlyUpdate().getExecution()).isEqualTo(NEW_ID);
  }

  static Stream<TaskNotification.Builder> listChangedTasks() {
    Stream<TaskNotification.Builder> otherCheckpoints =
        Stream.of(
                Checkpoint.newBuilder(),
                CHECKPOINT.toBuilder().setHistoryId(HISTORY_ID + 1),
                CHECKPOINT.toBuilder().setUpdateStamp(0),
                CHECKPOINT.toBuilder()
                    .setUpdateStamp(Messages.computeUpdateStamp(ID.toBuilder().setTerm(1).build())),
                CHECKPOINT.toBuilder().setStepCount(0),
                CHECKPOINT.toBuilder().setStepCount(2),
                CHECKPOINT.toBuilder().setCompletedCount(1))
            .map(other -> TaskNotification.newBuilder().setExecution(NEW_ID).setCheckpoint(other));
    return Stream.concat(
        otherCheckpoints,
        Stream.of(NEW_ID.toBuilder().setGeneration(1), NEW_ID.toBuilder().setInstance(0))
            .map(id -> TaskNotification.newBuilder().setExecution(id).setCheckpoint(CHECKPOINT)));
  }

  @ParameterizedTest
  @MethodSource("listChangedTasks")
  void loadsATaskThatHasChanged(TaskNotification.Builder notification) {
    startWaitingTask(RuntimeFixture::sleepTwice);
    reconnect();

    completeFirstStep(notification.getExecution(), notification.getCheckpoint());

    assertOnlyLoad(notification.getExecution());
  }

  @Test
  void loadsATaskThatHasSeenAnUncommittedResult() {
    startWaitingTask(RuntimeFixture::sleepTwice);
    sendNotification(ID, notification -> notification.setSpeculative(createCompletion(0)));
    takeMessages();
    reconnect();

    wakeAt(CHECKPOINT.toBuilder().setStepCount(2).setCompletedCount(1));

    assertOnlyLoad(NEW_ID);
  }

  @Test
  void loadsATaskWhoseLastUpdateHadOnlyALabel() {
    startWaitingTask(
        (context, input) -> {
          var first = context.startSleep("first", Duration.ofMinutes(1));
          var second = context.startSleep("second", Duration.ofMinutes(2));
          first.get();
          context.putLabel("stage", "second");
          return second.get();
        });
    completeStep(ID, 0);
    assertThat(takeOnlyUpdate().getLabelsMap()).containsKey("stage");
    reconnect();

    wakeAt(CHECKPOINT.toBuilder().setStepCount(2).setCompletedCount(1));

    assertOnlyLoad(NEW_ID);
  }

  @Test
  void loadsATaskThatWaitsForALocalPermit() {
    startWaitingTask((context, input) -> context.runLocalStep("first", String.class, () -> input));
    reconnect();

    wakeAt(CHECKPOINT.toBuilder());

    assertOnlyLoad(NEW_ID);
  }

  @Test
  void endsADetachedTaskOnlyWhenItIsOverdue() {
    var endCount = new AtomicInteger();
    startWaitingTask(
        (context, input) -> {
          try {
            return sleepTwice(context, input);
          } finally {
            endCount.incrementAndGet();
          }
        });
    reconnect();

    runMaintenanceAfter(Duration.ofMinutes(1));
    assertThat(endCount).hasValue(0);

    runMaintenanceAfter(Duration.ofMinutes(2).plus(ExecutionCache.DETACHED_RETENTION));
    assertThat(endCount).hasValue(1);
  }

  private void startWaitingTask(TaskDefinition<String, ?> code) {
    openSession(code);
    sendNotification(
        ID,
        notification ->
            notification
                .setStarted(SPECIFICATION)
                .setCheckpoint(Checkpoint.newBuilder().setHistoryId(HISTORY_ID)));
    takeMessages();
  }

  private void reconnect() {
    session.close();
    session = runtime.openSession(sentMessages::add);
  }

  private void completeFirstStep(ExecutionId id, Checkpoint checkpoint) {
    sendNotification(
        id,
        notification -> notification.setCompleted(createCompletion(0)).setCheckpoint(checkpoint));
  }

  private void wakeAt(Checkpoint.Builder checkpoint) {
    sendNotification(NEW_ID, notification -> notification.setWake(true).setCheckpoint(checkpoint));
  }

  private void runMaintenanceAfter(Duration delay) {
    runtime.runMaintenance(System.nanoTime() + delay.toNanos());
    takeMessages();
  }

  private void assertOnlyLoad(ExecutionId id) {
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(id);
  }
}
