package dev.baton.server.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.baton.protocol.Member;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ReplicaMove;
import dev.baton.protocol.ShardAssignment;
import dev.baton.raft.LineagePosition;
import dev.baton.storage.log.LogRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next steps toward a placement in proportion to the active members' capacity.
 *
 * <p>Invariant: a shard's voters are in three different regions, before and after each move.
 */
public final class MovePlanner {
  /** Limits the copying, and the handovers, that compete with running tasks. */
  private static final int MAX_MOVES_PER_SERVER = 2;

  /**
   * A shard with a dead replica tolerates no further failure, and its rebuild needs no handover.
   */
  private static final int MAX_REBUILDS_PER_TARGET = 8;

  private final Placement placement;
  private final Predicate<String> isReachable;
  private final Membership.Builder plan;
  private final ListMultimap<String, String> activeNamesByRegion;

  // As they will be after the pending moves.
  private final Multiset<String> replicaCounts = HashMultiset.create();
  private final Multiset<String> leaderCounts = HashMultiset.create();
  private final FollowerCounts followerCounts;
  private final Multiset<String> moveTargets = HashMultiset.create();
  private final Multiset<String> moveSources = HashMultiset.create();

  private MovePlanner(Membership membership, Predicate<String> isReachable) {
    this.isReachable = isReachable;
    placement = new Placement(membership);
    plan = membership.toBuilder();
    followerCounts = new FollowerCounts(placement);
    activeNamesByRegion = Multimaps.index(placement.listActiveNames(), placement::getRegion);
    for (ShardAssignment assignment : membership.getShardsList()) {
      replicaCounts.addAll(assignment.getReplicaNamesList());
      leaderCounts.add(assignment.getReplicaNames(0));
    }
    placement.listMovingShards().forEach(this::countMove);
  }

  /**
   * Returns {@code membership} itself if there is nothing to do now.
   *
   * @param runsReplicas whether a server is known to still run a replica, whose open calls need its
   *     connections
   */
  static Membership planSteps(
      Membership membership, Predicate<String> isReachable, Predicate<String> runsReplicas) {
    var planner = new MovePlanner(membership, isReachable);
    planner.planMoves();
    if (planner.moveTargets.isEmpty()) {
      planner.balancePreferredLeaders();
    }
    planner.removeEmptyMembers(runsReplicas);
    return planner.plan.build();
  }

  /** Returns whether a step is pending, or would be if every server were reachable. */
  public static boolean isRebalancing(Membership membership) {
    return !new Placement(membership).listMovingShards().isEmpty()
        || !planSteps(membership, _ -> true, _ -> false).equals(membership);
  }

  /** Completes the move of {@code shard}, whose log has committed it by {@code position}. */
  static Membership completeMove(Membership membership, int shard, LineagePosition position) {
    ShardAssignment assignment = membership.getShards(shard);
    ReplicaMove move = assignment.getMove();
    ShardAssignment.Builder completed =
        assignment.toBuilder()
            .clearMove()
            .setReplicaNames(
                assignment.getReplicaNamesList().indexOf(move.getSourceName()),
                move.getTargetName());
    return recordMovePosition(
        membership.toBuilder().setShards(shard, completed).build(), shard, position);
  }

  static Membership recordMovePosition(Membership membership, int shard, LineagePosition position) {
    ShardAssignment.Builder assignment =
        membership.getShards(shard).toBuilder()
            .setLastMoveTerm(position.position().term())
            .setLastMoveIndex(position.position().index())
            .setLastMoveLineage(LogRecords.encodeLineage(position.lineage()).toByteString());
    return membership.toBuilder().setShards(shard, assignment).build();
  }

  static Membership cancelMove(Membership membership, int shard) {
    return membership.toBuilder()
        .setShards(shard, membership.getShards(shard).toBuilder().clearMove())
        .build();
  }

  private void planMoves() {
    Comparator<String> sourceOrder =
        Comparator.comparing(placement::isActive)
            .thenComparingDouble(name -> -computeLoad(replicaCounts, name, 0));
    boolean hasPlannedMove;
    do {
      hasPlannedMove =
          List.copyOf(replicaCounts.elementSet()).stream()
              .sorted(sourceOrder)
              .anyMatch(this::tryPlanMove);
    } while (hasPlannedMove);
  }

  private boolean tryPlanMove(String sourceName) {
    if (isReachable.test(sourceName) && moveSources.count(sourceName) >= MAX_MOVES_PER_SERVER) {
      return false;
    }
    int maxMoveCount =
        isReachable.test(sourceName) ? MAX_MOVES_PER_SERVER : MAX_REBUILDS_PER_TARGET;
    // Followers come first. Moving a leader takes two handovers, and shifting a preference takes
    // one.
    Comparator<PlacementChange> order =
        Comparator.comparing(
                (PlacementChange move) ->
                    placement.getPreferredLeader(move.shard()).equals(sourceName))
            .thenComparingInt(this::computeCost);
    Optional<PlacementChange> move = listMoves(sourceName, maxMoveCount).stream().min(order);
    move.ifPresent(this::addMove);
    return move.isPresent();
  }

  private List<PlacementChange> listMoves(String sourceName, int maxMoveCount) {
    var moves = new ArrayList<PlacementChange>();
    for (int shard : placement.listShards(sourceName)) {
      String targetName =
          plan.getShardsOrBuilder(shard).hasMove() ? null : selectTarget(shard, sourceName);
      if (targetName != null
          && moveTargets.count(targetName) < maxMoveCount
          && (!placement.isActive(sourceName) || improvesBalance(shard, sourceName, targetName))) {
        moves.add(new PlacementChange(shard, sourceName, targetName));
      }
    }
    return moves;
  }

  private void addMove(PlacementChange move) {
    plan.getShardsBuilder(move.shard())
        .getMoveBuilder()
        .setSourceName(move.sourceName())
        .setTargetName(move.targetName())
        .setPlannedVersion(plan.getVersion());
    countMove(move.shard());
  }

  private int computeCost(PlacementChange change) {
    List<String> names = plan.getShardsOrBuilder(change.shard()).getReplicaNamesList();
    return followerCounts.computeCost(names, change.applyTo(names));
  }

  private boolean improvesBalance(int shard, String sourceName, String targetName) {
    return computeLoad(replicaCounts, sourceName, 0) > computeLoad(replicaCounts, targetName, 1)
        && placement.getReplicaNames(shard).stream().allMatch(isReachable);
  }

  /** A replica leaves its region only if the region has no active member. */
  private @Nullable String selectTarget(int shard, String sourceName) {
    String sourceRegion = placement.getRegion(sourceName);
    List<String> usedRegions =
        Lists.transform(placement.getReplicaNames(shard), placement::getRegion);
    Stream<String> candidates =
        activeNamesByRegion.containsKey(sourceRegion)
            ? activeNamesByRegion.get(sourceRegion).stream()
            : activeNamesByRegion.values().stream()
                .filter(name -> !usedRegions.contains(placement.getRegion(name)));
    return candidates
        .filter(isReachable)
        .min(Comparator.comparingDouble(name -> computeLoad(replicaCounts, name, 1)))
        .orElse(null);
  }

  private void countMove(int shard) {
    ReplicaMove move = plan.getShards(shard).getMove();
    moveTargets.add(move.getTargetName());
    moveSources.add(move.getSourceName());
    List<String> names = placement.getReplicaNames(shard);
    followerCounts.recordChange(
        names,
        new PlacementChange(shard, move.getSourceName(), move.getTargetName()).applyTo(names));
    transferCount(replicaCounts, move.getSourceName(), move.getTargetName());
    if (placement.getPreferredLeader(shard).equals(move.getSourceName())) {
      transferCount(leaderCounts, move.getSourceName(), move.getTargetName());
    }
  }

  /** Balances fully, because servers would act on each intermediate preference. */
  private void balancePreferredLeaders() {
    boolean hasShiftedLeader;
    do {
      hasShiftedLeader = false;
      for (String name : placement.listActiveNames()) {
        double sourceLoad = computeLoad(leaderCounts, name, 0);
        hasShiftedLeader |=
            activeNamesByRegion.values().stream()
                    .anyMatch(other -> computeLoad(leaderCounts, other, 1) < sourceLoad)
                && tryShiftLeader(name, sourceLoad, Sets.newHashSet(name));
      }
    } while (hasShiftedLeader);
  }

  /**
   * Passes one preference from {@code sourceName}, along a chain of shards if necessary, to a
   * server whose load then stays below {@code maxLoad}.
   */
  private boolean tryShiftLeader(String sourceName, double maxLoad, Set<String> visitedNames) {
    for (PlacementChange shift : listShifts(sourceName)) {
      String name = shift.targetName();
      if (placement.isActive(name)
          && visitedNames.add(name)
          && (computeLoad(leaderCounts, name, 1) < maxLoad
              || tryShiftLeader(name, maxLoad, visitedNames))) {
        List<String> oldNames = plan.getShards(shift.shard()).getReplicaNamesList();
        List<String> newNames = shift.applyTo(oldNames);
        plan.getShardsBuilder(shift.shard()).clearReplicaNames().addAllReplicaNames(newNames);
        followerCounts.recordChange(oldNames, newNames);
        transferCount(leaderCounts, sourceName, name);
        return true;
      }
    }
    return false;
  }

  private List<PlacementChange> listShifts(String sourceName) {
    return placement
        .filterShards(shard -> plan.getShardsOrBuilder(shard).getReplicaNames(0).equals(sourceName))
        .stream()
        .flatMap(
            shard ->
                placement.getReplicaNames(shard).stream()
                    .filter(name -> !name.equals(sourceName))
                    .map(name -> new PlacementChange(shard, sourceName, name)))
        .sorted(
            Comparator.comparingDouble(
                    (PlacementChange shift) -> computeLoad(leaderCounts, shift.targetName(), 1))
                .thenComparingInt(this::computeCost))
        .toList();
  }

  private void removeEmptyMembers(Predicate<String> runsReplicas) {
    plan.clearMembers();
    for (Member member : placement.listMembers()) {
      if (member.getState() == MemberState.MEMBER_STATE_REMOVING
          && placement.listShards(member.getName()).isEmpty()
          && !runsReplicas.test(member.getName())) {
        plan.addRemovedNames(member.getName());
      } else {
        plan.addMembers(member);
      }
    }
  }

  /**
   * Returns the count of {@code name} after an increase by {@code extraCount}, for its capacity.
   */
  private double computeLoad(Multiset<String> counts, String name, int extraCount) {
    return (double) (counts.count(name) + extraCount) / placement.getCapacityPercent(name);
  }

  private static void transferCount(Multiset<String> counts, String sourceName, String targetName) {
    counts.remove(sourceName);
    counts.add(targetName);
  }
}
