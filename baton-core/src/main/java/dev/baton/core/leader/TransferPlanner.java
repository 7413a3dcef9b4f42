package dev.baton.core.leader;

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
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the groups that need another owner, and spreads them over the workers. The new owner
 * replays every task that it lacks, so groups that have a live owner move in steps.
 */
final class TransferPlanner {
  /** A step moves groups until they have this many tasks, so a small shard needs only one. */
  static final int STEP_TASK_COUNT = 100;

  /** A type's 16 groups must leave a draining worker well within its timeout of 20 s. */
  static final Duration MIN_STEP_INTERVAL = Duration.ofMillis(500);

  /** A new worker compiles its code meanwhile. See journal/worker-runtime.md. */
  static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(2);

  private static final Duration STEP_INTERVAL_PER_TASK = Duration.ofMillis(2);

  /** A worker with a longer queue gets groups only from one whose queue is longer still. */
  static final long MAX_TARGET_DELAY_MILLIS = 50;

  private final int shard;
  private final OwnerNotifier owners;
  private final RetainedOwners retainedOwners;

  /**
   * The workers that have lost groups with their session or a term, and may still have the tasks.
   */
  private final Map<GroupId, String> formerOwnerNames = new HashMap<>();

  private long nextDrainNanos;
  private long nextRebalanceNanos;

  TransferPlanner(int shard, OwnerNotifier owners, RetainedOwners retainedOwners, long nowNanos) {
    this.retainedOwners = retainedOwners;
    this.shard = shard;
    this.owners = owners;
    nextDrainNanos = nowNanos;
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

  List<Transfer> planTransfers(
      Collection<List<OwnershipGroup>> groupsOfEachType, WorkerDirectory workers, long nowNanos) {
    List<Transfer> transfers = new ArrayList<>();
    boolean mayDrain = nowNanos - nextDrainNanos >= 0;
    boolean mayRebalance = nowNanos - nextRebalanceNanos >= 0;
    int rebalancedTaskCount = 0;
    for (List<OwnershipGroup> groups : groupsOfEachType) {
      var plan = new TypePlan(groups, workers, transfers);
      boolean hasRetainedGroups = plan.retainOwners();
      plan.assignGroupsWithoutOwner();
      if (hasRetainedGroups || (mayDrain && plan.moveGroups(plan::continuesDrain) > 0)) {
        nextDrainNanos = nowNanos + MIN_STEP_INTERVAL.toNanos();
      }
      if (mayRebalance) {
        rebalancedTaskCount += plan.moveGroups(plan::improvesBalance);
      }
    }
    if (retainedOwners.areLost()) {
      retainedOwners.clear();
    }
    if (rebalancedTaskCount > 0) {
      nextRebalanceNanos =
          nowNanos
              + Math.clamp(
                  rebalancedTaskCount * STEP_INTERVAL_PER_TASK.toNanos(),
                  MIN_STEP_INTERVAL.toNanos(),
                  MAX_STEP_INTERVAL.toNanos());
    }
    return transfers;
  }

  void retainGroups(Collection<OwnershipGroup> groups) {
    formerOwnerNames
        .keySet()
        .retainAll(groups.stream().map(group -> group.getRecord().getId()).collect(toSet()));
  }

  /** The decisions for the groups of one task type. */
  private final class TypePlan {
    private final WorkerDirectory workers;
    private final List<WorkerSession> candidates;
    private final Multiset<WorkerSession> loads = HashMultiset.create();
    private final List<OwnershipGroup> remainingGroups;
    private final List<Transfer> transfers;
    private final int fairGroupCount;

    TypePlan(List<OwnershipGroup> groups, WorkerDirectory workers, List<Transfer> transfers) {
      this.workers = workers;
      this.transfers = transfers;
      candidates = workers.findCandidates(groups.getFirst().getType());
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
          addTransfer(group, selectTarget(group));
          GroupRecord record = group.getRecord();
          if (record.hasOwner()) {
            formerOwnerNames.put(record.getId(), record.getOwner().getWorkerName());
          }
        }
      }
    }

    /** Takes one step, and returns the number of its tasks. An empty group counts as one. */
    int moveGroups(BiPredicate<WorkerSession, WorkerSession> shouldMove) {
      int taskCount = 0;
      for (OwnershipGroup group : List.copyOf(remainingGroups)) {
        WorkerSession owner = owners.findOwner(group);
        WorkerSession target = taskCount < STEP_TASK_COUNT ? selectTarget(group) : null;
        if (owner != null && target != null && shouldMove.test(owner, target)) {
          addTransfer(group, target);
          formerOwnerNames.remove(group.getRecord().getId());
          taskCount += Math.max(1, group.getTaskCount());
        }
      }
      return taskCount;
    }

    boolean continuesDrain(WorkerSession owner, WorkerSession target) {
      return owner.isDraining() || (isRetained(owner) && canTakeGroup(owner, target));
    }

    boolean improvesBalance(WorkerSession owner, WorkerSession target) {
      return !owner.isDraining()
          && !isRetained(owner)
          && (!candidates.contains(owner) || loads.count(owner) > loads.count(target) + 1)
          && target.getQueueingDelayMillis()
              <= Math.max(MAX_TARGET_DELAY_MILLIS, owner.getQueueingDelayMillis());
    }

    private boolean isRetained(WorkerSession owner) {
      return retainedOwners.contains(owner) && !candidates.contains(owner);
    }

    /** A ping shows the histories that wait in the target's socket. */
    private boolean canTakeGroup(WorkerSession owner, WorkerSession target) {
      return target.getDelayMillis() <= Math.max(MAX_TARGET_DELAY_MILLIS, owner.getDelayMillis());
    }

    private @Nullable WorkerSession selectTarget(OwnershipGroup group) {
      WorkerSession formerOwner = findFormerOwner(group);
      return formerOwner != null ? formerOwner : selectLeastLoaded(candidates, loads);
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
