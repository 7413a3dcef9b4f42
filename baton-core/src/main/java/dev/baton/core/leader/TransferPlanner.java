package dev.baton.core.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.OwnershipTable;
import dev.baton.protocol.GroupTransfer;
import dev.baton.protocol.Limits;
import dev.baton.protocol.TaskType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the groups of one task type that need another owner, and spreads them over the workers.
 */
final class TransferPlanner {
  private final int shard;
  private final OwnerNotifier owners;
  private final WorkerDirectory workers;

  TransferPlanner(int shard, OwnerNotifier owners, WorkerDirectory workers) {
    this.shard = shard;
    this.owners = owners;
    this.workers = workers;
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

  /** With {@code mayRebalance}, one group that has a live owner may move too. */
  List<Transfer> planTransfers(TaskType type, List<OwnershipGroup> groups, boolean mayRebalance) {
    List<WorkerSession> candidates = workers.findCandidates(type);
    Multiset<WorkerSession> loads = HashMultiset.create();
    groups.stream().map(owners::findOwner).filter(Objects::nonNull).forEach(loads::add);
    List<Transfer> transfers = new ArrayList<>();
    for (OwnershipGroup group : groups) {
      WorkerSession owner = owners.findOwner(group);
      WorkerSession target = selectLeastLoaded(candidates, loads);
      boolean isTransferNeeded;
      if (owner == null) {
        isTransferNeeded =
            target != null || (owners.findAssignment(group) == null && !group.isEmpty());
      } else if (target == null || !workers.getSessions().contains(owner)) {
        isTransferNeeded = true;
      } else {
        isTransferNeeded =
            mayRebalance
                && transfers.isEmpty()
                && (!candidates.contains(owner) || loads.count(owner) > loads.count(target) + 1);
      }
      if (isTransferNeeded) {
        transfers.add(new Transfer(group, target));
        if (target != null) {
          loads.add(target);
        }
      }
    }
    return transfers;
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
