package dev.baton.protocol.json;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.io.IOException;

/**
 * Refuses JSON that lacks or nulls a primitive. The check replaces parts of Jackson's
 * deserializers, which can change their behavior. So it is a separate pass, whose value and other
 * failures are discarded.
 */
final class PrimitiveChecker {
  private final JsonCodec checkingCodec;

  PrimitiveChecker(JsonCodec checkingCodec) {
    this.checkingCodec = checkingCodec;
  }

  void checkPrimitives(ByteString json, Class<?> type) {
    try {
      checkingCodec.mapValue(json, type, null);
    } catch (IOException | RuntimeException e) {
      if (Throwables.getCausalChain(e).stream().anyMatch(PrimitiveChecker::isPrimitiveMismatch)
          && !(e instanceof JsonMappingException failure && hasValueAtPath(json, failure))) {
        throw new InvalidJsonException(e);
      }
    }
  }

  private static boolean isPrimitiveMismatch(Throwable failure) {
    Class<?> type =
        failure instanceof MismatchedInputException mismatch ? mismatch.getTargetType() : null;
    return type != null && (type.isArray() ? type.getComponentType() : type).isPrimitive();
  }

  private static boolean hasValueAtPath(ByteString json, JsonMappingException failure) {
    JsonNode node;
    try {
      node = JsonCodec.ENVELOPE.readTree(json);
    } catch (InvalidJsonException e) {
      return false;
    }
    for (JsonMappingException.Reference segment : failure.getPath()) {
      String name = segment.getFieldName();
      node = name == null ? node.path(segment.getIndex()) : node.path(name);
    }
    // Jackson reads a blank string and the string "null" as null.
    String text = node.asText().trim();
    return node.isValueNode() && !text.isEmpty() && !text.equals("null");
  }
}
