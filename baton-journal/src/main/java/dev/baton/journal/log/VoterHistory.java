package dev.baton.journal.log;

import dev.baton.journal.format.SnapshotDescriptor;
import dev.baton.journal.format.VoterConfiguration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/**
 * The configurations of a shard from its snapshot on. Only the snapshot's is known to be committed.
 */
public record VoterHistory(
    SnapshotDescriptor snapshot, NavigableMap<Long, VoterConfiguration> entriesByIndex) {
  /** Returns every node that one of the configurations names. */
  public List<String> getVoterNames() {
    var names = new LinkedHashSet<>(snapshot.getSuccessorNamesList());
    Stream.concat(Stream.of(snapshot.getConfiguration()), entriesByIndex.values().stream())
        .forEach(
            configuration -> {
              names.addAll(configuration.getOldVoterNamesList());
              names.addAll(configuration.getVoterNamesList());
            });
    return List.copyOf(names);
  }

  /**
   * Returns whether {@code nodeName} is a voter that the last configuration neither adds nor
   * removes.
   */
  public boolean isContinuingVoter(String nodeName) {
    VoterConfiguration last = getLastConfiguration();
    return last.getVoterNamesList().contains(nodeName)
        && (last.getOldVoterNamesCount() == 0 || last.getOldVoterNamesList().contains(nodeName));
  }

  /** Returns whether a change that ended by {@code committedIndex} removed one of the voters. */
  public boolean hasRemovedVoter(long committedIndex) {
    VoterConfiguration last = getLastConfiguration();
    return !entriesByIndex.isEmpty()
        && entriesByIndex.lastKey() <= committedIndex
        && last.getOldVoterNamesCount() == 0
        && getVoterNames().size() > last.getVoterNamesCount();
  }

  private VoterConfiguration getLastConfiguration() {
    return entriesByIndex.isEmpty()
        ? snapshot.getConfiguration()
        : entriesByIndex.lastEntry().getValue();
  }
}
