package dev.baton.storage.log;

import com.google.common.collect.Iterables;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The configurations of a shard from its snapshot on. Only the snapshot's is known to be committed.
 */
public record VoterHistory(
    SnapshotDescriptor snapshot, NavigableMap<Long, VoterConfiguration> entriesByIndex) {
  /** Returns every node that one of the configurations names. */
  public List<String> getVoterNames() {
    return List.copyOf(getLastIndexByVoter(Long.MAX_VALUE).keySet());
  }

  /**
   * Returns the last index at which each node was a voter, in a log that ends at {@code
   * lastLogIndex}.
   */
  public Map<String, Long> getLastIndexByVoter(long lastLogIndex) {
    var lastIndexes = new LinkedHashMap<String, Long>();
    snapshot
        .getSuccessorNamesList()
        .forEach(name -> lastIndexes.put(name, snapshot.getSuccessorIndex()));
    var configurations = new TreeMap<>(entriesByIndex);
    configurations.putIfAbsent(snapshot.getIndex(), snapshot.getConfiguration());
    configurations.forEach(
        (index, configuration) -> {
          Long nextIndex = configurations.higherKey(index);
          long lastIndex = nextIndex == null ? lastLogIndex : nextIndex - 1;
          Iterables.concat(configuration.getOldVoterNamesList(), configuration.getVoterNamesList())
              .forEach(name -> lastIndexes.merge(name, lastIndex, Math::max));
        });
    return lastIndexes;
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

  /**
   * Returns whether the last configuration is joint, and removes {@code nodeName}, or already lacks
   * it.
   */
  public boolean isOutgoingVoter(String nodeName) {
    List<String> voterNames = getLastConfiguration().getVoterNamesList();
    return !voterNames.isEmpty() && !voterNames.contains(nodeName);
  }

  /** Returns the voters that only some of the old and new configurations name. */
  public List<String> listMovingVoters() {
    List<List<String>> voterSets =
        Stream.concat(Stream.of(snapshot.getConfiguration()), entriesByIndex.values().stream())
            .<List<String>>flatMap(
                voters -> Stream.of(voters.getOldVoterNamesList(), voters.getVoterNamesList()))
            .filter(names -> !names.isEmpty())
            .toList();
    return getVoterNames().stream()
        .filter(name -> !voterSets.stream().allMatch(names -> names.contains(name)))
        .toList();
  }

  /** Returns whether a change that ended by {@code committedIndex} removed one of the voters. */
  public boolean hasRemovedVoter(long committedIndex) {
    VoterConfiguration last = getLastConfiguration();
    return !entriesByIndex.isEmpty()
        && entriesByIndex.lastKey() <= committedIndex
        && last.getOldVoterNamesCount() == 0
        && getVoterNames().size() > last.getVoterNamesCount();
  }

  /** Returns the configuration at {@code index}, which must not precede the snapshot. */
  public VoterConfiguration getConfigurationAt(long index) {
    Map.Entry<Long, VoterConfiguration> entry = entriesByIndex.floorEntry(index);
    return entry == null ? snapshot.getConfiguration() : entry.getValue();
  }

  private VoterConfiguration getLastConfiguration() {
    return getConfigurationAt(Long.MAX_VALUE);
  }
}
