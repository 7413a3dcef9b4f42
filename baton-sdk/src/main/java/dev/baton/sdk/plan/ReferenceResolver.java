package dev.baton.sdk.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.RequestValues;
import dev.baton.protocol.ValueReference;
import dev.baton.protocol.json.AbridgedJson;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.Update;
import java.util.HashMap;
import java.util.Map;

/**
 * Supplies the values that one request refers to. It parses each step's result once, retains only
 * the selected values, and bounds their total size, so that repeated references cannot fill the
 * heap.
 */
final class ReferenceResolver {
  /** More than the values of any valid request, whose exact limits are checked once it is built. */
  private static final int MAX_TOTAL_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  private record SelectedValue(JsonNode node, int sizeBytes) {}

  private final Iterable<ValueReference> references;
  private final Map<String, StepFuture<?>> futuresByStepName;
  private final Map<ValueReference, SelectedValue> selectedValues = new HashMap<>();
  private long selectedBytes;
  private long insertedBytes;

  ReferenceResolver(RequestValues values, Map<String, StepFuture<?>> futuresByStepName) {
    references = Iterables.concat(values.getPathValuesList(), values.getBodyValuesList());
    this.futuresByStepName = futuresByStepName;
  }

  /** Called for each insertion; a path can repeat a placeholder. */
  JsonNode resolveValue(ValueReference reference) {
    if (!selectedValues.containsKey(reference)) {
      selectValues(reference.getStepName());
    }
    SelectedValue value = requireNonNull(selectedValues.get(reference));
    insertedBytes += value.sizeBytes();
    checkTotalSize(insertedBytes);
    return value.node();
  }

  private void selectValues(String stepName) {
    Object stepResult = requireNonNull(futuresByStepName.get(stepName)).get();
    boolean isAbridged = stepResult instanceof ProviderReply reply && reply.bodyOmitted();
    JsonNode result = parseResult(stepName, stepResult);
    for (ValueReference reference : references) {
      if (reference.getStepName().equals(stepName)) {
        JsonNode node = result.at(reference.getPointer());
        checkArgument(
            !node.isMissingNode(),
            "the result of step \"%s\" has no value at \"%s\"",
            stepName,
            reference.getPointer());
        ByteString json = JsonCodec.PAYLOAD.writeValue(node);
        checkArgument(
            !(isAbridged && AbridgedJson.hasMarker(json)),
            "the value at \"%s\" was omitted from the reply of step \"%s\", because it was too large",
            reference.getPointer(),
            stepName);
        int sizeBytes = json.size();
        selectedBytes += sizeBytes;
        checkTotalSize(selectedBytes);
        selectedValues.put(reference, new SelectedValue(node, sizeBytes));
      }
    }
  }

  private JsonNode parseResult(String stepName, Object result) {
    try {
      if (result instanceof ProviderReply reply) {
        checkArgument(
            !(reply.bodyOmitted() && reply.body().isEmpty()),
            "the reply body of step \"%s\" was omitted, because it was too large or truncated",
            stepName);
        return JsonCodec.PAYLOAD.readTree(reply.body());
      }
      Object value = result instanceof Update<?> update ? update.getValue() : result;
      return JsonCodec.PAYLOAD.readTree(((JsonPayload) value).bytes());
    } catch (InvalidJsonException e) {
      throw new IllegalArgumentException(
          "the result of step \"%s\" is not JSON: %s".formatted(stepName, e.getMessage()), e);
    }
  }

  private static void checkTotalSize(long byteCount) {
    checkArgument(
        byteCount <= MAX_TOTAL_BYTES,
        "the referenced values exceed the payload limit of %s bytes",
        Limits.MAX_PAYLOAD_BYTES);
  }
}
