package dev.baton.sdk.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the arrays of request bodies, each as the list of its normalized elements. */
final class BodyArrays {
  private BodyArrays() {}

  static JsonNode parseBody(ByteString body) {
    try {
      return JsonCodec.PAYLOAD.readTree(body);
    } catch (InvalidJsonException e) {
      return MissingNode.getInstance(); // The body is empty or has another content type.
    }
  }

  /** Returns each array in {@code body}, at any depth. */
  static List<List<Object>> listArrays(JsonNode body) {
    List<List<Object>> arrays = new ArrayList<>();
    collectArrays(body, arrays);
    return arrays;
  }

  /**
   * Returns the number of arrays that have the same order at the same path in both values, and adds
   * the recorded arrays that differ only in order to {@code reorderedArrays}.
   */
  static int compareArrays(
      JsonNode recorded, JsonNode requested, List<List<Object>> reorderedArrays) {
    int matchedCount = 0;
    if (recorded.isArray() && requested.isArray()) {
      List<Object> elements = listElements(recorded);
      if (!elements.equals(listElements(requested))) {
        if (normalizeJson(recorded).equals(normalizeJson(requested))) {
          reorderedArrays.add(elements);
        }
        return 0;
      }
      matchedCount++;
      for (int index = 0; index < recorded.size(); index++) {
        matchedCount += compareArrays(recorded.path(index), requested.path(index), reorderedArrays);
      }
    }
    for (Map.Entry<String, JsonNode> property : recorded.properties()) {
      matchedCount +=
          compareArrays(property.getValue(), requested.path(property.getKey()), reorderedArrays);
    }
    return matchedCount;
  }

  /** Returns a value whose equality ignores the order of every array in {@code node}. */
  static Object normalizeJson(JsonNode node) {
    if (node.isArray()) {
      return ImmutableMultiset.copyOf(listElements(node));
    }
    return node.isObject()
        ? node.properties().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> normalizeJson(entry.getValue())))
        : node;
  }

  private static void collectArrays(JsonNode node, List<List<Object>> arrays) {
    if (node.isArray()) {
      arrays.add(listElements(node));
    }
    node.forEach(child -> collectArrays(child, arrays));
  }

  private static List<Object> listElements(JsonNode array) {
    return Streams.stream(array).map(BodyArrays::normalizeJson).toList();
  }
}
