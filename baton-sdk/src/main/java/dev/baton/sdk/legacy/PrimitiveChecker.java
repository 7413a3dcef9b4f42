package dev.baton.sdk.legacy;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses JSON that lacks or nulls a primitive. The check replaces parts of Jackson's
 * deserializers, which can change their behavior. So it is a separate pass, whose value and other
 * failures are discarded.
 */
final class PrimitiveChecker {
  private final JsonCodec checkingCodec;
  private final boolean probesMissingProperties;

  PrimitiveChecker(JsonCodec checkingCodec, boolean probesMissingProperties) {
    this.checkingCodec = checkingCodec;
    this.probesMissingProperties = probesMissingProperties;
  }

  PrimitiveChecker withoutProbe() {
    return new PrimitiveChecker(checkingCodec, /* probesMissingProperties= */ false);
  }

  void checkPrimitives(ByteString json, Class<?> type) {
    Exception mismatch = findPrimitiveMismatch(json, type);
    // A primitive that is read as a type ID fails like a missing one.
    if (mismatch != null
        && !(mismatch instanceof JsonMappingException failure && isPresent(json, type, failure))) {
      throw new InvalidJsonException(mismatch);
    }
  }

  private boolean isPresent(ByteString json, Class<?> type, JsonMappingException failure) {
    JsonNode root;
    try {
      root = JsonCodec.ENVELOPE.readTree(json);
    } catch (InvalidJsonException e) {
      return false;
    }
    var probe =
        new MissingPropertyProbe(root, markedJson -> findPrimitiveMismatch(markedJson, type));
    return hasValueAtPath(root, type, failure)
        && !(probesMissingProperties && probe.confirmsFailure(failure));
  }

  private @Nullable Exception findPrimitiveMismatch(ByteString json, Class<?> type) {
    try {
      checkingCodec.mapValue(json, type, UnaryOperator.identity(), Map.of());
      return null;
    } catch (IOException | RuntimeException e) {
      return Throwables.getCausalChain(e).stream().anyMatch(PrimitiveChecker::isPrimitiveMismatch)
          ? e
          : null;
    }
  }

  private static boolean isPrimitiveMismatch(Throwable failure) {
    Class<?> type =
        failure instanceof MismatchedInputException mismatch ? mismatch.getTargetType() : null;
    return type != null && (type.isArray() ? type.getComponentType() : type).isPrimitive();
  }

  private boolean hasValueAtPath(JsonNode root, Class<?> type, JsonMappingException failure) {
    JsonNode node = root;
    for (JsonMappingException.Reference segment : failure.getPath()) {
      String name = segment.getFieldName();
      if (name == null && node instanceof ArrayNode array) {
        node = array.path(findFailedIndex(root, type, failure, array, segment.getIndex()));
      } else {
        node = name == null ? node.path(segment.getIndex()) : node.path(name);
      }
    }
    return MissingPropertyProbe.hasValue(node);
  }

  /**
   * Returns the index of the element that causes {@code failure}, by bisecting the length of {@code
   * array}, a node of {@code root}. {@code reportedIndex} is only a lower bound, because Jackson
   * does not count duplicates in a set or skipped nulls.
   */
  private int findFailedIndex(
      JsonNode root,
      Class<?> type,
      JsonMappingException failure,
      ArrayNode array,
      int reportedIndex) {
    List<JsonNode> elements = ImmutableList.copyOf(array);
    int lowIndex = reportedIndex;
    int highIndex = elements.size() - 1;
    for (int index = lowIndex;
        lowIndex >= 0 && lowIndex < highIndex;
        index = (lowIndex + highIndex) >>> 1) {
      array.removeAll().addAll(elements.subList(0, index + 1));
      if (findPrimitiveMismatch(JsonCodec.ENVELOPE.writeValue(root), type)
              instanceof JsonMappingException repeated
          && repeated.getPathReference().equals(failure.getPathReference())) {
        highIndex = index;
      } else {
        lowIndex = index + 1;
      }
    }
    array.removeAll().addAll(elements);
    return lowIndex;
  }
}
