package dev.baton.sdk.legacy;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a primitive is missing without following Jackson's path, which omits a property that
 * has an external type ID or that a custom deserializer reads.
 *
 * <p>It writes a marker under the primitive's name into the objects that have no such value. If the
 * check then fails at the same path on that marker, the primitive is read from one of them.
 */
final class MissingPropertyProbe {
  private static final TextNode MARKER = new TextNode("missing primitive");

  /** Each probe maps the whole document. */
  private static final int MAX_PROBE_COUNT = 32;

  private final JsonNode root;
  private final Function<ByteString, @Nullable Exception> check;

  /** {@code check} returns a document's primitive mismatch, or null. */
  MissingPropertyProbe(JsonNode root, Function<ByteString, @Nullable Exception> check) {
    this.root = root;
    this.check = check;
  }

  /** Jackson reads a blank string and the string "null" as null. */
  static boolean hasValue(JsonNode node) {
    String text = node.asText().trim();
    return node.isValueNode() && !text.isEmpty() && !text.equals("null");
  }

  boolean confirmsFailure(JsonMappingException failure) {
    String name = failure.getPath().isEmpty() ? null : failure.getPath().getLast().getFieldName();
    if (name == null) {
      return false;
    }
    List<ObjectNode> candidates =
        Streams.stream(Traverser.<JsonNode>forTree(node -> node).depthFirstPreOrder(root))
            .filter(node -> node.isObject() && !hasValue(node.path(name)))
            .map(ObjectNode.class::cast)
            .toList();
    Queue<List<ObjectNode>> groups = new ArrayDeque<>();
    if (!candidates.isEmpty()) {
      groups.add(candidates);
    }
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT && !groups.isEmpty(); probeCount++) {
      List<ObjectNode> group = groups.remove();
      if (checkWithMarkers(group, name) instanceof JsonMappingException repeated
          && listSegments(repeated).equals(listSegments(failure))) {
        if (repeated instanceof InvalidFormatException invalid
            && MARKER.textValue().equals(invalid.getValue())) {
          return true;
        }
      } else if (group.size() > 1) {
        // A marker in an unrelated object, such as a map of numbers, ended the check earlier.
        groups.addAll(Lists.partition(group, (group.size() + 1) / 2));
      }
    }
    return false;
  }

  private @Nullable Exception checkWithMarkers(List<ObjectNode> objects, String name) {
    List<@Nullable JsonNode> originals = new ArrayList<>();
    objects.forEach(object -> originals.add(object.replace(name, MARKER)));
    ByteString json = JsonCodec.ENVELOPE.writeValue(root);
    for (int index = 0; index < objects.size(); index++) {
      if (originals.get(index) == null) {
        objects.get(index).remove(name);
      } else {
        objects.get(index).set(name, originals.get(index));
      }
    }
    return check.apply(json);
  }

  /** Omits the segments' classes, which differ between a builder and its built object. */
  private static List<Object> listSegments(JsonMappingException failure) {
    return failure.getPath().stream()
        .<Object>map(
            segment -> segment.getFieldName() == null ? segment.getIndex() : segment.getFieldName())
        .toList();
  }
}
