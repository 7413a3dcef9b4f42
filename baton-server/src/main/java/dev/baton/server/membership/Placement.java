package dev.baton.server.membership;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.Member;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Membership;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ShardAssignment;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.replica.VoterAssignment;
import dev.baton.storage.format.StoredLineage;
import dev.baton.storage.log.LogRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lookups in one version of the {@link Membership}. */
public record Placement(Membership membership) {
  /** Returns false for a server's own proposal, under which it must start no replica. */
  public boolean isEstablished() {
    return membership.getVersion() > 0;
  }

  /** Returns the value of the configuration's key {@code cluster_id}. */
  public String getClusterId() {
    return HexFormat.of().toHexDigits(membership.getClusterId());
  }

  public List<Member> listMembers() {
    return membership.getMembersList();
  }

  public @Nullable Member findMember(String nodeName) {
    for (Member member : listMembers()) {
      if (member.getName().equals(nodeName)) {
        return member;
      }
    }
    return null;
  }

  public String getRegion(String nodeName) {
    return requireNonNull(findMember(nodeName), nodeName).getRegion();
  }

  /** Returns the weight, up to 100, by which the server gets replicas and preferred leaders. */
  public int getCapacityPercent(String nodeName) {
    int percent = requireNonNull(findMember(nodeName), nodeName).getCapacityPercent();
    return percent == 0 ? 100 : percent;
  }

  public boolean areLeadersEvacuated(Member member) {
    return member.getRegion().equals(membership.getEvacuatedRegion());
  }

  boolean isActive(String nodeName) {
    Member member = findMember(nodeName);
    return member != null && member.getState() == MemberState.MEMBER_STATE_ACTIVE;
  }

  List<String> listActiveNames() {
    return listMembers().stream().map(Member::getName).filter(this::isActive).toList();
  }

  /** Counts the active servers of {@code region}. */
  public int countActiveServers(String region) {
    return (int) listActiveNames().stream().map(this::getRegion).filter(region::equals).count();
  }

  List<String> listActiveRegions() {
    return listActiveNames().stream().map(this::getRegion).distinct().toList();
  }

  public int getShardCount() {
    return membership.getShardsCount();
  }

  /** Returns the voters of {@code shard} before any pending move, the preferred leader first. */
  public List<String> getReplicaNames(int shard) {
    return membership.getShards(shard).getReplicaNamesList();
  }

  /** The shards of one preferred leader alternate their successors, which then share its load. */
  VoterAssignment getAssignment(int shard) {
    ShardAssignment assignment = membership.getShards(shard);
    var names = new ArrayList<>(getReplicaNames(shard));
    long earlierCount =
        IntStream.range(0, shard)
            .filter(other -> getPreferredLeader(other).equals(names.getFirst()))
            .count();
    Comparator<String> byRegion = Comparator.comparing(this::getRegion);
    names.subList(1, names.size()).sort(earlierCount % 2 == 0 ? byRegion : byRegion.reversed());
    return new VoterAssignment(
        names,
        new LineagePosition(
            LogRecords.decodeLineage(
                Messages.parseWithoutCopy(StoredLineage.parser(), assignment.getLastMoveLineage())),
            new LogPosition(assignment.getLastMoveTerm(), assignment.getLastMoveIndex())));
  }

  /** Returns the servers that must run a replica of {@code shard}, a move's target included. */
  public List<String> listHolders(int shard) {
    ShardAssignment assignment = membership.getShards(shard);
    return assignment.hasMove()
        ? assignment.toBuilder()
            .addReplicaNames(assignment.getMove().getTargetName())
            .getReplicaNamesList()
        : assignment.getReplicaNamesList();
  }

  /** Returns the voters of {@code shard} that are not moving away. */
  public List<String> listLeaderCandidates(int shard) {
    String sourceName = membership.getShards(shard).getMove().getSourceName();
    return sourceName.isEmpty()
        ? getReplicaNames(shard)
        : getReplicaNames(shard).stream().filter(name -> !name.equals(sourceName)).toList();
  }

  /** Does not count the source of a move as another voter than its target. */
  boolean hasOtherVoterInRegion(int shard, String nodeName, String region) {
    List<String> voterNames =
        getReplicaNames(shard).contains(nodeName)
            ? getReplicaNames(shard)
            : listLeaderCandidates(shard);
    return voterNames.stream()
        .anyMatch(name -> !name.equals(nodeName) && getRegion(name).equals(region));
  }

  public String getPreferredLeader(int shard) {
    return getReplicaNames(shard).getFirst();
  }

  /** Returns the shards of which {@code nodeName} must run a replica. */
  public List<Integer> listShards(String nodeName) {
    return filterShards(shard -> listHolders(shard).contains(nodeName));
  }

  public List<Integer> listMovingShards() {
    return filterShards(shard -> membership.getShards(shard).hasMove());
  }

  List<Integer> filterShards(IntPredicate filter) {
    return IntStream.range(0, getShardCount()).filter(filter).boxed().toList();
  }
}
