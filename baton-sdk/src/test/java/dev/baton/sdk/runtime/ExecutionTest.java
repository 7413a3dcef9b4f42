package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.EffectRequest;
import dev.baton.testsupport.ExpectedFailure;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExecutionTest extends RuntimeFixture {
  enum DiscardCause {
    REVOCATION,
    NEW_GENERATION,
    DISCARD_NOTIFICATION,
    SESSION_END
  }

  @Test
  void sendsBufferedStepsAsOneUpdateWhenTheCodeBlocks() {
    openSession((context, input) -> sleepTwice(context, context.generateUuid().toString()));
    startTask(ID);

    TaskUpdate update = takeOnlyUpdate();

    assertThat(update.getStepsList())
        .extracting(StepDefinition::getName)
        .containsExactly("baton:uuid", "first");
    assertThat(update.getBlockedAtCompletedCount()).isEqualTo(1);
  }

  @Test
  void splitsAnUpdateThatExceedsTheSizeLimit() {
    var request = EffectRequest.delete("shop", "/").withBody("text/plain", new byte[1_500_000]);
    openSession(
        (context, input) -> {
          context.awaitAll(
              Stream.of("a", "b", "c").map(name -> context.startEffect(name, request)).toList());
          return null;
        });
    startTask(ID);

    List<TaskUpdate> updates = takeMessages().stream().map(WorkerMessage::getUpdate).toList();

    assertThat(updates).extracting(TaskUpdate::getFirstStepIndex).containsExactly(0, 2);
    assertThat(updates)
        .extracting(TaskUpdate::hasBlockedAtCompletedCount)
        .containsExactly(false, true);
  }

  @Test
  void continuesWithASpeculativeResultButRunsNoLocalStepBeforeItsCommit() {
    var localRunCount = new AtomicInteger();
    openSession(
        (context, input) ->
            context.runLocalStep(
                sleepTwice(context, "local"), Integer.class, localRunCount::incrementAndGet));
    startTask(ID);
    takeMessages();

    sendNotification(ID, notification -> notification.setSpeculative(createCompletion(0)));
    assertThat(takeOnlyUpdate().getSteps(0).getName()).isEqualTo("second");
    completeStep(ID, 1);
    assertThat(takeOnlyUpdate().getSteps(0).getName()).isEqualTo("local");
    sendNotification(ID, notification -> notification.setConfirmedStepIndex(0));
    assertThat(takeMessages()).isEmpty();
    assertThat(localRunCount).hasValue(0);

    grantPermit(2);
    assertThat(takeMessages().getLast().getUpdate().getStateChange().getResult().toStringUtf8())
        .isEqualTo("1");
    sendNotification(ID, notification -> notification.setConfirmedStepIndex(2));
    assertThat(takeMessages()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void discardedExecutionSendsNothingEvenIfItsCodeCatchesThrowable(DiscardCause cause) {
    var caughtCount = new AtomicInteger();
    openSession(
        (context, input) -> {
          while (true) {
            try {
              context.sleep("sleep-" + caughtCount.get(), Duration.ofMinutes(1));
            } catch (Throwable e) {
              caughtCount.incrementAndGet();
            }
          }
        });
    startTask(ID);
    takeMessages();

    switch (cause) {
      case REVOCATION -> revokeEpoch(ID.getEpoch());
      case NEW_GENERATION -> wakeTask(ID.toBuilder().setGeneration(1).build());
      case DISCARD_NOTIFICATION ->
          sendNotification(ID, notification -> notification.setDiscard(true));
      case SESSION_END -> session.close();
    }

    assertThat(takeMessages()).noneMatch(WorkerMessage::hasUpdate);
    assertThat(caughtCount).hasValueGreaterThan(1);
  }

  @Test
  void followsALaterTermWithALowerEpoch() {
    openSession(RuntimeFixture::sleepTwice);
    startTask(ID);
    takeMessages();
    ExecutionId successorId = ID.toBuilder().setTerm(ID.getTerm() + 1).setEpoch(4).build();

    wakeTask(successorId);

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(successorId);
  }

  @Test
  void ignoresAnotherServersRevocationOfTheSameEpoch() {
    openSession(RuntimeFixture::sleepTwice);
    startTask(ID);
    takeMessages();

    try (RuntimeSession otherSession = runtime.openSession(message -> {})) {
      otherSession.handleMessage(
          ServerMessage.newBuilder()
              .setRevoked(EpochsRevoked.newBuilder().addEpochs(ID.getEpoch()))
              .build());
    }
    completeStep(ID, 0);

    assertThat(takeOnlyUpdate().getFirstStepIndex()).isEqualTo(1);
  }

  @Test
  void ignoresANotificationOfAnOlderEpoch() {
    openSession(RuntimeFixture::sleepTwice);
    startTask(ID);
    takeMessages();

    completeStep(ID.toBuilder().setEpoch(4).setGeneration(9).build(), 0);

    assertThat(takeMessages()).isEmpty();
  }

  @Test
  void releasesAResultThatTheCodeNoLongerUses() {
    openSession(RuntimeFixture::sleepTwice);
    startTask(ID);
    takeMessages();
    var resultReference = new AtomicReference<WeakReference<StepResult>>();
    sendNotification(
        ID,
        notification -> {
          StepCompleted completion = createCompletion(0);
          resultReference.set(new WeakReference<>(completion.getResult()));
          return notification.setCompleted(completion);
        });
    takeMessages();

    await()
        .untilAsserted(
            () -> {
              System.gc();

              assertThat(resultReference.get().get()).isNull();
            });
  }

  @Test
  void loadsStartsLaterWhileTheirInputsWouldAccumulate() {
    var isSpinning = new AtomicBoolean(true);
    openSession(
        (context, input) -> {
          while (isSpinning.get()) {
            Thread.onSpinWait();
          }
          return null;
        });
    var specification =
        SPECIFICATION.toBuilder().setInput(Payloads.encodeValue("x".repeat(2_000_000))).build();
    int startCount = Runtime.getRuntime().availableProcessors() + 50;

    for (int index = 0; index < startCount; index++) {
      sendNotification(
          createId("task-" + index), notification -> notification.setStarted(specification));
    }
    isSpinning.set(false);

    assertThat(takeMessages()).hasSize(startCount).anyMatch(WorkerMessage::hasLoad);
  }

  /** The wait stands for a pause of the process between two statements of the local step. */
  @Test
  @ExpectedFailure("N16")
  void localStepThatPausesWritesNothingAfterItsRevocation() {
    var stepStarted = new Semaphore(0);
    var pauseEnded = new Semaphore(0);
    var writeCount = new AtomicInteger();
    openSession(
        (context, input) ->
            context.runLocalStep(
                "write",
                Integer.class,
                () -> {
                  stepStarted.release();
                  pauseEnded.acquireUninterruptibly();
                  return writeCount.incrementAndGet();
                }));
    startTask(ID);
    takeMessages();
    grantPermit(0);
    stepStarted.acquireUninterruptibly();

    revokeEpoch(ID.getEpoch());
    pauseEnded.release();

    assertThat(takeMessages()).isEmpty();
    assertThat(writeCount).hasValue(0);
  }

  @Test
  void suspendsSpinningTasksAndRunsOthersMeanwhile() {
    var isSpinning = new AtomicBoolean(true);
    var spinningCount = new AtomicInteger();
    int carrierCount = Runtime.getRuntime().availableProcessors();
    openSession(
        (context, input) -> {
          if (context.getTaskId().startsWith("spinning")) {
            spinningCount.incrementAndGet();
            while (isSpinning.get()) {
              Thread.onSpinWait();
            }
          }
          return input;
        });
    try {
      IntStream.range(0, carrierCount).forEach(index -> startTask(createId("spinning-" + index)));
      await().until(() -> spinningCount.get() == carrierCount);
      startTask(ID);

      await()
          .untilAsserted(
              () -> {
                runtime.runMaintenance(System.nanoTime());
                assertThat(sentMessages).hasSize(carrierCount + 1);
              });
    } finally {
      isSpinning.set(false);
    }

    for (WorkerMessage message : takeMessages()) {
      assertThat(message.getUpdate().getStateChange().getState())
          .isEqualTo(
              message.getUpdate().getExecution().equals(ID)
                  ? TaskState.TASK_STATE_COMPLETED
                  : TaskState.TASK_STATE_SUSPENDED);
    }
    runtime.runMaintenance(System.nanoTime()); // Restores the scheduler's parallelism.
  }

  @Test
  void awaitAnySelectsTheStepThatCommitsFirst() {
    openSession(
        (context, input) ->
            context
                .awaitAny(
                    context.startSleep("deadline", Duration.ofMinutes(1)),
                    context.startSignalWait("approval", "approval", Void.class, null))
                .getStepName());
    startTask(ID);
    takeMessages();

    sendNotification(ID, notification -> notification.setSpeculative(createCompletion(0)));
    assertThat(takeMessages()).isEmpty();
    completeStep(ID, 1);
    sendNotification(ID, notification -> notification.setConfirmedStepIndex(0));

    assertThat(takeOnlyUpdate().getStateChange().getResult().toStringUtf8())
        .isEqualTo("\"approval\"");
  }

  @Test
  void codeTimeoutRestartsAtEachReplayedStep() {
    openSession(
        (context, input) -> {
          for (String name : List.of("first", "second", "third")) {
            for (int tick = 0; tick < 8; tick++) {
              runtime.runMaintenance(System.nanoTime());
            }
            context.sleep(name, Duration.ofMinutes(1));
          }
          return input;
        });
    IntStream.range(0, 3).forEach(index -> completeStep(ID, index));
    takeMessages();

    sendHistory(createHistory(ID, "first", "second", "third"));

    assertThat(takeOnlyUpdate().getStateChange().getState())
        .isEqualTo(TaskState.TASK_STATE_COMPLETED);
  }

  @Test
  void loadsATaskThatIsEvictedDuringItsNotification() throws InterruptedException {
    var execution = new AtomicReference<Execution>();
    openSession(
        (context, input) -> {
          context.reportRetainedBytes(1 << 20);
          var sleep = (ScheduledStep<?>) context.startSleep("delay", Duration.ofMinutes(1));
          execution.set(sleep.scheduler().getExecution());
          return sleep.get();
        });
    startTask(ID);
    takeMessages();
    Thread notifier = Thread.ofPlatform().unstarted(() -> completeStep(ID, 0));

    synchronized (execution.get()) {
      notifier.start();
      await().until(() -> notifier.getState() == Thread.State.BLOCKED);
      runtime.runMaintenance(System.nanoTime() + Duration.ofHours(1).toNanos());
    }
    notifier.join();

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);
  }
}
