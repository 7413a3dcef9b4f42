package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The voters and the lineage of a shard. It takes effect when it is appended, not when it is
 * committed.
 *
 * @param oldVoterNames empty unless the configuration is joint. A quorum is then a majority of each
 *     list (section 4.3).
 * @param nextVoterNames empty unless it announces a change to these voters. They are in no quorum
 *     yet, but a rejoining replica asks them too. See {@link VoterChange}.
 */
public record Configuration(
    List<String> voterNames,
    List<String> oldVoterNames,
    List<String> nextVoterNames,
    Lineage lineage)
    implements Payload {
  /** The configuration of a replica that has yet to receive one. It has no quorum. */
  public static final Configuration UNKNOWN = new Configuration(List.of());

  public Configuration {
    voterNames = sortNames(voterNames);
    oldVoterNames = sortNames(oldVoterNames);
    nextVoterNames = sortNames(nextVoterNames);
  }

  public Configuration(
      List<String> voterNames, List<String> oldVoterNames, List<String> nextVoterNames) {
    this(voterNames, oldVoterNames, nextVoterNames, Lineage.EMPTY);
  }

  public Configuration(List<String> voterNames, List<String> oldVoterNames) {
    this(voterNames, oldVoterNames, List.of());
  }

  public Configuration(List<String> voterNames) {
    this(voterNames, List.of());
  }

  @Override
  public int getSizeBytes() {
    return 0;
  }

  public Configuration withLineage(Lineage newLineage) {
    return new Configuration(voterNames, oldVoterNames, nextVoterNames, newLineage);
  }

  public boolean isJoint() {
    return !oldVoterNames.isEmpty();
  }

  public boolean containsVoter(String name) {
    return voterNames.contains(name) || oldVoterNames.contains(name);
  }

  /** Returns the voters of both lists. */
  public List<String> listAllVoters() {
    return mergeNames(voterNames, oldVoterNames);
  }

  /** Returns the voters, and those that are announced. */
  public List<String> listAllMembers() {
    return mergeNames(listAllVoters(), nextVoterNames);
  }

  boolean isAnnouncement() {
    return !nextVoterNames.isEmpty();
  }

  boolean hasQuorum(Predicate<String> condition) {
    return hasMajority(voterNames, condition)
        && (!isJoint() || hasMajority(oldVoterNames, condition));
  }

  /** Returns whether {@code condition} holds for a majority of at least one list. */
  boolean hasAnyMajority(Predicate<String> condition) {
    return hasMajority(voterNames, condition) || hasMajority(oldVoterNames, condition);
  }

  /** Returns the highest value that a quorum has reached. */
  long getQuorumValue(ToLongFunction<String> valueByVoter) {
    long value = getMajorityValue(voterNames, valueByVoter);
    return isJoint() ? Math.min(value, getMajorityValue(oldVoterNames, valueByVoter)) : value;
  }

  private static boolean hasMajority(List<String> names, Predicate<String> condition) {
    int count = 0;
    for (String name : names) {
      count += condition.test(name) ? 1 : 0;
    }
    return 2 * count > names.size();
  }

  private static long getMajorityValue(List<String> names, ToLongFunction<String> valueByVoter) {
    long[] values = new long[names.size()];
    Arrays.setAll(values, i -> valueByVoter.applyAsLong(names.get(i)));
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private static List<String> mergeNames(List<String> first, List<String> second) {
    return second.isEmpty()
        ? first
        : Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static List<String> sortNames(List<String> names) {
    var sortedNames = new TreeSet<>(names);
    checkArgument(sortedNames.size() == names.size(), "voterNames=%s contains a duplicate", names);
    return List.copyOf(sortedNames);
  }
}
