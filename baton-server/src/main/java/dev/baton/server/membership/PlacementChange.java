package dev.baton.server.membership;

import java.util.List;
import java.util.Map;

/**
 * A move of a replica or, if {@code targetName} already has one, a shift of the leader preference.
 */
record PlacementChange(int shard, String sourceName, String targetName) {
  List<String> applyTo(List<String> replicaNames) {
    Map<String, String> replacements = Map.of(sourceName, targetName, targetName, sourceName);
    return replicaNames.stream().map(name -> replacements.getOrDefault(name, name)).toList();
  }
}
