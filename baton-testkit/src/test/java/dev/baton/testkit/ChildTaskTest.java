package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.core.admission.Resource;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.sdk.ChildFuture;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.ChildTaskFailedException;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.Scope;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import dev.baton.sdk.plan.PlanTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChildTaskTest extends EnvironmentFixture {
  @BeforeEach
  void deployLeg() {
    deployLeg((context, name) -> context.runEffect(name, createCompensatedRequest(name)));
  }

  @ParameterizedTest
  @EnumSource
  void returnsEachResultOnce(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              ChildFuture<Resource> seat = context.startChildTask("seat", createLeg("seat"));
              ChildFuture<Resource> room = context.startChildTask("room", createLeg("room"));
              context.awaitAll(seat, room);
              return seat.get().id()
                  + room.get().id()
                  + context.runChildTask("capture", createLeg("capture")).id();
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("seat-1room-1capture-1");
    assertThat(listAppliedEffects())
        .containsExactlyInAnyOrder("POST /seat", "POST /room", "POST /capture");
    assertThat(task.getChild("seat").getId()).startsWith("task-1.seat.");
    HistoryReplayer.replayHistory(
        task.getChild("seat").exportHistory(),
        String.class,
        (context, name) -> context.runEffect(name, createCompensatedRequest(name)));
  }

  @ParameterizedTest
  @EnumSource
  void compensatesCompletedChildrenLatestFirst(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture", DECLINE);
    TestTask task =
        startTask(
            (context, input) -> {
              for (String name : List.of("seat", "room", "capture")) {
                context.runChildTask(name, createLeg(name));
              }
              return "booked";
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("child task of step \"capture\" ended as failed");
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getChild("capture").getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @ParameterizedTest
  @EnumSource
  void cancelledParentEndsAfterItsChildHasCompensated(Faults faults) {
    injectFaults(faults);
    provider.stubReply("DELETE /seat-1", createReply("seat").withLatency(Duration.ofSeconds(20)));
    TestTask task = startWithWaitingChild();

    task.cancel();
    environment.advanceTime(Duration.ofSeconds(15));
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_COMPENSATING);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void compensatesOnlyConcurrentChildrenAtTheSameTime(Faults faults) {
    injectFaults(faults);
    for (String name : List.of("seat", "room")) {
      provider.stubReply(
          "DELETE /" + name + "-1", createReply(name).withLatency(Duration.ofSeconds(5)));
    }
    TestTask task =
        startTask(
            (context, input) -> {
              context.runChildTask("capture", createLeg("capture"));
              context.awaitAll(
                  context.startChildTask("seat", createLeg("seat")),
                  context.startChildTask("room", createLeg("room")));
              throw new TaskFailedException("no ticket");
            });

    environment.advanceTime(Duration.ofSeconds(3));
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(task.getChild("room").getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(task.getChild("capture").getState()).isEqualTo(TASK_STATE_COMPLETED);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).hasSize(6).endsWith("DELETE /capture-1");
  }

  @Test
  void failureCancelsAChildThatIsNotAwaited() {
    deployWaitingLeg();
    TestTask task =
        startTask(
            (context, input) -> {
              context.startChildTask("seat", createLeg("seat"));
              context.sleep("delay", Duration.ofMinutes(1));
              throw new TaskFailedException("no room");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void compensatesAChildThatCompletesDespiteTheCancellation() throws IOException {
    provider.stubReply("POST /seat", createReply("seat").withLatency(Duration.ofSeconds(5)));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runChildTask("seat", createLeg("seat"));
              return context.awaitSignal("confirmed", String.class);
            });
    environment.advanceTime(Duration.ofSeconds(1));

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
    assertThat(TaskSnapshot.parseFrom(task.getChild("seat").exportHistory()).getEventsList())
        .filteredOn(HistoryEvent::hasCancelRequested)
        .hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void awaitAnyReturnsTheChildThatEndsFirst(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /seat", createReply("seat").withLatency(Duration.ofSeconds(5)));
    TestTask task =
        startTask(
            (context, input) -> {
              ChildFuture<Resource> seat = context.startChildTask("seat", createLeg("seat"));
              return context
                      .awaitAny(List.of(seat, context.startChildTask("room", createLeg("room"))))
                      .get()
                      .id()
                  + seat.get().id();
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("room-1seat-1");
  }

  @Test
  void omitsResultsBeyondTheParentsHistoryLimit() {
    environment.deployTaskType(
        "report", 1, String.class, (context, input) -> "x".repeat(Limits.MAX_PAYLOAD_BYTES - 2));
    TestTask task =
        startTask(
            (context, input) -> {
              var reports =
                  IntStream.range(0, 41)
                      .mapToObj(
                          index ->
                              context.startChildTask(
                                  "report-" + index, ChildTask.of("report", input, String.class)))
                      .toList();
              return reports.stream().mapToInt(report -> report.get().length()).sum();
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getException()).contains("result exceeded this task's history limit");
  }

  @Test
  void childOutlastsAParentThatCompletes() {
    deployWaitingLeg();
    TestTask task =
        startTask(
            (context, input) -> context.startChildTask("seat", createLeg("seat")).getTaskId());

    assertThat(task.awaitResult(String.class)).isEqualTo(task.getChild("seat").getId());
    task.getChild("seat").sendSignal("confirmed", "yes");
    assertThat(task.getChild("seat").awaitResult(Resource.class)).isEqualTo(new Resource("seat-1"));
  }

  @Test
  void compensatesGrandchildrenOfACompletedChild() {
    environment.deployTaskType(
        "journey", 1, String.class, (context, name) -> context.runChildTask(name, createLeg(name)));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runChildTask("journey", ChildTask.of("journey", "seat", Resource.class));
              return context.awaitSignal("confirmed", String.class);
            });
    environment.advanceTime(Duration.ofDays(3));

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getChild("journey").getChild("seat").getState())
        .isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void scopeCompensatesOnlyItsChild() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runChildTask("seat", createLeg("seat"));
              Scope hotel = context.openScope("hotel");
              hotel.runChildTask("room", createLeg("room"));
              return hotel.compensate();
            });

    assertThat(task.awaitResult(Boolean.class)).isTrue();
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /room-1");
  }

  @Test
  void declaredCompensationReplacesTheChildsOwn() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runChildTask(
                  "seat", createLeg("seat").withCompensation(seat -> createLeg("capture")));
              context.runChildTask("room", createLeg("room"));
              context.dropCompensation("room");
              throw new TaskFailedException("no ticket");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "POST /capture");
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_COMPLETED);
  }

  @Test
  void childsFailedCompensationHoldsItsParentButNoOtherCompensation() {
    provider.stubReply("DELETE /room-1", DECLINE);
    TestTask task = startFailingAfterTwoChildren();

    environment.advanceTime(Duration.ofHours(1));
    assertThat(task.getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(task.getUnresolvedStepNames()).isEmpty();
    assertThat(task.getChild("room").getState()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).endsWith("DELETE /seat-1");

    task.getChild("room").skipCompensation("room");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void terminationOfACompensatingChildFailsThatCompensation() {
    provider.stubReply("DELETE /room-1", DECLINE);
    TestTask task = startFailingAfterTwoChildren();
    environment.advanceTime(Duration.ofHours(1));

    task.getChild("room").terminate();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    task.retry();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    task.skipCompensation("room");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void terminationReachesARunningChild() {
    TestTask task = startWithWaitingChild();

    task.terminate();

    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @Test
  void parentCatchesTheCancellationOfItsChild() {
    deployWaitingLeg();
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return context.runChildTask("seat", createLeg("seat")).id();
              } catch (ChildTaskFailedException e) {
                return e.getState();
              }
            });
    environment.advanceTime(Duration.ofMinutes(1));

    task.getChild("seat").cancel();

    assertThat(task.awaitResult(String.class)).isEqualTo("cancelled");
  }

  @Test
  void childHasItsOwnTimeoutAndLabels() {
    deployWaitingLeg();
    StartOptions options =
        StartOptions.DEFAULT.withTimeout(Duration.ofMinutes(5)).withLabels(Map.of("leg", "1"));
    TestTask task =
        startTask(
            (context, input) ->
                context.runChildTask("seat", createLeg("seat").withOptions(options)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("timeout has passed");
    assertThat(task.getChild("seat").getLabels()).isEqualTo(Map.of("leg", "1"));
  }

  @Test
  void parentWaitsForASuspendedChild() {
    deployLeg(
        (context, name) -> {
          throw new IllegalStateException("defect");
        });
    TestTask task = startTask((context, input) -> context.runChildTask("seat", createLeg("seat")));
    environment.advanceTime(Duration.ofHours(1));
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.getChild("seat").getState()).isEqualTo(TASK_STATE_SUSPENDED);

    deployLeg();

    assertThat(task.awaitResult(Resource.class)).isEqualTo(new Resource("seat-1"));
  }

  @Test
  void suspendsAParentThatReplaysAnotherInput() {
    TestTask task = startWithWaitingChild();
    byte[] history = task.exportHistory();

    HistoryReplayer.replayHistory(
        history, String.class, (context, input) -> context.runChildTask("seat", createLeg("seat")));
    assertThatThrownBy(
            () ->
                HistoryReplayer.replayHistory(
                    history,
                    String.class,
                    (context, input) -> context.runChildTask("seat", createLeg("room"))))
        .hasMessageContaining("different child input");
  }

  @Test
  void refusesAChildBeyondTheDepthLimit() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runChildTask("next", ChildTask.of("test", input, String.class)));
    for (int depth = 0; depth < Limits.MAX_CHILD_DEPTH; depth++) {
      task = task.getChild("next");
    }

    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("limit of 8 levels");
  }

  @Test
  void refusesChildrenBeyondTheFanOutLimit() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.awaitAll(
                  IntStream.range(0, 320)
                      .mapToObj(
                          index ->
                              context.startChildTask(
                                  "part-" + index,
                                  ChildTask.of(
                                      index == 0 ? "test" : "type-without-worker",
                                      input,
                                      Void.class)))
                      .toList());
              return input;
            });

    assertThat(task.getChild("part-0").getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getChild("part-0").getReason()).contains("would be 102400", "limit of 100000");
  }

  @Test
  void refusesAnInputThatIsNotJson() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runChildTask(
                    "seat",
                    ChildTask.of(
                        "leg", new JsonPayload(ByteString.copyFromUtf8("{")), Void.class)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("not one JSON value");
  }

  @ParameterizedTest
  @EnumSource
  void deliversSignalsInOrderInBothDirections(Faults faults) {
    injectFaults(faults);
    deployLeg(
        (context, name) -> {
          String digits = "";
          for (int index = 0; index < 3; index++) {
            digits += context.awaitSignal("digit", Integer.class);
          }
          context.signalTask("answer", requireNonNull(context.getParentTaskId()), "digits", digits);
          return new Resource(name);
        });
    TestTask task =
        startTask(
            (context, input) -> {
              String childId = context.startChildTask("seat", createLeg("seat")).getTaskId();
              for (int digit = 1; digit <= 3; digit++) {
                context.startSignalSend("digit-" + digit, childId, "digit", digit);
              }
              return context.awaitSignal("digits", String.class);
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("123");
    assertThat(task.getChild("seat").getUnconsumedSignalNames()).isEmpty();
  }

  @Test
  void failsAfterASignalToAnUnknownTask() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.signalTask("notify", "task-2", "ready", null);
              return "sent";
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("was refused", "no task with id=task-2");
  }

  @ParameterizedTest
  @EnumSource
  void planPassesValuesToItsChildrenAndCompensatesThem(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture/seat-1", DECLINE);
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "choice", "signal": "choice"},
          {"name": "flight", "child": {"type": "leg", "input": "seat"}},
          {"parallel": [
            {"name": "hotel", "child": {"type": "plan", "input": {"steps": [
              {"name": "go", "signal": "go"},
              {"name": "room", "effect": {"provider": "shop", "path": "/room", "body": {}},
               "compensation": {"provider": "shop", "method": "DELETE", "path": "/room-1"}},
              {"name": "notify", "send_signal": {"parent": true, "name": "booked"}}]},
              "input_values": {"/steps/1/effect/body/nights": {"step": "choice"}}}},
            {"name": "go", "send_signal": {"child": "hotel", "name": "go", "value": {}, "values": {"/seat": {"step": "flight"}}}},
            {"name": "booked", "signal": "booked"}]},
          {"name": "capture", "effect": {"provider": "shop", "path": "/capture/{id}",
            "path_values": {"id": {"step": "flight", "pointer": "/id"}}}}]}
        """);

    task.sendSignal("choice", 2);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
    assertThat(environment.getAppliedEffects().get(1).readBody(Map.class))
        .isEqualTo(Map.of("nights", 2));
  }

  @Test
  void planContinuesAfterAFailedChildIfAsked() {
    provider.stubReply("POST /seat", DECLINE);
    TestTask task =
        startPlan(
            """
        {"on_decline": "continue", "steps": [{"name": "flight", "child": {"type": "leg", "input": "seat"}}]}
        """);

    assertThat(task.awaitResult(PlanTask.Result.class).declinedSteps()).containsExactly("flight");
  }

  private static ChildTask<Resource> createLeg(String name) {
    return ChildTask.of("leg", name, Resource.class);
  }

  private void deployLeg(TaskDefinition<String, Resource> code) {
    environment.deployTaskType("leg", 1, String.class, code);
  }

  private void deployWaitingLeg() {
    deployLeg(
        (context, name) -> {
          Resource resource = context.runEffect(name, createCompensatedRequest(name));
          context.awaitSignal("confirmed", String.class);
          return resource;
        });
  }

  private TestTask startWithWaitingChild() {
    deployWaitingLeg();
    TestTask task = startTask((context, input) -> context.runChildTask("seat", createLeg("seat")));
    environment.advanceTime(Duration.ofMinutes(1));
    return task;
  }

  private TestTask startFailingAfterTwoChildren() {
    return startTask(
        (context, input) -> {
          context.runChildTask("seat", createLeg("seat"));
          context.runChildTask("room", createLeg("room"));
          throw new TaskFailedException("no ticket");
        });
  }
}
