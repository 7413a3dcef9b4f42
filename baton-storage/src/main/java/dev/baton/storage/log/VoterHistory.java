package dev.baton.storage.log;

import dev.baton.raft.Configuration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;

/**
 * The configurations of a shard from its snapshot on. Only the snapshot's is known to be committed.
 */
public record VoterHistory(
    Configuration snapshotConfiguration, NavigableMap<Long, Configuration> entriesByIndex) {
  /** Returns every node that one of the configurations names. */
  public List<String> getVoterNames() {
    var names = new LinkedHashSet<>(snapshotConfiguration.listAllMembers());
    entriesByIndex.values().forEach(configuration -> names.addAll(configuration.listAllMembers()));
    return List.copyOf(names);
  }

  /** Returns whether a change that ended by {@code committedIndex} removed one of the voters. */
  boolean hasRemovedVoter(long committedIndex) {
    return !entriesByIndex.isEmpty()
        && entriesByIndex.lastKey() <= committedIndex
        && getVoterNames().size() > entriesByIndex.lastEntry().getValue().listAllMembers().size();
  }
}
