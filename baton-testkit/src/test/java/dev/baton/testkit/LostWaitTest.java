package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.StepFuture;
import dev.baton.sdk.StepTimeoutException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the signals of a wait that has lost {@code awaitAny}. */
class LostWaitTest extends EnvironmentFixture {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private static StepFuture<String> startWait(TaskContext context, String name, int index) {
    return context.startSignalWait(name + "-" + index, name, String.class, null);
  }

  /** Returns the wait for a change, after it has lost against a confirmation. */
  private static StepFuture<String> awaitConfirmation(TaskContext context) {
    StepFuture<String> change = startWait(context, "change", 0);
    context.awaitAny(startWait(context, "confirm", 0), change);
    return change;
  }

  private static String receiveLaterChange(TaskContext context, String input) {
    awaitConfirmation(context);
    context.sleep("ticketing", MINUTE);
    return context.awaitSignal("change", String.class, Duration.ofHours(1));
  }

  private static String collectSignals(TaskContext context, String input) {
    List<String> values = new ArrayList<>();
    for (int index = 0; !values.contains("end"); index++) {
      var waits = List.of(startWait(context, "a", index), startWait(context, "b", index));
      values.add(context.awaitAny(waits).get());
      context.sleep("pause-" + index, Duration.ofSeconds(2));
    }
    return String.join(",", values);
  }

  private TestTask startConfirmedTask(TaskDefinition<String, ?> code) {
    TestTask task = startTask(code);
    environment.advanceTime(Duration.ofSeconds(1));
    task.sendSignal("confirm", "yes");
    environment.advanceTime(Duration.ofSeconds(1));
    return task;
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void laterWaitReceivesASignalThatPrecedesIt(Faults faults) {
    injectFaults(faults);
    TestTask task = startConfirmedTask(LostWaitTest::receiveLaterChange);
    task.sendSignal("change", "window seat");

    assertThat(task.awaitResult(String.class)).isEqualTo("window seat");
    HistoryReplayer.replayHistory(
        task.exportHistory(), String.class, LostWaitTest::receiveLaterChange);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void laterWaitReceivesASignalThatFollowsIt(Faults faults) {
    injectFaults(faults);
    TestTask task = startConfirmedTask(LostWaitTest::receiveLaterChange);
    environment.advanceTime(MINUTE.multipliedBy(2));
    task.sendSignal("change", "window seat");

    assertThat(task.awaitResult(String.class)).isEqualTo("window seat");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void loopReceivesEverySignalOnceInTheOrderOfArrival(long seed) {
    var random = new Random(seed);
    TestTask task = startTask(LostWaitTest::collectSignals);
    List<String> values =
        new ArrayList<>(IntStream.range(0, 20).mapToObj("v%d"::formatted).toList());
    values.add("end");
    for (String value : values) {
      task.sendSignal(random.nextBoolean() ? "a" : "b", value);
      if (random.nextInt(3) == 0) {
        environment.advanceTime(Duration.ofMillis(random.nextInt(6_000)));
      }
      if (random.nextInt(4) == 0) {
        environment.forceTakeover();
      }
    }

    assertThat(task.awaitResult(String.class)).isEqualTo(String.join(",", values));
    HistoryReplayer.replayHistory(task.exportHistory(), String.class, LostWaitTest::collectSignals);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void loserThatIsAwaitedKeepsItsSignalAndItsStep(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startConfirmedTask(
            (context, input) -> {
              StepFuture<String> change = awaitConfirmation(context);
              context.sleep("ticketing", MINUTE);
              return change.get() + context.awaitSignal("change", String.class);
            });
    task.sendSignal("change", "1");
    task.sendSignal("change", "2");

    assertThat(task.awaitResult(String.class)).isEqualTo("12");
    assertThat(task.getStepNames())
        .containsExactly("change-0", "confirm-0", "baton:await-any", "ticketing", "change");
  }

  @Test
  void loserThatIsAwaitedKeepsItsTimeout() {
    TestTask task =
        startTask(
            (context, input) -> {
              var change = context.startSignalWait("change", "change", String.class, MINUTE);
              context.awaitAny(change, context.startSleep("reminder", Duration.ofSeconds(50)));
              try {
                return change.get();
              } catch (StepTimeoutException e) {
                return "timeout";
              }
            });

    environment.advanceTime(Duration.ofSeconds(61));

    assertThat(task.getState()).isNotEqualTo(TASK_STATE_RUNNING);
    assertThat(task.awaitResult(String.class)).isEqualTo("timeout");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void withdrawnWaitThatIsAwaitedReceivesTheNextSignal(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startConfirmedTask(
            (context, input) -> {
              StepFuture<String> change = awaitConfirmation(context);
              context.awaitAny(change, context.startSleep("first", Duration.ofSeconds(5)));
              String first = context.awaitSignal("change", String.class);
              context.awaitAny(change, context.startSleep("second", Duration.ofSeconds(5)));
              String second = context.awaitSignal("change", String.class);
              StepFuture<?> winner = context.awaitAny(change, startWait(context, "confirm", 1));
              return first + second + winner.getStepName() + change.get();
            });
    for (String value : List.of("1", "2", "3")) {
      environment.advanceTime(MINUTE);
      task.sendSignal("change", value);
    }

    assertThat(task.awaitResult(String.class)).isEqualTo("12change-03");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void signalThatNoCodeReadsIsUnconsumed(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startConfirmedTask(
            (context, input) -> {
              awaitConfirmation(context);
              context.sleep("ticketing", MINUTE);
              return "ticketed";
            });
    task.sendSignal("change", "window seat");

    assertThat(task.awaitResult(String.class)).isEqualTo("ticketed");
    assertThat(task.getUnconsumedSignalNames()).containsExactly("change");
  }

  @Test
  void historyWithoutWithdrawalsKeepsItsResults() {
    environment.setMessageFilter(
        message -> {
          var changed = message.toBuilder();
          if (message.hasUpdate()) {
            changed.getUpdateBuilder().clearWithdrawnWaits();
          }
          return changed.build();
        });
    TestTask task =
        startConfirmedTask(
            (context, input) -> {
              StepFuture<String> change = awaitConfirmation(context);
              String later = context.awaitSignal("change", String.class);
              return later + context.awaitSignal("change", String.class) + change.get();
            });
    environment.setMessageFilter(message -> message);
    environment.forceTakeover();
    List.of("1", "2", "3").forEach(value -> task.sendSignal("change", value));

    assertThat(task.awaitResult(String.class)).isEqualTo("231");
  }
}
