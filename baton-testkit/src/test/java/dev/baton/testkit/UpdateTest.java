package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.admission.Resource;
import dev.baton.protocol.UpdateRules;
import dev.baton.sdk.StepTimeoutException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.Update;
import dev.baton.sdk.UpdateRejectedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests clients' updates. */
class UpdateTest extends EnvironmentFixture {
  private static final Duration HOUR = Duration.ofHours(1);

  record Change(int amount) {}

  private static String addChanges(TaskContext context, String input) {
    int total = 0;
    for (int round = 0; ; round++) {
      var confirm = context.startSignalWait("confirm-" + round, "confirm", Void.class, null);
      var change = context.startUpdateWait("change-" + round, "change", Change.class, null);
      if (context.awaitAny(confirm, change).equals(confirm)) {
        break;
      }
      Update<Change> update = change.get();
      if (update.getValue().amount() < 0) {
        update.reject("The amount is negative.");
      } else if (update.getValue().amount() > 0) {
        context.runEffect("quote-" + round, createRequest("room"));
        total += update.getValue().amount();
        update.reply(total);
      }
    }
    context.runEffect("capture", createRequest("capture"));
    context.sleep("departure", HOUR);
    return "total=" + total;
  }

  private TestTask startLoop(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /room", createReply("room").withLatency(Duration.ofSeconds(1)));
    return startTask(UpdateTest::addChanges);
  }

  private static void assertRejected(TestUpdate update, String reason) {
    assertThatThrownBy(() -> update.awaitResult(Integer.class))
        .isInstanceOf(UpdateRejectedException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @EnumSource
  void answersQueuedUpdatesInOrder(Faults faults) {
    TestTask task = startLoop(faults);

    List<TestUpdate> updates =
        IntStream.of(5, -1, 7)
            .mapToObj(amount -> task.sendUpdate("change", new Change(amount)))
            .toList();

    assertThat(updates.get(2).awaitResult(Integer.class)).isEqualTo(12);
    assertThat(updates.get(0).awaitResult(Integer.class)).isEqualTo(5);
    assertRejected(updates.get(1), "The amount is negative.");
    task.sendSignal("confirm", true);
    assertThat(task.awaitResult(String.class)).isEqualTo("total=12");
    HistoryReplayer.replayHistory(task.exportHistory(), String.class, UpdateTest::addChanges);
  }

  @Test
  void repeatGetsTheSavedAnswerAlsoAfterTheTaskHasFinished() {
    TestTask task = startLoop(Faults.NONE);
    task.sendUpdate("change", "first", new Change(5)).awaitResult(Integer.class);
    task.sendUpdate("change", "second", new Change(-1));
    assertThat(task.sendUpdate("change", "first", new Change(5)).awaitResult(Integer.class))
        .isEqualTo(5);
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class)).isEqualTo("total=5");

    assertThat(task.sendUpdate("change", "first", new Change(5)).awaitResult(Integer.class))
        .isEqualTo(5);
    assertRejected(task.sendUpdate("change", "second", new Change(-1)), "The amount is negative.");
    assertThatThrownBy(() -> task.sendUpdate("change", "first", new Change(6)))
        .hasMessageContaining("UPDATE_CONFLICT");
    assertRejected(task.sendUpdate("change", "third", new Change(1)), "The task has ended");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void rejectsAMalformedUpdateAndKeepsWaitingForEveryFuture(Faults faults) {
    TestTask task = startLoop(faults);

    assertRejected(task.sendUpdate("change", Map.of("amount", "fifty")), "/amount");
    assertThat(task.sendUpdate("change", new Change(3)).awaitResult(Integer.class)).isEqualTo(3);
    assertRejected(task.sendUpdate("change", List.of()), "invalid");
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class)).isEqualTo("total=3");
    HistoryReplayer.replayHistory(task.exportHistory(), String.class, UpdateTest::addChanges);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void malformedUpdatesDoNotExtendTheTimeout(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask((context, input) -> context.awaitUpdate("change", Change.class, HOUR).getId());

    for (int index = 0; index < 2; index++) {
      environment.advanceTime(Duration.ofMinutes(25));
      assertRejected(task.sendUpdate("change", "fifty"), "invalid");
    }
    environment.advanceTime(Duration.ofMinutes(11));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void rejectsAnUnansweredUpdateAtTheNextWait(Faults faults) {
    TestTask task = startLoop(faults);

    assertRejected(task.sendUpdate("change", new Change(0)), "without answering");

    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.sendUpdate("change", new Change(2)).awaitResult(Integer.class)).isEqualTo(2);
  }

  @Test
  void suspendsCodeThatAnswersAnUpdateAfterItsRejection() {
    TestTask task =
        startTask(
            (context, input) -> {
              Update<Change> first = context.awaitUpdate("change", Change.class);
              context.awaitUpdate("change", Change.class);
              first.reply(1);
              return "unreachable";
            });
    TestUpdate first = task.sendUpdate("change", new Change(1));
    task.sendUpdate("change", new Change(2));

    assertRejected(first, "without answering");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getException()).contains("has an answer");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void rejectsUpdatesOnceTheTaskSleepsAfterALostWait(Faults faults) {
    provider.stubReply("POST /capture", createReply("capture").withLatency(Duration.ofSeconds(5)));
    TestTask task = startLoop(faults);
    task.sendSignal("confirm", true);
    environment.advanceTime(Duration.ofSeconds(2));
    TestUpdate consumed = task.sendUpdate("change", new Change(1));
    TestUpdate queued = task.sendUpdate("change", new Change(2));

    assertRejected(consumed, "no longer waits");
    assertRejected(queued, "no longer waits");
    assertRejected(task.sendUpdate("change", new Change(3)), "no longer waits");

    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.awaitResult(String.class)).isEqualTo("total=0");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void acceptsUpdatesAgainAtTheNextWaitAfterATimeout(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                context.awaitUpdate("change", Change.class, HOUR);
              } catch (StepTimeoutException e) {
                context.awaitSignal("reopen", Void.class);
              }
              context.awaitUpdate("change", Change.class).reply(1);
              context.sleep("pause", HOUR);
              context.awaitUpdate("change", Change.class).reply(2);
              return "done";
            });
    environment.advanceTime(HOUR.multipliedBy(2));
    assertRejected(task.sendUpdate("change", "late", new Change(1)), "no longer waits");

    task.sendSignal("reopen", true);
    environment.advanceTime(Duration.ofSeconds(5));

    assertRejected(task.sendUpdate("change", "late", new Change(1)), "no longer waits");
    assertThat(task.sendUpdate("change", new Change(1)).awaitResult(Integer.class)).isEqualTo(1);
    assertThat(task.sendUpdate("change", new Change(1)).awaitResult(Integer.class)).isEqualTo(2);
  }

  @Test
  void keepsSignalsAndUpdatesOfOneNameApart() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.sleep("pause", HOUR);
              String signal = context.awaitSignal("change", String.class);
              Update<String> update = context.awaitUpdate("change", String.class);
              update.reply(signal);
              return update.getValue();
            });
    TestUpdate update = task.sendUpdate("change", "update value");
    task.sendSignal("change", "signal value");

    assertThat(update.isPending()).isTrue();
    assertThat(update.awaitResult(String.class)).isEqualTo("signal value");
    assertThat(task.awaitResult(String.class)).isEqualTo("update value");
  }

  @Test
  void rejectsPendingUpdatesWhenTheTaskStartsToCompensate() {
    provider.stubReply("DELETE /seat-1", createReply("seat").withLatency(Duration.ofSeconds(9)));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return context.awaitSignal("never", String.class);
            });
    TestUpdate update = task.sendUpdate("change", new Change(1));

    task.cancel();

    assertRejected(update, "The task has ended");
    assertThat(task.getState()).isEqualTo(TASK_STATE_COMPENSATING);
  }

  @Test
  void savesNoAnswerOfCodeThatThenSuspendsItsTask() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.awaitUpdate("change", Change.class).reply("defective");
              throw new IllegalStateException();
            });
    TestUpdate update = task.sendUpdate("change", new Change(1));
    assertThat(update.isPending()).isTrue();

    deployCode(
        (context, input) -> {
          context.awaitUpdate("change", Change.class).reply("corrected");
          return "done";
        });

    assertThat(update.awaitResult(String.class)).isEqualTo("corrected");
  }

  @Test
  void refusesUpdatesWhileTheTaskCanStillFinish() {
    TestTask task =
        startTask(
            (context, input) -> {
              for (int index = 0; index < UpdateRules.MAX_STEP_COUNT - 2; index++) {
                context.generateUuid();
              }
              return context.awaitSignal("confirm", String.class);
            });
    task.sendUpdate("change", new Change(1));

    assertThatThrownBy(() -> task.sendUpdate("change", new Change(2)))
        .hasMessageContainingAll("LIMIT_EXCEEDED", "9000 steps");
    task.sendSignal("confirm", "yes");
    assertThat(task.awaitResult(String.class)).isEqualTo("yes");
  }

  @Test
  void planAnswersWithTheValueAndPassesItToLaterSteps() {
    TestTask task =
        startPlan(
            """
            {"steps": [
              {"name": "choice", "update": "change"},
              {"name": "seat", "effect": {"provider": "shop", "path": "/{kind}",
                "path_values": {"kind": {"step": "choice", "pointer": "/id"}}}}]}
            """);

    assertThat(task.sendUpdate("change", new Resource("seat")).awaitResult(Resource.class))
        .isEqualTo(new Resource("seat"));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }
}
