package dev.baton.sdk.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.json.SetOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The order of one execution's mapped sets. A worker with the lenient mapping iterates them in the
 * hash order of its JVM, so a replay that does not match is repeated with the orders that such a
 * worker may have seen. Requests are still compared exactly.
 *
 * <p>Invariant: each repetition adds a recorded order or selects the hash order, so they end.
 */
final class ReplayedSetOrder implements SetOrder {
  /** The elements of recorded arrays, as {@link #normalizeJson} returns them. */
  private final Map<Multiset<Object>, List<Object>> recordedOrders;

  /** The mismatch after which the hash order was selected, or null before that. */
  private final @Nullable String originalDifference;

  private boolean hasMappedSet;

  ReplayedSetOrder() {
    this(Map.of(), null);
  }

  private ReplayedSetOrder(
      Map<Multiset<Object>, List<Object>> recordedOrders, @Nullable String originalDifference) {
    this.recordedOrders = recordedOrders;
    this.originalDifference = originalDifference;
  }

  @Override
  @SuppressWarnings("NonApiType")
  public HashSet<?> orderSet(HashSet<?> set) {
    if (set.size() < 2) {
      return set;
    }
    hasMappedSet = true;
    List<?> elements = recordedOrders.isEmpty() ? null : sortAsRecorded(set);
    if (elements != null) {
      return new LinkedHashSet<>(elements);
    }
    return originalDifference == null ? set : SetOrder.copyInHashOrder(set);
  }

  /**
   * Returns the order for another replay after {@code difference}, or null if none is left. The
   * bodies are empty unless the mismatch is between two requests.
   */
  @Nullable ReplayedSetOrder findNextOrder(
      String difference, ByteString recordedBody, ByteString requestedBody) {
    if (!hasMappedSet) {
      return null;
    }
    Set<List<Object>> requestedArrays = new HashSet<>(listArrays(requestedBody));
    Set<Multiset<Object>> requestedElements =
        requestedArrays.stream().map(ImmutableMultiset::copyOf).collect(Collectors.toSet());
    Map<Multiset<Object>, List<Object>> orders = new HashMap<>(recordedOrders);
    for (List<Object> array : listArrays(recordedBody)) {
      Multiset<Object> elements = ImmutableMultiset.copyOf(array);
      if (requestedElements.contains(elements) && !requestedArrays.contains(array)) {
        orders.putIfAbsent(elements, array);
      }
    }
    if (orders.size() > recordedOrders.size()) {
      return new ReplayedSetOrder(orders, originalDifference);
    }
    return originalDifference == null ? new ReplayedSetOrder(orders, difference) : null;
  }

  /** The hash order is a guess, so a mismatch that it causes is not the one to report. */
  String selectDifference(String latestDifference) {
    return originalDifference == null ? latestDifference : originalDifference;
  }

  /** Returns null unless a recorded array has the elements of {@code set}. */
  private @Nullable List<?> sortAsRecorded(Set<?> set) {
    IdentityHashMap<Object, Object> jsonByElement = new IdentityHashMap<>();
    try {
      for (Object element : set) {
        ByteString json = JsonCodec.PAYLOAD.writeValue(element);
        jsonByElement.put(element, normalizeJson(JsonCodec.PAYLOAD.readTree(json)));
      }
    } catch (InvalidJsonException e) {
      return null; // No request can have contained this set.
    }
    List<Object> order = recordedOrders.get(ImmutableMultiset.copyOf(jsonByElement.values()));
    if (order == null) {
      return null;
    }
    Map<Object, Integer> indexesByJson = new HashMap<>();
    for (Object json : order) {
      indexesByJson.putIfAbsent(json, indexesByJson.size());
    }
    return set.stream()
        .sorted(
            Comparator.comparingInt(
                element -> indexesByJson.getOrDefault(jsonByElement.get(element), 0)))
        .toList();
  }

  /** Returns the normalized elements of each array in {@code body}, at any depth. */
  private static List<List<Object>> listArrays(ByteString body) {
    List<List<Object>> arrays = new ArrayList<>();
    try {
      collectArrays(JsonCodec.PAYLOAD.readTree(body), arrays);
    } catch (InvalidJsonException e) {
      // The body is empty or has another content type.
    }
    return arrays;
  }

  private static void collectArrays(JsonNode node, List<List<Object>> arrays) {
    if (node.isArray()) {
      arrays.add(Streams.stream(node).map(ReplayedSetOrder::normalizeJson).toList());
    }
    node.forEach(child -> collectArrays(child, arrays));
  }

  /** Returns a value whose equality ignores the order of every array in {@code node}. */
  private static Object normalizeJson(JsonNode node) {
    if (node.isArray()) {
      return ImmutableMultiset.copyOf(
          Streams.stream(node).map(ReplayedSetOrder::normalizeJson).toList());
    }
    return node.isObject()
        ? node.properties().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> normalizeJson(entry.getValue())))
        : node;
  }
}
