package dev.baton.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A Raft configuration of machine IDs. It is joint while its two lists differ. */
record Voters(List<Integer> oldIds, List<Integer> newIds) {
  static final Voters INITIAL = new Voters(List.of(0, 1, 2), List.of(0, 1, 2));

  boolean isJoint() {
    return !oldIds.equals(newIds);
  }

  List<Integer> listIds() {
    return isJoint() ? Stream.concat(oldIds.stream(), newIds.stream()).distinct().toList() : newIds;
  }

  boolean hasQuorum(Predicate<Integer> hasAgreed) {
    return Stream.of(oldIds, newIds)
        .allMatch(ids -> 2 * ids.stream().filter(hasAgreed).count() > ids.size());
  }

  /** Starts to replace the voter of {@code region} with the other machine of that region. */
  Voters startReplacement(int region) {
    List<Integer> ids = new ArrayList<>(newIds);
    ids.set(region, (ids.get(region) + Network.REGION_COUNT) % (2 * Network.REGION_COUNT));
    return new Voters(newIds, ids);
  }

  Voters finishReplacement() {
    return new Voters(newIds, newIds);
  }
}
