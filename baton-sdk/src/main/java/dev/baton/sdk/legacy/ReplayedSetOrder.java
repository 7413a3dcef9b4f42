package dev.baton.sdk.legacy;

import static dev.baton.sdk.legacy.BodyArrays.compareArrays;
import static dev.baton.sdk.legacy.BodyArrays.listArrays;
import static dev.baton.sdk.legacy.BodyArrays.normalizeJson;
import static dev.baton.sdk.legacy.BodyArrays.parseBody;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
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
 * <p>A recorded order applies to all sets with its elements. Equal sets can differ in order,
 * because elements that share a bin keep their insertion order. So it is then tried on each alone,
 * and kept where the replay gets further.
 *
 * <p>Invariant: each repetition adds a recorded order, selects the hash order, gets further, or
 * uses up a candidate of a {@link Search}, so they end.
 */
public final class ReplayedSetOrder implements SetOrder {
  /** Bounds the replays for one array. The candidates are the sets that were mapped last. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  /** {@code index} counts the earlier sets of the execution that have the same elements. */
  private record Occurrence(Multiset<Object> elements, int index) {}

  /** The position of a mismatch in the history and in its step's body. */
  private record Progress(int unmatchedStepCount, int matchedArrayCount) {
    boolean isAfter(Progress other) {
      return unmatchedStepCount == other.unmatchedStepCount
          ? matchedArrayCount > other.matchedArrayCount
          : unmatchedStepCount < other.unmatchedStepCount;
    }
  }

  /** The search for the set that was recorded as {@code order}, at the mismatch {@code start}. */
  private record Search(
      String difference,
      Progress start,
      Map<Occurrence, List<Object>> confirmedOrders,
      List<Object> order,
      int firstIndex) {}

  /** The elements of recorded arrays, as {@link BodyArrays#normalizeJson} returns them. */
  private final Map<Multiset<Object>, List<Object>> recordedOrders;

  /** The exceptions to {@link #recordedOrders}. */
  private final Map<Occurrence, List<Object>> occurrenceOrders;

  /** The mismatch after which the hash order was selected, or null before that. */
  private final @Nullable String originalDifference;

  private final Multiset<Multiset<Object>> occurrenceCounts = HashMultiset.create();
  private @Nullable Search search;
  private int candidateIndex;
  private boolean hasMappedSet;

  public ReplayedSetOrder() {
    this(Map.of(), Map.of(), null);
  }

  private ReplayedSetOrder(
      Map<Multiset<Object>, List<Object>> recordedOrders,
      Map<Occurrence, List<Object>> occurrenceOrders,
      @Nullable String originalDifference) {
    this.recordedOrders = recordedOrders;
    this.occurrenceOrders = occurrenceOrders;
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
  public @Nullable ReplayedSetOrder findNextOrder(
      String difference,
      int unmatchedStepCount,
      ByteString recordedBody,
      ByteString requestedBody) {
    if (!hasMappedSet) {
      return null;
    }
    JsonNode recorded = parseBody(recordedBody);
    JsonNode requested = parseBody(requestedBody);
    List<List<Object>> reorderedArrays = new ArrayList<>();
    int matchedArrayCount = compareArrays(recorded, requested, reorderedArrays);
    var progress =
        new Progress(
            unmatchedStepCount, recordedBody.isEmpty() ? Integer.MAX_VALUE : matchedArrayCount);
    if (search != null && !progress.isAfter(search.start())) {
      return tryCandidate(search, candidateIndex - 1);
    }
    Set<List<Object>> requestedArrays = new HashSet<>(listArrays(requested));
    Set<Multiset<Object>> requestedElements =
        requestedArrays.stream().map(ImmutableMultiset::copyOf).collect(Collectors.toSet());
    Map<Multiset<Object>, List<Object>> orders = new HashMap<>(recordedOrders);
    for (List<Object> array : listArrays(recorded)) {
      Multiset<Object> elements = ImmutableMultiset.copyOf(array);
      if (requestedElements.contains(elements) && !requestedArrays.contains(array)) {
        orders.putIfAbsent(elements, array);
      }
    }
    reorderedArrays.forEach(array -> orders.putIfAbsent(ImmutableMultiset.copyOf(array), array));
    if (orders.size() > recordedOrders.size()) {
      return new ReplayedSetOrder(orders, occurrenceOrders, originalDifference);
    }
    if (reorderedArrays.isEmpty()) {
      return selectHashOrder(occurrenceOrders, difference);
    }
    List<Object> order = reorderedArrays.getFirst();
    int setCount = occurrenceCounts.count(ImmutableMultiset.copyOf(order));
    int firstIndex = Math.max(0, setCount - MAX_CANDIDATE_COUNT);
    return tryCandidate(
        new Search(difference, progress, occurrenceOrders, order, firstIndex), setCount - 1);
  }

  private @Nullable ReplayedSetOrder tryCandidate(Search search, int index) {
    if (index < search.firstIndex()) {
      return selectHashOrder(search.confirmedOrders(), search.difference());
    }
    Map<Occurrence, List<Object>> orders = new HashMap<>(search.confirmedOrders());
    orders.put(new Occurrence(ImmutableMultiset.copyOf(search.order()), index), search.order());
    var next = new ReplayedSetOrder(recordedOrders, orders, originalDifference);
    next.search = search;
    next.candidateIndex = index;
    return next;
  }

  private @Nullable ReplayedSetOrder selectHashOrder(
      Map<Occurrence, List<Object>> confirmedOrders, String difference) {
    return originalDifference == null
        ? new ReplayedSetOrder(recordedOrders, confirmedOrders, difference)
        : null;
  }

  /** The hash order is a guess, so a mismatch that it causes is not the one to report. */
  public String selectDifference(String latestDifference) {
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
    Multiset<Object> elements = ImmutableMultiset.copyOf(jsonByElement.values());
    List<Object> order = recordedOrders.get(elements);
    if (order == null) {
      return null;
    }
    int earlierSetCount = occurrenceCounts.add(elements, 1);
    order = occurrenceOrders.getOrDefault(new Occurrence(elements, earlierSetCount), order);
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
}
