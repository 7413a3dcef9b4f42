package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.baton.protocol.PathTemplate;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.json.JsonCodec;
import java.util.Map;
import java.util.function.Function;

/**
 * A request into which values of earlier steps are inserted. References are declared beside the
 * body, not inside it, so that no text in a body has a special meaning.
 *
 * @param pathValues by placeholder name
 * @param bodyValues by the location in the body that receives the value
 */
public record RequestTemplate(
    ProviderRequest request,
    Map<String, ValueReference> pathValues,
    Map<JsonPointer, ValueReference> bodyValues) {
  private static final JsonNode SAMPLE_VALUE = TextNode.valueOf("value");

  /**
   * Returns the request with the values that {@code resolver} supplies.
   *
   * @throws IllegalArgumentException if a value cannot be inserted at its location
   */
  public ProviderRequest resolveRequest(Function<ValueReference, JsonNode> resolver) {
    if (pathValues.isEmpty() && bodyValues.isEmpty()) {
      return request;
    }
    ProviderRequest.Builder resolved = request.toBuilder();
    if (!pathValues.isEmpty()) {
      resolved.setPath(
          PathTemplate.expandPath(request.getPath(), name -> resolvePathValue(name, resolver)));
    }
    if (!bodyValues.isEmpty()) {
      JsonNode body = JsonCodec.PAYLOAD.readTree(request.getBody());
      bodyValues.forEach((target, reference) -> setValue(body, target, resolver.apply(reference)));
      resolved.clearBodyInInput().setBody(JsonCodec.PAYLOAD.writeValue(body));
    }
    return resolved.build();
  }

  ProviderRequest createSample() {
    return resolveRequest(reference -> SAMPLE_VALUE);
  }

  private String resolvePathValue(String name, Function<ValueReference, JsonNode> resolver) {
    ValueReference reference = pathValues.get(name);
    checkArgument(reference != null, "path_values has no entry for {%s}", name);
    JsonNode value = resolver.apply(reference);
    checkArgument(
        value.isValueNode() && !value.isNull(),
        "the value for {%s} must be a string, number or boolean, but is %s",
        name,
        value.getNodeType());
    return value.asText();
  }

  private static void setValue(JsonNode body, JsonPointer target, JsonNode value) {
    checkArgument(!target.matches(), "a key of body_values must not be empty");
    JsonNode parent = body.at(target.head());
    JsonPointer member = target.last();
    if (parent instanceof ObjectNode object) {
      object.set(member.getMatchingProperty(), value);
    } else if (parent instanceof ArrayNode array && array.has(member.getMatchingIndex())) {
      array.set(member.getMatchingIndex(), value);
    } else {
      throw new IllegalArgumentException(
          "body_values key \"%s\" is neither in an object of the body nor an existing array element"
              .formatted(target));
    }
  }
}
