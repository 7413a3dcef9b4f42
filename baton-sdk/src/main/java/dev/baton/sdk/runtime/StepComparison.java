package dev.baton.sdk.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import org.jspecify.annotations.Nullable;

/** Compares the step that code requests with the recorded step of the same name. */
final class StepComparison {
  private StepComparison() {}

  /**
   * Names the part that differs, or returns null. Durations, interruptibility and the names of
   * reply headers may differ: the recorded ones stand. Values are not quoted, because the text is
   * shown to users who may not read payloads.
   */
  static @Nullable String findDifference(StepDefinition recorded, StepDefinition requested) {
    if (StepRules.getPublicKind(recorded) != StepRules.getPublicKind(requested)
        || recorded.getCompensation() != requested.getCompensation()) {
      return "kind";
    }
    if (!recorded.getSignalName().equals(requested.getSignalName())) {
      return "signal name";
    }
    if (!recorded.getTargetTaskId().isEmpty()) {
      return findMessageDifference(recorded, requested);
    }
    ProviderRequest recordedRequest = recorded.getRequest();
    ProviderRequest request = requested.getRequest();
    String difference =
        findDifference(selectComparedFields(recordedRequest), selectComparedFields(request));
    return difference != null || isSameBody(recordedRequest.getBody(), request.getBody())
        ? difference
        : "request body";
  }

  private static @Nullable String findDifference(
      ProviderRequest recorded, ProviderRequest requested) {
    if (recorded.equals(requested)) {
      return null;
    }
    for (var field : ProviderRequest.getDescriptor().getFields()) {
      if (!recorded.getField(field).equals(requested.getField(field))) {
        return "request " + field.getName();
      }
    }
    return null;
  }

  /** A child keeps its recorded ID, labels, timeout and type version. */
  private static @Nullable String findMessageDifference(
      StepDefinition recorded, StepDefinition requested) {
    if (recorded.hasChild()) {
      if (!recorded.getChild().getType().equals(requested.getChild().getType())) {
        return "child type";
      }
      return isSameBody(recorded.getChild().getInput(), requested.getChild().getInput())
          ? null
          : "child input";
    }
    if (!recorded.getTargetTaskId().equals(requested.getTargetTaskId())) {
      return "recipient";
    }
    return isSameBody(recorded.getSignalValue(), requested.getSignalValue())
        ? null
        : "signal value";
  }

  private static ProviderRequest selectComparedFields(ProviderRequest request) {
    return request.toBuilder().clearBody().clearBodyInInput().clearReplyHeaderNames().build();
  }

  private static boolean isSameBody(ByteString recorded, ByteString requested) {
    // Buffers are compared by a JVM intrinsic, which is fast even in a worker's first replays.
    return recorded.asReadOnlyByteBuffer().equals(requested.asReadOnlyByteBuffer())
        || isSameJson(recorded, requested);
  }

  /** The order of a map's or a bean's properties may differ between JVMs. */
  private static boolean isSameJson(ByteString recorded, ByteString requested) {
    try {
      return JsonCodec.PAYLOAD
          .readTree(recorded)
          .equals(StepComparison::compareScalars, JsonCodec.PAYLOAD.readTree(requested));
    } catch (InvalidJsonException e) {
      return false;
    }
  }

  /** Returns 0 for equal values. SDK releases differ in the notation of some numbers. */
  private static int compareScalars(JsonNode recorded, JsonNode requested) {
    if (recorded.isNumber() && requested.isNumber()) {
      return recorded.decimalValue().compareTo(requested.decimalValue());
    }
    return recorded.equals(requested) ? 0 : 1;
  }
}
