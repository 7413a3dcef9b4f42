package dev.baton.sdk.plan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Messages;
import dev.baton.protocol.PlanStage;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.plan.Plan;
import dev.baton.protocol.plan.RequestTemplate;
import dev.baton.sdk.ChildFuture;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.ChildTaskFailedException;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectNotAppliedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.SignalRefusedException;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import dev.baton.sdk.Update;
import java.time.Duration;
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

  private final TaskContext context;
  private final boolean continueOnDecline;
  private final Set<String> referencedStepNames;

  /** Serialized, so that each is one object for the collector and none retains the input. */
  private final Queue<byte[]> remainingStages;

  private final Map<String, StepFuture<?>> referencedSteps = new HashMap<>();
  private final List<String> declinedStepNames = new ArrayList<>();
  private Map<String, String> childIdsByStepName = Map.of();

  private long retainedBytes;

  PlanRun(TaskContext context, Plan plan, long retainedInputBytes) {
    this.context = context;
    retainedBytes = retainedInputBytes;
    continueOnDecline = plan.continueOnDecline();
    referencedStepNames = plan.referencedStepNames();
    remainingStages = new ArrayDeque<>(plan.stages().size());
    for (PlanStage stage : plan.stages()) {
      remainingStages.add(stage.toByteArray());
      retainedBytes += stage.getSerializedSize();
    }
  }

  PlanTask.Result runStages() {
    while (!remainingStages.isEmpty()) {
      runNextStage();
    }
    return new PlanTask.Result(declinedStepNames);
  }

  /** Throws the stage's first failure once all its started steps have completed. */
  private void runNextStage() {
    Queue<StepFuture<?>> futures = new ArrayDeque<>(1);
    RuntimeException failure = null;
    try {
      startNextStage(futures);
    } catch (TaskFailedException e) {
      failure = e; // A member's request cannot be built.
    }
    while (!futures.isEmpty()) {
      context.reportRetainedBytes(retainedBytes);
      try {
        awaitResult(futures.remove());
      } catch (TaskFailedException | TaskCancelledException e) {
        if (failure == null) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Adds the steps that are not detached to {@code futures}. */
  private void startNextStage(Queue<StepFuture<?>> futures) {
    byte[] serializedStage = remainingStages.remove();
    PlanStage stage =
        Messages.parseWithoutCopy(
            PlanStage.parser(), UnsafeByteOperations.unsafeWrap(serializedStage));
    for (PlanStep step : stage.getStepsList()) {
      StepFuture<?> future = startStep(step);
      if (step.getDetached()) {
        future.detach();
      } else {
        futures.add(future);
      }
    }
    retainedBytes -= serializedStage.length;
  }

  private StepFuture<?> startStep(PlanStep step) {
    StepDefinition definition = step.getDefinition();
    String name = definition.getName();
    Duration duration =
        definition.hasDurationMillis() ? Duration.ofMillis(definition.getDurationMillis()) : null;
    return switch (definition.getKind()) {
      case STEP_KIND_SLEEP -> context.startSleep(name, requireNonNull(duration));
      case STEP_KIND_SIGNAL ->
          retainIfReferenced(
              context.startSignalWait(
                  name, definition.getSignalName(), JsonPayload.class, duration));
      case STEP_KIND_UPDATE ->
          retainIfReferenced(
              context.startUpdateWait(
                  name, definition.getSignalName(), JsonPayload.class, duration));
      case STEP_KIND_EFFECT ->
          retainIfReferenced(context.startEffect(name, createCall(step, duration)));
      case STEP_KIND_CHILD -> retainIfReferenced(startChild(step));
      case STEP_KIND_SEND_SIGNAL ->
          context.startSignalSend(
              name,
              findRecipient(step),
              definition.getSignalName(),
              new JsonPayload(resolvePayload(step, definition.getSignalValue())));
      case STEP_KIND_QUERY ->
          retainIfReferenced(context.startQuery(name, createCall(step, duration)));
      default ->
          throw new IllegalStateException("A plan has no step of kind=" + definition.getKind());
    };
  }

  private EffectRequest<ProviderReply> createCall(PlanStep step, @Nullable Duration timeout) {
    String name = step.getDefinition().getName();
    EffectRequest<ProviderReply> request = createRequest(name, RequestTemplate.ofCall(step));
    if (timeout != null) {
      request = request.withTimeout(timeout);
    }
    if (step.hasCompensation()) {
      RequestTemplate compensation = RequestTemplate.ofCompensation(step);
      request = request.withCompensation(reply -> createRequest(name, compensation));
    }
    return request;
  }

  private StepFuture<?> startChild(PlanStep step) {
    String name = step.getDefinition().getName();
    TaskSpecification child = step.getDefinition().getChild();
    child = child.toBuilder().setInput(resolvePayload(step, child.getInput())).build();
    // A result that nothing refers to may be omitted at the history limit.
    Class<?> resultType = referencedStepNames.contains(name) ? JsonPayload.class : Void.class;
    ChildTask<?> request = ChildTask.of(child, resultType);
    if (step.hasCompensation()) {
      RequestTemplate compensation = RequestTemplate.ofCompensation(step);
      request = request.withCompensation(result -> createRequest(name, compensation));
    }
    ChildFuture<?> future = context.startChildTask(name, request);
    if (childIdsByStepName.isEmpty()) {
      childIdsByStepName = new HashMap<>();
    }
    childIdsByStepName.put(name, future.getTaskId());
    return future;
  }

  private String findRecipient(PlanStep step) {
    if (step.hasRecipientStepName()) {
      return requireNonNull(childIdsByStepName.get(step.getRecipientStepName()));
    }
    String taskId =
        step.getIsForParent() ? context.getParentTaskId() : step.getDefinition().getTargetTaskId();
    if (taskId == null) {
      throw new SignalRefusedException(step.getDefinition().getName(), "The task has no parent.");
    }
    return taskId;
  }

  private ByteString resolvePayload(PlanStep step, ByteString json) {
    return createRequest(
            step.getDefinition().getName(),
            RequestTemplate.ofPayload(json, step.getRequestValues()))
        .getProviderRequest()
        .getBody();
  }

  private StepFuture<?> retainIfReferenced(StepFuture<?> future) {
    if (referencedStepNames.contains(future.getStepName())) {
      referencedSteps.put(future.getStepName(), future);
    }
    return future;
  }

  private void awaitResult(StepFuture<?> future) {
    try {
      Object result = future.get();
      if (result instanceof Update<?> update) {
        result = update.getValue();
        update.reply(result);
      }
      boolean isRetained = referencedStepNames.contains(future.getStepName());
      if (isRetained && result instanceof ProviderReply reply) {
        retainedBytes += reply.body().size();
      } else if (isRetained && result instanceof JsonPayload value) {
        retainedBytes += value.bytes().size();
      }
    } catch (EffectDeclinedException
        | EffectNotAppliedException
        | ChildTaskFailedException
        | SignalRefusedException e) {
      if (!continueOnDecline) {
        throw e;
      }
      declinedStepNames.add(future.getStepName());
    }
  }

  private EffectRequest<ProviderReply> createRequest(String stepName, RequestTemplate template) {
    try {
      var resolver = new ReferenceResolver(template.values(), referencedSteps);
      return EffectRequest.of(template.resolveRequest(resolver::resolveValue), ProviderReply.class);
    } catch (IllegalArgumentException | TaskFailedException e) {
      throw new TaskFailedException(
          "Cannot build a request of step \"%s\": %s".formatted(stepName, e.getMessage()), e);
    }
  }
}
