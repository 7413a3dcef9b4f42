package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.admission.WorkClass;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.leader.TransferPlanner.Transfer;
import dev.baton.core.port.Election;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.OwnershipTable;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TransferGroups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Proposes the commands that change the owners and epochs of groups. A takeover is one {@code
 * TransferGroups} command, whatever the number of tasks.
 */
final class GroupAssigner {
  /** The planner's steps need no event, so it is also asked at this interval. */
  private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private final TaskPrefetcher prefetcher;
  private final TransferPlanner planner;
  private final RetainedOwners retainedOwners;
  private WorkerDirectory workers;
  private long nextReviewNanos;
  private boolean isReviewNeeded = true;
  private boolean hasProposedTransfer;

  /** The number of proposed transfers and version bindings. No transfer is planned meanwhile. */
  private int pendingCommandCount;

  /** Groups whose epoch a pending retry will supersede, so that a transfer must not assign them. */
  private final Multiset<GroupId> retriedGroups = HashMultiset.create();

  private final Multiset<String> retriedTaskIds = HashMultiset.create();

  GroupAssigner(
      LeaderContext context,
      OwnerNotifier owners,
      CallDispatcher dispatcher,
      TaskPrefetcher prefetcher,
      WorkerDirectory workers,
      Election election) {
    this.dispatcher = dispatcher;
    this.prefetcher = prefetcher;
    this.context = context;
    this.owners = owners;
    this.workers = workers;
    nextReviewNanos = context.getNanos();
    retainedOwners =
        new RetainedOwners(
            context.state().getRecord(), election, context.settings().minRetainedTaskCount());
    planner =
        new TransferPlanner(context.settings().shard(), owners, retainedOwners, nextReviewNanos);
  }

  void setWorkers(WorkerDirectory workers) {
    this.workers = workers;
    isReviewNeeded = true;
  }

  WorkerDirectory getWorkers() {
    return workers;
  }

  void requestOwner(OwnershipGroup group) {
    isReviewNeeded |= owners.findAssignment(group) == null;
  }

  /** Gives a start without a version the highest one that a worker offers. */
  Command selectVersion(Command start) {
    TaskSpecification specification = start.getStartTask().getSpecification();
    if (specification.getTypeVersion() != 0) {
      return start;
    }
    Command.Builder command = start.toBuilder();
    command
        .getStartTaskBuilder()
        .getSpecificationBuilder()
        .setTypeVersion(workers.findHighestVersion(specification.getType()));
    return command.build();
  }

  /**
   * Proposes a retry that names a version. It supersedes the task's epoch, and that of the task's
   * new group if that is the lower one. No other group is affected.
   */
  void proposeVersionChange(Command command, Consumer<CommandResult> callback) {
    RetryTask retry = command.getRetryTask();
    Task task = context.state().getTasks().findLiveTask(retry.getTaskId());
    if (task == null) {
      context
          .proposals()
          .addCommand(
              Command.newBuilder().setRetryTask(retry.toBuilder().clearTypeVersion()).build(),
              callback);
      return;
    }
    GroupId targetId = OwnershipTable.computeGroupId(task.getHeader(), retry.getTypeVersion());
    OwnershipGroup target = context.state().getOwnership().findGroup(targetId);
    boolean supersedesTarget = target == null || !keepsEpoch(target, task);
    if (supersedesTarget) {
      retriedGroups.add(targetId);
      if (target != null) {
        owners.revokeGroup(target);
      }
    }
    retriedTaskIds.add(task.getId());
    dispatcher.proposeRevocation(
        task.getId(),
        command,
        result -> {
          if (supersedesTarget) {
            retriedGroups.remove(targetId);
          }
          retriedTaskIds.remove(task.getId());
          isReviewNeeded = true;
          callback.accept(result);
        });
  }

  /** Returns whether {@code target} certainly keeps its epoch when {@code task} joins it. */
  private boolean keepsEpoch(OwnershipGroup target, Task task) {
    if (retriedTaskIds.contains(task.getId())) {
      return false;
    }
    // An assignment has the epoch that its group has after all proposed commands.
    Assignment source = owners.findAssignment(task.getGroup());
    return task.getGroup().equals(target)
        || (source != null && target.getEpoch() > source.getEpoch());
  }

  /** Must not be called before the previous leader's send lease has expired. */
  void proposeTransfers() {
    long nowNanos = context.getNanos();
    isReviewNeeded |= retainedOwners.areLost();
    if (pendingCommandCount > 0 || !(isReviewNeeded || nowNanos - nextReviewNanos >= 0)) {
      return;
    }
    isReviewNeeded = false;
    nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
    Collection<OwnershipGroup> groups = context.state().getOwnership().getGroups();
    owners.retainGroups(groups);
    planner.retainGroups(groups);
    List<List<OwnershipGroup>> versionedGroups = new ArrayList<>();
    groups.stream()
        .filter(group -> !isRetried(group))
        .collect(
            Collectors.groupingBy(OwnershipGroup::getType, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (type, groupsOfType) -> {
              if (type.getVersion() == 0) {
                proposeVersionBinding(type, groupsOfType);
              } else {
                versionedGroups.add(groupsOfType);
              }
            });
    List<Transfer> transfers =
        planner.planTransfers(
            versionedGroups,
            workers,
            !context.getAllowance().isAboveTarget(WorkClass.BACKLOG),
            nowNanos);
    if (!transfers.isEmpty()) {
      proposeTransferCommand(
          transfers,
          !hasProposedTransfer
              && !context.proposals().hasUnappliedCommand(GroupAssigner::mayAffectTransfer));
      hasProposedTransfer = true;
    }
  }

  /** Returns whether {@code command} may use up epochs, or remove a group that a transfer names. */
  private static boolean mayAffectTransfer(Command command) {
    return command.hasRecordDataLoss()
        || command.hasExpireTasks()
        || command.getRetryTask().getTypeVersion() != 0;
  }

  /**
   * No update of a former owner precedes a term's first transfer in the pipeline. If no proposed
   * command can change its epochs either, {@code isSpeculative} lets the new owners start at once.
   * Their updates follow the transfer in the log, so apply still checks their epochs.
   */
  private void proposeTransferCommand(List<Transfer> transfers, boolean isSpeculative) {
    List<Transfer> deferredTransfers = new ArrayList<>();
    TransferGroups.Builder command = TransferGroups.newBuilder();
    Set<OwnershipGroup> plannedGroups = new HashSet<>();
    for (Transfer transfer : transfers) {
      if (transfer.isPlanned()) {
        plannedGroups.add(transfer.group());
      }
      owners.revokeGroup(transfer.group());
      command.addTransfers(transfer.buildMessage());
    }
    proposeCommand(
        Command.newBuilder().setTransferGroups(command).build(),
        result -> {
          if (CommandResults.isOk(result)) {
            deferredTransfers.stream()
                .filter(transfer -> !isRetried(transfer.group()))
                .forEach(
                    transfer ->
                        owners.assignGroup(
                            transfer.group(), transfer.group().getEpoch(), transfer.owner()));
            if (!plannedGroups.isEmpty()) {
              prefetcher.announceGroups(plannedGroups);
            }
          }
        });
    long epoch = context.state().getRecord().getLastEpoch();
    for (Transfer transfer : transfers) {
      epoch++;
      if (isSpeculative && OwnerNotifier.ordersByTerm(transfer.owner())) {
        owners.assignGroup(transfer.group(), epoch, transfer.owner());
      } else {
        deferredTransfers.add(transfer);
      }
    }
  }

  private boolean isRetried(OwnershipGroup group) {
    return retriedGroups.contains(group.getRecord().getId());
  }

  private void proposeVersionBinding(TaskType type, List<OwnershipGroup> groups) {
    int version = workers.findHighestVersion(type.getName());
    if (version != 0 && !groups.stream().allMatch(OwnershipGroup::isEmpty)) {
      proposeCommand(
          Command.newBuilder().setBindVersion(type.toBuilder().setVersion(version)).build(),
          result -> {});
    }
  }

  private void proposeCommand(Command command, Consumer<CommandResult> callback) {
    pendingCommandCount++;
    context
        .proposals()
        .addCommand(
            command,
            result -> {
              pendingCommandCount--;
              isReviewNeeded = true;
              callback.accept(result);
            });
  }
}
