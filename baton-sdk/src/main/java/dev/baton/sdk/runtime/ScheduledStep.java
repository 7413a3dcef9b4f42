package dev.baton.sdk.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.json.AbridgedJson;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectNotAppliedException;
import dev.baton.sdk.InvalidSignalException;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.StepTimeoutException;
import dev.baton.sdk.TaskCancelledException;
import org.jspecify.annotations.Nullable;

/** Converts a step's result to the value or the exception that task code sees. */
record ScheduledStep<T>(StepScheduler scheduler, Step step, Class<T> valueType)
    implements StepFuture<T> {
  private static final String OMISSION_CAUSE = "the reply body was too large or truncated";

  @Override
  public String getStepName() {
    return step.getName();
  }

  @Override
  public T get() {
    return decodeResult(awaitSuccess());
  }

  /** Returns the value for the step's compensation, which a late success has too. */
  T getAppliedValue() {
    StepResult lateSuccess = step.getLateSuccess();
    return lateSuccess == null ? get() : decodeResult(lateSuccess);
  }

  private T decodeResult(StepResult result) {
    ByteString payload = result.hasResponse() ? result.getResponse().getBody() : result.getValue();
    scheduler.getExecution().addRetainedBytes(payload.size());
    if (step.isLocal()) {
      // Decoded on the first run too, so that the code sees the same value as on replay.
      return Payloads.decodeValue(payload, valueType);
    }
    if (result.hasChild()) {
      return decodeChildResult(result);
    }
    if (valueType == ProviderReply.class) {
      return valueType.cast(convertReply(result));
    }
    boolean isOmitted = result.getResponse().getBodyOmitted();
    if (isOmitted
        && valueType == JsonPayload.class
        && Payloads.getThreadReader().marksOmittedPayloads()) {
      return valueType.cast(new JsonPayload(payload, describeUnreadableValue(OMISSION_CAUSE)));
    }
    try {
      return isOmitted && !payload.isEmpty()
          ? decodeAbridgedReply(payload)
          : Payloads.decodeValue(payload, valueType);
    } catch (InvalidJsonException e) {
      String message = describeUnreadableValue(isOmitted ? OMISSION_CAUSE : e.getMessage());
      throw result.hasResponse()
          ? new IllegalStateException(message, e)
          : new InvalidSignalException(message);
    }
  }

  private T decodeChildResult(StepResult result) {
    if (result.getChild().getResultOmitted() && valueType != Void.class) {
      throw new IllegalStateException(
          describeUnreadableValue("the child's result exceeded this task's history limit"));
    }
    try {
      return Payloads.decodeValue(result.getValue(), valueType);
    } catch (InvalidJsonException e) {
      throw new IllegalStateException(describeUnreadableValue(e.getMessage()), e);
    }
  }

  /** An effect must stay reversible, so its compensation function sees an omitted value as null. */
  private T decodeAbridgedReply(ByteString json) {
    return scheduler.getCompensatedStepName() == null
        ? Payloads.decodeAbridgedValue(json, valueType)
        : Payloads.decodeValue(AbridgedJson.replaceMarkersWithNull(json), valueType);
  }

  @Override
  public void detach() {
    step.detach();
  }

  @CanIgnoreReturnValue
  StepResult awaitSuccess() {
    StepResult result = scheduler.awaitResult(step);
    if (result.getOutcome() == Outcome.OUTCOME_SUCCEEDED) {
      return result;
    }
    throw createFailure(step);
  }

  /** Returns the exception for a step that has completed without success. */
  static RuntimeException createFailure(Step step) {
    StepResult result = step.getResult();
    if (step.isLocal() && !result.getValue().isEmpty()) {
      return Payloads.decodeValue(result.getValue(), LocalFailure.class)
          .createException(step.getName());
    }
    if (result.getOutcome() == Outcome.OUTCOME_DECLINED) {
      return result.hasChild() || !result.getRefusal().isEmpty()
          ? ScheduledChild.createFailure(step)
          : new EffectDeclinedException(step.getName(), convertReply(result));
    }
    return switch (result.getInterruption()) {
      case INTERRUPTION_TASK_STOPPING -> new TaskCancelledException(step.getName());
      case INTERRUPTION_STEP_TIMEOUT -> new StepTimeoutException(step.getName());
      default -> new EffectNotAppliedException(step.getName());
    };
  }

  private String describeUnreadableValue(@Nullable String cause) {
    return "Step \"%s\" succeeded, but its value is not a %s: %s"
        .formatted(step.getName(), valueType.getName(), cause);
  }

  private static ProviderReply convertReply(StepResult result) {
    ProviderResponse response = result.getResponse();
    String contentType =
        response.getContentType().isEmpty() ? "application/json" : response.getContentType();
    return new ProviderReply(
        response.getStatusCode(),
        contentType,
        response.getBody(),
        response.getBodyOmitted(),
        ReplyHeaders.convertToMap(response));
  }
}
