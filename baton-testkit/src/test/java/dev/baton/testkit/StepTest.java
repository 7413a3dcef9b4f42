package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Limits;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.StepTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StepTest extends EnvironmentFixture {
  @ParameterizedTest
  @EnumSource
  void appliesEveryEffectOnce(Faults faults) {
    injectFaults(faults);
    var runCount = new AtomicInteger();
    TestTask task =
        startTask(
            (context, input) -> {
              runCount.incrementAndGet();
              var seat = context.startEffect("seat", createRequest("seat"));
              var room = context.startEffect("room", createRequest("room"));
              context.awaitAll(seat, room);
              context.sleep("delay", Duration.ofMinutes(40));
              return seat.get().id()
                  + ","
                  + room.get().id()
                  + ","
                  + context.runEffect("capture", createRequest("capture")).id();
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("seat-1,room-1,capture-1");
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "POST /capture");
    assertThat(runCount).hasValue(faults == Faults.TAKEOVERS || faults == Faults.BOTH ? 4 : 1);
    assertThat(provider.getReceivedCalls())
        .hasSize(faults == Faults.UNKNOWN_OUTCOMES || faults == Faults.BOTH ? 6 : 3);
  }

  @Test
  void forcedTakeoverReplaysTheTaskOnce() {
    var runCount = new AtomicInteger();
    TestTask task =
        startTask(
            (context, input) -> {
              runCount.incrementAndGet();
              context.sleep("delay", Duration.ofMinutes(1));
              return context.runEffect("seat", createRequest("seat")).id();
            });

    environment.forceTakeover();

    assertThat(task.awaitResult(String.class)).isEqualTo("seat-1");
    assertThat(runCount).hasValue(2);
  }

  @Test
  void replaysRecordedValues() {
    environment.forceTakeoverAtEveryStep();
    var localRunCount = new AtomicInteger();
    List<List<Object>> observedValues = new CopyOnWriteArrayList<>();
    TestTask task =
        startTask(
            (context, input) -> {
              Instant startTime = context.getCurrentTime();
              observedValues.add(
                  List.of(
                      startTime,
                      context.generateUuid(),
                      context.generateUuid(),
                      context.runLocalStep(
                          "count", Integer.class, localRunCount::incrementAndGet)));
              context.sleep("delay", Duration.ofMinutes(40));
              return Duration.between(startTime, context.getCurrentTime());
            });

    assertThat(task.awaitResult(Duration.class)).hasMinutes(40);
    assertThat(observedValues).hasSize(2).containsOnly(observedValues.getFirst());
    assertThat(observedValues.getFirst()).doesNotHaveDuplicates();
    assertThat(localRunCount).hasValue(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void consumesQueuedSignalsInOrderUntilTheTimeout(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.sleep("delay", Duration.ofMinutes(1));
              var values = new StringBuilder();
              try {
                while (true) {
                  values.append(context.awaitSignal("item", String.class, Duration.ofMinutes(5)));
                }
              } catch (StepTimeoutException e) {
                return values + " " + e.getStepName();
              }
            });
    task.sendSignal("item", "a");
    task.sendSignal("item", "b");
    environment.advanceTime(Duration.ofMinutes(3));
    task.sendSignal("item", "c");

    assertThat(task.awaitResult(String.class)).isEqualTo("abc item#4");
  }

  @Test
  void replaysTheWinnerOfAwaitAnyAfterAllStepsHaveCompleted() {
    environment.forceTakeoverAtEveryStep();
    TestTask task =
        startTask(
            (context, input) -> {
              var winner =
                  context.awaitAny(
                      context.startSleep("slow", Duration.ofMinutes(2)),
                      context.startSleep("fast", Duration.ofMinutes(1)));
              context.sleep("delay", Duration.ofMinutes(5));
              return winner.getStepName();
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("fast");
    assertThat(task.getStepNames()).containsExactly("slow", "fast", "baton:await-any", "delay");
  }

  @ParameterizedTest
  @EnumSource
  void exposesTheBodyOfADecline(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture", DECLINE);
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return context.runEffect("capture", createRequest("capture")).id();
              } catch (EffectDeclinedException e) {
                return e.getReply().statusCode() + " " + e.getReply().readBody(Resource.class).id();
              }
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("402 insufficient_funds");
  }

  @Test
  void timesOutAnEffectThatIsNeverApplied() {
    provider.stubReply("POST /seat", StubReply.refuseWith(429));
    TestTask task =
        startTask(
            (context, input) ->
                context.runEffect(
                    "seat", createRequest("seat").withTimeout(Duration.ofSeconds(30))));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo("Step \"seat\" timed out");
    assertThat(provider.getReceivedCalls()).hasSizeGreaterThan(1);
  }

  @Test
  void neitherTimesOutNorResendsAnEffectWithAnUnknownOutcome() {
    StubProvider mail =
        environment
            .addProvider("mail", ProviderGuarantee.NONE)
            .stubReply("POST /send", createReply("mail").withLostReply());
    TestTask task =
        startTask(
            (context, input) ->
                context.runEffect(
                    "mail",
                    EffectRequest.post("mail", "/send", input, Resource.class)
                        .withTimeout(Duration.ofSeconds(30))));
    environment.advanceTime(Duration.ofHours(1));

    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    task.resolveEffect("mail", StubReply.refuseWith(503));
    assertThat(task.getReason()).isEqualTo("Step \"mail\" was not applied");
    assertThat(mail.getReceivedCalls()).hasSize(1);
  }

  @Test
  void settlesALostReplyByStatusQuery() {
    StubProvider hotel =
        environment
            .addProvider("hotel", ProviderGuarantee.STATUS_QUERY)
            .stubReply("POST /rooms", createReply("room").withLostReply());
    TestTask task =
        startTask(
            (context, input) ->
                context.runEffect(
                    "room", EffectRequest.post("hotel", "/rooms", input, Resource.class)));

    assertThat(task.awaitResult(Resource.class).id()).isEqualTo("room-1");
    assertThat(hotel.getReceivedCalls()).hasSize(1);
  }

  @Test
  void retriesAQueryWithoutDeduplication() {
    var callCount = new AtomicInteger();
    environment
        .addProvider("rates", ProviderGuarantee.NONE)
        .stubReply(
            "GET /rates/a%2Fb?day=1%262",
            call ->
                callCount.incrementAndGet() < 3
                    ? createReply("rate").withLostReply()
                    : createReply("rate"));
    TestTask task =
        startTask(
            (context, input) ->
                context.runQuery(
                    "rate",
                    EffectRequest.get(
                        "rates", "/rates/{hotel}?day={day}", Resource.class, "a/b", "1&2")));

    assertThat(task.awaitResult(Resource.class).id()).isEqualTo("rate-1");
    assertThat(callCount).hasValue(3);
  }

  @Test
  void completesWithoutTheOutcomeOfAnUnawaitedEffect() {
    environment
        .addProvider("mail", ProviderGuarantee.NONE)
        .stubReply("POST /send", createReply("mail").withLostReply());
    TestTask task =
        startTask(
            (context, input) -> {
              context
                  .startEffect("mail", EffectRequest.post("mail", "/send", input, Void.class))
                  .detach();
              return null;
            });
    environment.advanceTime(Duration.ofMinutes(1));

    assertThat(task.getState()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(task.getUnresolvedStepNames()).containsExactly("mail");
  }

  @Test
  void runsTheMaximumNumberOfParallelSteps() {
    environment.forceTakeoverAtEveryStep();
    TestTask task =
        startTask(
            (context, input) -> {
              context.awaitAll(
                  IntStream.range(0, Limits.MAX_STEP_COUNT)
                      .mapToObj(index -> context.startSleep("s" + index, Duration.ofSeconds(1)))
                      .toList());
              context.sleep("excess", Duration.ZERO);
              return null;
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("\"excess\" exceeds the limit of 10000 steps");
  }

  @ParameterizedTest
  @EnumSource
  void awaitAnySelectsTheSignalThatWasQueuedFirst(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createRequest("seat"));
              var approval = context.startSignalWait("approve", "approve", String.class, null);
              var rejection = context.startSignalWait("reject", "reject", String.class, null);
              return context.awaitAny(List.of(approval, rejection)).get()
                  + approval.get()
                  + context.startSignalWait("later", "reject", String.class, null).get();
            });
    task.sendSignal("reject", "1");
    task.sendSignal("approve", "2");
    task.sendSignal("reject", "3");

    assertThat(task.awaitResult(String.class)).isEqualTo("123");
  }
}
