package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.baton.protocol.PathTemplate;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.RequestValues;
import dev.baton.protocol.ValueReference;
import dev.baton.protocol.json.JsonCodec;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request into which values of earlier steps are inserted. References are declared beside the
 * body, not inside it, so that no text in a body has a special meaning.
 */
public record RequestTemplate(ProviderRequest request, RequestValues values) {
  private static final JsonNode SAMPLE_VALUE = TextNode.valueOf("value");

  public static RequestTemplate ofCall(PlanStep step) {
    return new RequestTemplate(step.getDefinition().getRequest(), step.getRequestValues());
  }

  /** The template's body is a child's input or a signal's value. */
  public static RequestTemplate ofPayload(ByteString json, RequestValues values) {
    return new RequestTemplate(ProviderRequest.newBuilder().setBody(json).build(), values);
  }

  public static RequestTemplate ofCompensation(PlanStep step) {
    return new RequestTemplate(step.getCompensation(), step.getCompensationValues());
  }

  /**
   * Returns the request with the values that {@code resolver} supplies.
   *
   * @throws IllegalArgumentException if a value cannot be inserted at its location
   */
  public ProviderRequest resolveRequest(Function<ValueReference, JsonNode> resolver) {
    if (values.getPathValuesCount() == 0 && values.getBodyValuesCount() == 0) {
      return request;
    }
    ProviderRequest.Builder resolved = request.toBuilder();
    if (values.getPathValuesCount() > 0) {
      Map<String, ValueReference> referencesByName =
          Maps.uniqueIndex(values.getPathValuesList(), ValueReference::getTarget);
      resolved.setPath(
          PathTemplate.expandPath(
              request.getPath(),
              name -> resolvePathValue(name, referencesByName.get(name), resolver)));
    }
    if (values.getBodyValuesCount() > 0) {
      JsonNode body = JsonCodec.PAYLOAD.readTree(request.getBody());
      for (ValueReference reference : values.getBodyValuesList()) {
        setValue(body, JsonPointer.compile(reference.getTarget()), resolver.apply(reference));
      }
      resolved.clearBodyInInput().setBody(JsonCodec.PAYLOAD.writeValue(body));
    }
    return resolved.build();
  }

  ProviderRequest createSample() {
    return resolveRequest(reference -> SAMPLE_VALUE);
  }

  private static String resolvePathValue(
      String name,
      @Nullable ValueReference reference,
      Function<ValueReference, JsonNode> resolver) {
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
