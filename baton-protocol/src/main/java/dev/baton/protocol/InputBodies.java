package dev.baton.protocol;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;

/**
 * Removes and restores the request bodies that are a part of their task's input. They are a third
 * of a plan's history, and the journal holds them only once.
 */
public final class InputBodies {
  private InputBodies() {}

  public static TaskUpdate removeBodies(TaskUpdate update) {
    TaskUpdate.Builder result = null;
    for (int index = 0; index < update.getStepsCount(); index++) {
      StepDefinition step = update.getSteps(index);
      if (step.getRequest().hasBodyInInput()) {
        result = result == null ? update.toBuilder() : result;
        result.setSteps(
            index, step.toBuilder().setRequest(step.getRequest().toBuilder().clearBody()));
      }
    }
    return result == null ? update : result.build();
  }

  /** Returns {@code step} with a body instead of a range. The body shares the input's memory. */
  public static StepDefinition restoreBody(StepDefinition step, Supplier<ByteString> input) {
    ProviderRequest request = step.getRequest();
    if (!request.hasBodyInInput()) {
      return step;
    }
    ByteRange range = request.getBodyInInput();
    ByteString body =
        input.get().substring(range.getOffset(), range.getOffset() + range.getLength());
    return step.toBuilder()
        .setRequest(request.toBuilder().clearBodyInInput().setBody(body))
        .build();
  }

  /** As {@link #restoreBody}, but the body does not retain the input. */
  public static StepDefinition restoreBodyAsCopy(StepDefinition step, Supplier<ByteString> input) {
    if (!step.getRequest().hasBodyInInput()) {
      return step;
    }
    StepDefinition.Builder restored = restoreBody(step, input).toBuilder();
    ProviderRequest.Builder request = restored.getRequestBuilder();
    request.setBody(ByteString.copyFrom(request.getBody().asReadOnlyByteBuffer()));
    return restored.build();
  }

  /** Returns the approximate size that a journaled update has with its bodies. */
  public static long computeRestoredBytes(TaskUpdate update) {
    return update.getSerializedSize()
        + update.getStepsList().stream()
            .mapToLong(step -> getRemovedBytes(step.getRequest()))
            .sum();
  }

  /** Returns the approximate size that a journaled request has with its body. */
  public static int computeRestoredBytes(ProviderRequest request) {
    return request.getSerializedSize() + getRemovedBytes(request);
  }

  public static int getRemovedBytes(ProviderRequest request) {
    return request.getBodyInInput().getLength();
  }
}
