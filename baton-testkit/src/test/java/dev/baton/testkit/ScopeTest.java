package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.Scope;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScopeTest extends EnvironmentFixture {
  private static Scope bookLeg(TaskContext context, String name) {
    Scope leg = context.openScope(name + "-leg");
    leg.runEffect("hold", createCompensatedRequest(name));
    return leg;
  }

  @ParameterizedTest
  @EnumSource
  void laterFailureDoesNotCompensateAScopeAgain(Faults faults) {
    injectFaults(faults);

    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("capture", createCompensatedRequest("capture"));
              bookLeg(context, "seat");
              Scope room = bookLeg(context, "room");
              room.compensate();
              room.compensate();
              context.sleep("delay", Duration.ofMinutes(1));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactly(
            "POST /capture",
            "POST /seat",
            "POST /room",
            "DELETE /room-1",
            "DELETE /seat-1",
            "DELETE /capture-1");
  }

  @ParameterizedTest
  @EnumSource
  void enclosingScopeCompensatesWhatItsNestedScopesHaveLeft(Faults faults) {
    injectFaults(faults);

    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("capture", createCompensatedRequest("capture"));
              Scope trip = context.openScope("trip");
              bookLeg(trip, "seat").compensate();
              bookLeg(trip, "room");
              boolean isCompensated = trip.compensate();
              context.sleep("delay", Duration.ofMinutes(1));
              return isCompensated;
            });

    assertThat(task.awaitResult(Boolean.class)).isTrue();
    assertThat(task.getStepNames()).contains("compensate:trip.room-leg.hold");
    assertThat(listAppliedEffects())
        .containsExactly(
            "POST /capture", "POST /seat", "DELETE /seat-1", "POST /room", "DELETE /room-1");
  }

  @ParameterizedTest
  @EnumSource
  void awaitsParallelEffectsAndThoseThatSupersedeThem(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /room", createReply("room").withLatency(Duration.ofSeconds(1)));
    provider.stubReply("POST /capture", createReply("capture").withLatency(Duration.ofSeconds(2)));

    TestTask task =
        startTask(
            (context, input) -> {
              Scope leg = context.openScope("leg");
              leg.runEffect("seat", createCompensatedRequest("seat"));
              leg.startEffect("room", createCompensatedRequest("room"));
              context.startEffect(
                  "capture", createRequest("capture").withSupersededStep("leg.seat"));
              return leg.compensate();
            });

    assertThat(task.awaitResult(Boolean.class)).isTrue();
    assertThat(listAppliedEffects()).contains("DELETE /room-1").doesNotContain("DELETE /seat-1");
  }

  private TestTask startTaskWithADeclinedScope() {
    provider.stubReply("DELETE /seat-1", DECLINE);
    TestTask task =
        startTask(
            (context, input) -> {
              List<Boolean> results =
                  List.of(
                      bookLeg(context, "seat").compensate(), bookLeg(context, "room").compensate());
              return results.toString();
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /room-1");
    return task;
  }

  @ParameterizedTest
  @EnumSource
  void completesOnceADeclinedCompensationIsRetried(Faults faults) {
    injectFaults(faults);
    TestTask task = startTaskWithADeclinedScope();
    provider.stubReply("DELETE /seat-1", createReply("seat"));

    task.retry();

    assertThat(task.awaitResult(String.class)).isEqualTo("[false, true]");
    assertThat(listAppliedEffects()).endsWith("POST /room", "DELETE /room-1", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void completesOnceADeclinedCompensationIsSkipped(Faults faults) {
    injectFaults(faults);
    TestTask task = startTaskWithADeclinedScope();

    task.skipCompensation("seat-leg.hold");

    assertThat(task.awaitResult(String.class)).isEqualTo("[false, true]");
    assertThat(task.getStepNames()).doesNotContain("compensate:seat-leg.hold#2");
  }

  @ParameterizedTest
  @EnumSource
  void unresolvedCompensationHoldsOnlyTheTasksEnd(Faults faults) {
    injectFaults(faults);
    environment
        .addProvider("hotel", ProviderGuarantee.NONE)
        .stubReply("DELETE /room", createReply("room").withLostReply());
    TestTask task =
        startTask(
            (context, input) -> {
              Scope leg = context.openScope("leg");
              leg.runEffect(
                  "room",
                  createRequest("room")
                      .withCompensation(room -> EffectRequest.delete("hotel", "/room")));
              boolean isCompensated = leg.compensate();
              context.runEffect("seat", createRequest("seat"));
              return isCompensated;
            });
    environment.advanceTime(Duration.ofMinutes(2));
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(listAppliedEffects()).containsExactly("POST /room", "DELETE /room", "POST /seat");

    task.resolveEffect("compensate:leg.room", createReply("room"));

    assertThat(task.awaitResult(Boolean.class)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void compensationThatTheServerRefusesDoesNotSuspendTheTask(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              Scope leg = bookLeg(context, "seat");
              leg.runEffect(
                  "room",
                  createRequest("room")
                      .withCompensation(room -> EffectRequest.delete("unknown", "/room")));
              return leg.compensate();
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).endsWith("DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void cancellationDoesNotInterruptOrRepeatACompensation(Faults faults) {
    injectFaults(faults);
    provider.stubReply("DELETE /room-1", createReply("room").withLatency(Duration.ofSeconds(20)));
    TestTask task =
        startTask(
            (context, input) -> {
              Scope trip = context.openScope("trip");
              bookLeg(trip, "seat");
              bookLeg(trip, "room");
              trip.compensate();
              return context.awaitSignal("confirmed", String.class);
            });
    environment.advanceTime(Duration.ofSeconds(10));

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void replaysTheStepsOfACompensationFunction(Faults faults) {
    injectFaults(faults);
    var runCount = new AtomicInteger();

    TestTask task =
        startTask(
            (context, input) -> {
              Scope leg = context.openScope("leg");
              leg.runEffect(
                  "seat",
                  createRequest("seat")
                      .withCompensation(
                          seat -> {
                            leg.runLocalStep("audit", Integer.class, runCount::incrementAndGet);
                            return LocalStep.ofAction(attempt -> runCount.addAndGet(10));
                          }));
              leg.compensate();
              context.sleep("delay", Duration.ofMinutes(1));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(runCount).hasValue(11);
  }

  @Test
  void suspendsCodeThatCompensatesBeforeARecordedStep() {
    TestTask task =
        startTask(
            (context, input) -> {
              bookLeg(context, "seat");
              return context.awaitSignal("confirmed", String.class);
            });
    environment.advanceTime(Duration.ofMinutes(1));

    deployCode(
        (context, input) -> {
          bookLeg(context, "seat").compensate();
          return context.awaitSignal("confirmed", String.class);
        });
    task.sendSignal("confirmed", "yes");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }
}
