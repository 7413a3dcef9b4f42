package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One compensation does not hold the others. */
class CompensationProgressTest extends EnvironmentFixture {
  private static Object failAfterThreeEffects(TaskContext context, String input) {
    for (String name : List.of("seat", "room", "capture")) {
      context.runEffect(name, createCompensatedRequest(name));
    }
    throw new TaskFailedException("rejected");
  }

  private TestTask startTaskWithCompensation(StepRequest compensation) {
    return startTask(
        (context, input) -> {
          context.runEffect("seat", createCompensatedRequest("seat"));
          context.runEffect("room", createRequest("room").withCompensation(room -> compensation));
          throw new TaskFailedException("rejected");
        });
  }

  @ParameterizedTest
  @EnumSource
  void declinedCompensationDoesNotHoldTheOthers(Faults faults) {
    injectFaults(faults);
    provider.stubReply("DELETE /capture-1", DECLINE);

    TestTask task = startTask(CompensationProgressTest::failAfterThreeEffects);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void unresolvedCompensationDoesNotHoldTheOthers(Faults faults) {
    injectFaults(faults);
    environment
        .addProvider("hotel", ProviderGuarantee.NONE)
        .stubReply("DELETE /room", createReply("room").withLostReply());
    TestTask task = startTaskWithCompensation(EffectRequest.delete("hotel", "/room"));

    environment.advanceTime(Duration.ofMinutes(2));
    assertThat(listAppliedEffects()).endsWith("DELETE /room", "DELETE /seat-1");
    assertThat(task.getState()).isEqualTo(TASK_STATE_COMPENSATING);
    task.resolveEffect("compensate:room", createReply("room"));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void localCompensationIsRetriedWhileTheOthersRun(Faults faults) {
    injectFaults(faults);
    var isDatabaseUp = new AtomicBoolean();
    TestTask task =
        startTaskWithCompensation(
            LocalStep.ofAction(
                attempt -> {
                  if (!isDatabaseUp.get()) {
                    throw new SQLException();
                  }
                }));

    environment.advanceTime(Duration.ofMinutes(1));
    assertThat(listAppliedEffects()).endsWith("DELETE /seat-1");
    isDatabaseUp.set(true);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
  }

  /** The remaining compensations keep their order, so each unresolved one has its own delay. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void eachUnresolvedCompensationDelaysTheRemainingOnesBy10Seconds(Faults faults) {
    injectFaults(faults);
    StubProvider hotel =
        environment
            .addProvider("hotel", ProviderGuarantee.NONE)
            .stubReply("DELETE /room", createReply("room").withLostReply());
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              for (int index = 0; index < 3; index++) {
                context.runEffect(
                    "room-" + index,
                    createRequest("room")
                        .withCompensation(room -> EffectRequest.delete("hotel", "/room")));
              }
              throw new TaskFailedException("rejected");
            });
    environment.advanceTime(Duration.ofSeconds(5));

    for (int expectedCallCount = 1; expectedCallCount <= 3; expectedCallCount++) {
      assertThat(hotel.getReceivedCalls()).hasSize(expectedCallCount);
      assertThat(listAppliedEffects()).doesNotContain("DELETE /seat-1");
      environment.advanceTime(Duration.ofSeconds(10));
    }

    assertThat(listAppliedEffects()).endsWith("DELETE /seat-1");
    assertThat(task.getUnresolvedStepNames()).hasSize(3);
  }
}
