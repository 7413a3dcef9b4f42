package dev.baton.testkit;

import com.google.protobuf.ByteString;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.plan.PlanTask;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A test environment with one provider, and one task type whose code each test supplies. */
@Timeout(60)
abstract class EnvironmentFixture {
  record Resource(String id) {}

  /** The faults under which task code must behave the same. */
  enum Faults {
    NONE,
    TAKEOVERS,
    UNKNOWN_OUTCOMES,
    BOTH
  }

  static final StubReply DECLINE = StubReply.declineWith(402, Map.of("id", "insufficient_funds"));

  final TaskTestEnvironment environment = new TaskTestEnvironment();
  final StubProvider provider = environment.addProvider("shop");

  @BeforeEach
  void stubResources() {
    for (String name : List.of("seat", "room", "capture")) {
      provider
          .stubReply("POST /" + name, createReply(name))
          .stubReply("DELETE /" + name + "-1", createReply(name));
    }
  }

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  static StubReply createReply(String name) {
    return StubReply.succeedWith(new Resource(name + "-1"));
  }

  static EffectRequest<Resource> createRequest(String name) {
    return EffectRequest.post("shop", "/" + name, Map.of(), Resource.class);
  }

  static EffectRequest<Resource> createCompensatedRequest(String name) {
    return createRequest(name)
        .withCompensation(resource -> EffectRequest.delete("shop", "/{id}", resource.id()));
  }

  void injectFaults(Faults faults) {
    if (faults == Faults.TAKEOVERS || faults == Faults.BOTH) {
      environment.forceTakeoverAtEveryStep();
    }
    if (faults == Faults.UNKNOWN_OUTCOMES || faults == Faults.BOTH) {
      environment.forceUnknownOutcomeAtEveryEffect();
    }
  }

  /** From now on, a task's first step selects the value mapping of release 0.1.0. */
  void recordReleasedMapping() {
    environment.setMessageFilter(
        message -> {
          if (message.getUpdate().getStepsCount() == 0
              || message.getUpdate().getFirstStepIndex() > 0) {
            return message;
          }
          var changed = message.toBuilder();
          changed
              .getUpdateBuilder()
              .getStepsBuilder(0)
              .clearMappingVersion()
              .setUsesStrictMapping(true)
              .setChecksHiddenPrimitives(true)
              .setProbesMissingProperties(true);
          return changed.build();
        });
  }

  void deployCode(TaskDefinition<String, ?> code) {
    environment.deployTaskType("test", 1, String.class, code);
  }

  TestTask startTask(TaskDefinition<String, ?> code) {
    deployCode(code);
    return environment.startTask("task-1", "test", "input");
  }

  List<String> listAppliedEffects() {
    return environment.getAppliedEffects().stream().map(StubCall::getRequestLine).toList();
  }

  TestTask startPlan(String json) {
    environment.deployTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask());
    return environment.startTask(
        "task-1", Plan.TASK_TYPE, new JsonPayload(ByteString.copyFromUtf8(json)));
  }
}
