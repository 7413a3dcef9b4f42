package dev.baton.sdk.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.plan.Plan;
import dev.baton.protocol.plan.PlanStep;
import dev.baton.protocol.plan.RequestTemplate;
import dev.baton.protocol.plan.ValueReference;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectNotAppliedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One execution of a plan. It retains only later stages and results that requests refer to. */
final class PlanRun {
  private static final int STEP_OVERHEAD_BYTES = 400;

  private final TaskContext context;
  private final boolean continueOnDecline;
  private final Set<String> referencedStepNames;
  private final Queue<List<PlanStep>> remainingStages;
  private final Map<String, StepFuture<JsonPayload>> referencedSteps = new HashMap<>();
  private final List<String> declinedStepNames = new ArrayList<>();
  private long retainedBytes;

  /** A scheduled step; {@code isRetained} if a reference or compensation keeps its result. */
  private record StartedStep(StepFuture<?> future, boolean isRetained) {}

  PlanRun(TaskContext context, Plan plan) {
    this.context = context;
    continueOnDecline = plan.continueOnDecline();
    referencedStepNames = plan.referencedStepNames();
    remainingStages = new ArrayDeque<>(plan.stages());
    for (List<PlanStep> stage : remainingStages) {
      retainedBytes += estimateBytes(stage);
    }
  }

  /** Returns the names of the steps after whose decline the plan continued. */
  List<String> runStages() {
    while (!remainingStages.isEmpty()) {
      for (StartedStep step : startStage(remainingStages.remove())) {
        context.reportRetainedBytes(retainedBytes);
        awaitStep(step);
      }
    }
    return declinedStepNames;
  }

  private List<StartedStep> startStage(List<PlanStep> stage) {
    retainedBytes -= estimateBytes(stage);
    List<StartedStep> awaitedSteps = new ArrayList<>(stage.size());
    for (PlanStep step : stage) {
      StepFuture<?> future = startStep(step);
      if (step instanceof PlanStep.Call call && !call.awaitOutcome()) {
        future.detach();
      } else {
        boolean hasCompensation = step instanceof PlanStep.Call call && call.compensation() != null;
        awaitedSteps.add(
            new StartedStep(future, hasCompensation || referencedStepNames.contains(step.name())));
      }
    }
    return awaitedSteps;
  }

  private StepFuture<?> startStep(PlanStep step) {
    return switch (step) {
      case PlanStep.Sleep sleep -> context.startSleep(sleep.name(), sleep.duration());
      case PlanStep.Signal signal ->
          retainIfReferenced(
              context.startSignalWait(
                  signal.name(), signal.signalName(), JsonPayload.class, signal.timeout()));
      case PlanStep.Call call -> retainIfReferenced(startCall(call));
    };
  }

  private StepFuture<JsonPayload> startCall(PlanStep.Call call) {
    String name = call.name();
    EffectRequest<JsonPayload> request = createRequest(name, call.request());
    if (call.timeout() != null) {
      request = request.withTimeout(call.timeout());
    }
    RequestTemplate compensation = call.compensation();
    if (compensation != null) {
      request = request.withCompensation(reply -> createRequest(name, compensation));
      retainedBytes += estimateBytes(compensation);
    }
    return call.isEffect() ? context.startEffect(name, request) : context.startQuery(name, request);
  }

  private StepFuture<JsonPayload> retainIfReferenced(StepFuture<JsonPayload> future) {
    if (referencedStepNames.contains(future.getStepName())) {
      referencedSteps.put(future.getStepName(), future);
    }
    return future;
  }

  private void awaitStep(StartedStep step) {
    try {
      if (step.future().get() instanceof JsonPayload value && step.isRetained()) {
        retainedBytes += value.bytes().size();
      }
    } catch (EffectDeclinedException | EffectNotAppliedException e) {
      if (!continueOnDecline) {
        throw e;
      }
      declinedStepNames.add(step.future().getStepName());
    }
  }

  private EffectRequest<JsonPayload> createRequest(String stepName, RequestTemplate template) {
    try {
      return EffectRequest.of(template.resolveRequest(this::resolveValue), JsonPayload.class);
    } catch (IllegalArgumentException | TaskFailedException e) {
      throw new TaskFailedException(
          "Cannot build a request of step \"%s\": %s".formatted(stepName, e.getMessage()), e);
    }
  }

  private JsonNode resolveValue(ValueReference reference) {
    JsonPayload result = requireNonNull(referencedSteps.get(reference.stepName())).get();
    JsonNode value = JsonCodec.PAYLOAD.readTree(result.bytes()).at(reference.pointer());
    checkArgument(
        !value.isMissingNode(),
        "the result of step \"%s\" has no value at \"%s\"",
        reference.stepName(),
        reference.pointer());
    return value;
  }

  private static long estimateBytes(List<PlanStep> stage) {
    long byteCount = 0;
    for (PlanStep step : stage) {
      byteCount += STEP_OVERHEAD_BYTES;
      if (step instanceof PlanStep.Call call) {
        byteCount += estimateBytes(call.request()) + estimateBytes(call.compensation());
      }
    }
    return byteCount;
  }

  private static long estimateBytes(@Nullable RequestTemplate template) {
    return template == null ? 0 : template.request().getSerializedSize();
  }
}
