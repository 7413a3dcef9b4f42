package dev.baton.core.apply;

import static java.util.Objects.requireNonNull;

import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.OwnershipTable;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GroupOwner;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.GroupTransfer;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TransferGroups;
import org.jspecify.annotations.Nullable;

/** Applies the commands that give tasks a new owner epoch. */
final class OwnershipApplier {
  private final ShardState state;
  private final ApplyObserver observer;

  OwnershipApplier(ShardState state, ApplyObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  /** Transfers all of the command's groups, or none. */
  CommandResult applyTransfer(TransferGroups command) {
    OwnershipTable ownership = state.getOwnership();
    for (GroupTransfer transfer : command.getTransfersList()) {
      OwnershipGroup group = ownership.findGroup(transfer.getGroup());
      if (group == null || group.getEpoch() != transfer.getExpectedEpoch()) {
        return CommandResults.STALE;
      }
    }
    for (GroupTransfer transfer : command.getTransfersList()) {
      assignNextEpoch(
          requireNonNull(ownership.findGroup(transfer.getGroup())),
          transfer.hasOwner() ? transfer.getOwner() : null);
    }
    return CommandResults.OK;
  }

  CommandResult applyLeaseRelease() {
    state.editRecord().setReleasedTerm(state.getRecord().getLastTerm());
    return CommandResults.OK;
  }

  /** Groups of version 0 keep epoch 0, so a task that leaves one needs no new epoch. */
  CommandResult applyVersionBinding(TaskType type) {
    for (Task task : state.getTasks().getLiveTasks()) {
      if (task.getProgress().getTypeVersion() == 0
          && task.getHeader().getType().equals(type.getName())) {
        state.getTasks().changeVersion(task, type.getVersion());
        observer.onExecutionInvalidated(task);
      }
    }
    return CommandResults.OK;
  }

  /** Gives the task's new group a new epoch, unless the task's epoch increases without one. */
  void moveTask(Task task, int typeVersion) {
    long previousEpoch = task.getGroup().getEpoch();
    state.getTasks().changeVersion(task, typeVersion);
    if (state.isFormat3() || task.getGroup().getEpoch() <= previousEpoch) {
      assignNextEpoch(task.getGroup(), null);
    }
  }

  private void assignNextEpoch(OwnershipGroup group, @Nullable GroupOwner owner) {
    long epoch = state.getRecord().getLastEpoch() + 1;
    state.editRecord().setLastEpoch(epoch);
    GroupRecord.Builder record =
        GroupRecord.newBuilder()
            .setId(group.getRecord().getId())
            .setEpoch(epoch)
            .setTerm(state.getRecord().getLastTerm());
    if (owner != null) {
      record.setOwner(owner);
    }
    state.getOwnership().updateGroup(group, record.build());
  }
}
