package dev.baton.sdk.runtime;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import org.jspecify.annotations.Nullable;

/** Compares the step that code requests with the recorded step of the same name. */
final class StepComparison {
  private StepComparison() {}

  /**
   * Names the part that differs, or returns null. Durations may differ: the recorded one stands.
   * Values are not quoted, because the text is shown to users who may not read payloads.
   */
  static @Nullable String findDifference(StepDefinition recorded, StepDefinition requested) {
    if (recorded.getKind() != requested.getKind()
        || recorded.getCompensation() != requested.getCompensation()) {
      return "kind";
    }
    if (!recorded.getSignalName().equals(requested.getSignalName())) {
      return "signal name";
    }
    return findDifference(
        recorded.getRequest(), requested.getRequest().toBuilder().clearBodyInInput().build());
  }

  private static @Nullable String findDifference(
      ProviderRequest recorded, ProviderRequest requested) {
    if (recorded.equals(requested)) {
      return null;
    }
    for (var field : ProviderRequest.getDescriptor().getFields()) {
      boolean isEquivalent =
          recorded.getField(field).equals(requested.getField(field))
              || (field.getNumber() == ProviderRequest.BODY_FIELD_NUMBER
                  && isSameJson(recorded.getBody(), requested.getBody()));
      if (!isEquivalent) {
        return "request " + field.getName();
      }
    }
    return null;
  }

  /** The order of a map's or a bean's properties may differ between JVMs. */
  private static boolean isSameJson(ByteString recorded, ByteString requested) {
    try {
      return JsonCodec.PAYLOAD.readTree(recorded).equals(JsonCodec.PAYLOAD.readTree(requested));
    } catch (InvalidJsonException e) {
      return false;
    }
  }
}
