package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.OwnershipTable;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.GroupTransfer;
import dev.baton.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the groups that need another owner, and spreads them over the workers. The new owner
 * replays every task that it lacks, so groups that have a live owner move in steps.
 */
final class TransferPlanner {
  /** A step moves groups until they have this many tasks, so a small shard needs only one. */
  private static final int STEP_TASK_COUNT = 100;

  /** A type's 16 groups must leave a draining worker well within its timeout of 20 s. */
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(500);

  /** A new worker compiles its code meanwhile. See journal/worker-runtime.md. */
  private static final Duration REBALANCE_INTERVAL = Duration.ofSeconds(2);

  /** A former owner has compiled code, and the tasks that have not changed yet. */
  private static final Duration RETURN_INTERVAL = Duration.ofMillis(250);

  /** A worker that has lost its session in a pause may pause again. */
  private static final Duration RETURN_DELAY = Duration.ofSeconds(1);

  /** A worker with a longer delay gets a retained group only if its owner's is longer still. */
  static final long MAX_TARGET_DELAY_MILLIS = 50;

  /**
   * A retained owner with a longer delay loses a step of groups at every commit. It exceeds the
   * delay that the slow start of an idle session causes. See journal/growth.md.
   */
  private static final long MAX_RETAINED_DELAY_MILLIS = 500;

  private final int shard;
  private final OwnerNotifier owners;
  private final RetainedOwners retainedOwners;
  private final WorkerDelays delays = new WorkerDelays();

  /**
   * The workers that have lost groups with their session or a term, and may still have the tasks.
   */
  private final Map<GroupId, String> formerOwnerNames = new HashMap<>();

  private long nextDrainNanos;
  private long nextReturnNanos;
  private long nextRebalanceNanos;

  TransferPlanner(int shard, OwnerNotifier owners, RetainedOwners retainedOwners, long nowNanos) {
    this.retainedOwners = retainedOwners;
    this.shard = shard;
    this.owners = owners;
    nextDrainNanos = nowNanos;
    nextReturnNanos = nowNanos;
    nextRebalanceNanos = nowNanos;
  }

  record Transfer(OwnershipGroup group, @Nullable WorkerSession owner) {
    GroupTransfer buildMessage() {
      GroupTransfer.Builder message =
          GroupTransfer.newBuilder()
              .setGroup(group.getRecord().getId())
              .setExpectedEpoch(group.getEpoch());
      if (owner != null) {
        message
            .getOwnerBuilder()
            .setWorkerName(owner.getHello().getWorkerName())
            .setRegion(owner.getHello().getRegion());
      }
      return message.build();
    }
  }

  /** Must be called several times a second. Without {@code hasSpareCapacity} fewer groups move. */
  List<Transfer> planTransfers(
      Collection<List<OwnershipGroup>> groupsOfEachType,
      WorkerDirectory workers,
      boolean hasSpareCapacity,
      long nowNanos) {
    delays.sampleDelays(workers.getSessions(), nowNanos);
    List<Transfer> transfers = new ArrayList<>();
    List<TypePlan> plans =
        groupsOfEachType.stream().map(groups -> new TypePlan(groups, workers, transfers)).toList();
    for (TypePlan plan : plans) {
      if (plan.retainOwners()) {
        nextDrainNanos = nowNanos + DRAIN_INTERVAL.toNanos();
      }
      plan.assignGroupsWithoutOwner();
    }
    if (retainedOwners.areLost()) {
      retainedOwners.clear();
    }
    if (nowNanos - nextDrainNanos < 0) {
      takeStep(plans, TypePlan::findReliefTarget);
    } else if (takeStep(plans, TypePlan::findDrainTarget)) {
      nextDrainNanos = nowNanos + DRAIN_INTERVAL.toNanos();
    }
    if (nowNanos - nextReturnNanos >= 0 && takeStep(plans, TypePlan::findReturnTarget)) {
      nextReturnNanos = nowNanos + RETURN_INTERVAL.toNanos();
    }
    if (nowNanos - nextRebalanceNanos >= 0
        && takeStep(plans, (plan, group) -> plan.findRebalanceTarget(group, hasSpareCapacity))) {
      nextRebalanceNanos = nowNanos + REBALANCE_INTERVAL.toNanos();
    }
    return transfers;
  }

  /** Returns whether a group has moved. */
  private static boolean takeStep(List<TypePlan> plans, TargetRule rule) {
    boolean hasMovedGroup = false;
    for (TypePlan plan : plans) {
      hasMovedGroup |= plan.moveGroups(rule);
    }
    return hasMovedGroup;
  }

  void retainGroups(Collection<OwnershipGroup> groups) {
    formerOwnerNames
        .keySet()
        .retainAll(groups.stream().map(group -> group.getRecord().getId()).collect(toSet()));
  }

  private interface TargetRule {
    /** Returns null if {@code group}, which has an owner, stays. */
    @Nullable WorkerSession findTarget(TypePlan plan, OwnershipGroup group);
  }

  /** The decisions for the groups of one task type. */
  private final class TypePlan {
    private final WorkerDirectory workers;
    private final List<WorkerSession> candidates;

    /** Those that have kept up for a whole interval. */
    private final List<WorkerSession> readyCandidates;

    private final Multiset<WorkerSession> loads = HashMultiset.create();
    private final List<OwnershipGroup> remainingGroups;
    private final List<Transfer> transfers;
    private final int fairGroupCount;

    TypePlan(List<OwnershipGroup> groups, WorkerDirectory workers, List<Transfer> transfers) {
      this.workers = workers;
      this.transfers = transfers;
      candidates = workers.findCandidates(groups.getFirst().getType());
      readyCandidates =
          candidates.stream()
              .filter(worker -> delays.hasKeptUp(worker, REBALANCE_INTERVAL))
              .toList();
      fairGroupCount = Math.ceilDiv(groups.size(), Math.max(1, candidates.size()));
      groups.stream().map(owners::findOwner).filter(Objects::nonNull).forEach(loads::add);
      remainingGroups = new ArrayList<>(groups);
      remainingGroups.sort(Comparator.comparing(group -> findFormerOwner(group) == null));
    }

    /** Returns whether a group that this leader has yet to assign stays in another region. */
    boolean retainOwners() {
      int groupCount = remainingGroups.size();
      for (OwnershipGroup group : List.copyOf(remainingGroups)) {
        WorkerSession owner =
            owners.findAssignment(group) == null ? retainedOwners.tryRetain(group, workers) : null;
        if (owner != null) {
          addTransfer(group, owner);
        }
      }
      return remainingGroups.size() < groupCount;
    }

    /** A draining worker that has no successor gives up its groups at once too. */
    void assignGroupsWithoutOwner() {
      for (OwnershipGroup group : List.copyOf(remainingGroups)) {
        WorkerSession owner = owners.findOwner(group);
        boolean isTransferNeeded =
            owner == null
                ? !candidates.isEmpty()
                    || (owners.findAssignment(group) == null && !group.isEmpty())
                : candidates.isEmpty()
                    || (retainedOwners.areLost() && retainedOwners.contains(owner))
                    || !(owner.isDraining() || workers.getSessions().contains(owner));
        if (isTransferNeeded) {
          WorkerSession formerOwner = findFormerOwner(group);
          addTransfer(
              group, formerOwner != null ? formerOwner : selectLeastLoaded(candidates, loads));
          GroupRecord record = group.getRecord();
          if (record.hasOwner()) {
            formerOwnerNames.put(record.getId(), record.getOwner().getWorkerName());
          }
        }
      }
    }

    boolean moveGroups(TargetRule rule) {
      int taskCount = 0;
      for (OwnershipGroup group : List.copyOf(remainingGroups)) {
        WorkerSession target =
            taskCount < STEP_TASK_COUNT && owners.findOwner(group) != null
                ? rule.findTarget(this, group)
                : null;
        if (target != null) {
          addTransfer(group, target);
          formerOwnerNames.remove(group.getRecord().getId());
          taskCount += Math.max(1, group.getTaskCount());
        }
      }
      return taskCount > 0;
    }

    @Nullable WorkerSession findDrainTarget(OwnershipGroup group) {
      WorkerSession owner = getOwner(group);
      WorkerSession target =
          selectLeastLoaded(readyCandidates.isEmpty() ? candidates : readyCandidates, loads);
      return owner.isDraining()
              || (target != null && isRetained(owner) && canTakeGroup(owner, target))
          ? target
          : null;
    }

    @Nullable WorkerSession findReliefTarget(OwnershipGroup group) {
      WorkerSession owner = getOwner(group);
      return isRetained(owner)
              && !owner.isDraining()
              && owner.getDelayMillis() > MAX_RETAINED_DELAY_MILLIS
          ? findDrainTarget(group)
          : null;
    }

    @Nullable WorkerSession findReturnTarget(OwnershipGroup group) {
      WorkerSession target = findFormerOwner(group);
      return target != null
              && improvesBalance(getOwner(group), target)
              && delays.hasKeptUp(target, RETURN_DELAY)
          ? target
          : null;
    }

    /** Replays add load, which is worth it under pressure only to relieve the owner. */
    @Nullable WorkerSession findRebalanceTarget(OwnershipGroup group, boolean hasSpareCapacity) {
      WorkerSession owner = getOwner(group);
      WorkerSession target = selectLeastLoaded(readyCandidates, loads);
      return target != null
              && improvesBalance(owner, target)
              && (hasSpareCapacity || delays.hasBeenDelayed(owner, REBALANCE_INTERVAL))
          ? target
          : null;
    }

    private boolean improvesBalance(WorkerSession owner, WorkerSession target) {
      return !isRetained(owner)
          && (!candidates.contains(owner) || loads.count(owner) > loads.count(target) + 1);
    }

    private boolean isRetained(WorkerSession owner) {
      return retainedOwners.contains(owner) && !candidates.contains(owner);
    }

    /** A ping shows the histories that wait in the target's socket. */
    private boolean canTakeGroup(WorkerSession owner, WorkerSession target) {
      return target.getDelayMillis() <= Math.max(MAX_TARGET_DELAY_MILLIS, owner.getDelayMillis());
    }

    private WorkerSession getOwner(OwnershipGroup group) {
      return requireNonNull(owners.findOwner(group));
    }

    /** Returns null unless that worker is a candidate with less than its share of the groups. */
    private @Nullable WorkerSession findFormerOwner(OwnershipGroup group) {
      GroupRecord record = group.getRecord();
      WorkerSession owner = owners.findOwner(group);
      String name =
          owner == null && record.hasOwner()
              ? record.getOwner().getWorkerName()
              : formerOwnerNames.get(record.getId());
      for (WorkerSession candidate : candidates) {
        if (candidate.getHello().getWorkerName().equals(name)
            && loads.count(candidate) < fairGroupCount) {
          return candidate;
        }
      }
      return null;
    }

    private void addTransfer(OwnershipGroup group, @Nullable WorkerSession target) {
      remainingGroups.remove(group);
      transfers.add(new Transfer(group, target));
      loads.remove(owners.findOwner(group));
      if (target != null) {
        loads.add(target);
      }
    }
  }

  /** Ties are broken from a different index in each shard, so that all workers get groups. */
  private @Nullable WorkerSession selectLeastLoaded(
      List<WorkerSession> candidates, Multiset<WorkerSession> loads) {
    // The regions lead the shards in turn, so those of one region get adjacent ranges of workers.
    int firstIndex = shard / Limits.REGION_COUNT * OwnershipTable.RANGES_PER_TYPE;
    WorkerSession selected = null;
    for (int offset = 0; offset < candidates.size(); offset++) {
      WorkerSession candidate = candidates.get((firstIndex + offset) % candidates.size());
      if (selected == null || loads.count(candidate) < loads.count(selected)) {
        selected = candidate;
      }
    }
    return selected;
  }
}
