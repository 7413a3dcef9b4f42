package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Task;
import dev.baton.protocol.SuspectTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts, for each task, the workers that received its history and were lost before they sent an
 * update. A count above zero is sent to the other replicas, so that a new leader continues it.
 */
final class LoadTracker {
  private final Map<Task, List<String>> workerNamesSinceUpdate = new HashMap<>();
  private final ProposalQueue proposals;
  private Set<String> liveWorkerNames = Set.of();

  LoadTracker(LeaderContext context, SuspectTasks inheritedSuspects) {
    proposals = context.proposals();
    for (SuspectTask suspect : inheritedSuspects.getSuspects()) {
      Task task = context.state().getTasks().findLiveTask(suspect.getTaskId());
      if (task != null && task.isActive() && task.getInstance() == suspect.getInstance()) {
        workerNamesSinceUpdate.put(task, new ArrayList<>(suspect.getWorkerNamesList()));
      }
    }
  }

  void setWorkers(WorkerDirectory workers) {
    liveWorkerNames =
        workers.getSessions().stream()
            .map(session -> session.getHello().getWorkerName())
            .collect(Collectors.toSet());
  }

  LoadDecision recordLoad(Task task, WorkerSession session, boolean isIsolated) {
    List<String> workerNames =
        workerNamesSinceUpdate.computeIfAbsent(task, unused -> new ArrayList<>(1));
    // A name identifies a process, so a worker that has returned was only paused or cut off.
    workerNames.removeIf(liveWorkerNames::contains);
    var decision = new LoadDecision(isIsolated || workerNames.isEmpty(), workerNames.size());
    if (decision.isGranted()) {
      workerNames.add(session.getHello().getWorkerName());
    }
    if (decision.workerLossCount() > 0) {
      proposals.addSuspect(
          SuspectTask.newBuilder()
              .setTaskId(task.getId())
              .setInstance(task.getInstance())
              .addAllWorkerNames(workerNames)
              .build());
    }
    return decision;
  }

  void removeTask(Task task) {
    if (workerNamesSinceUpdate.remove(task) != null) {
      proposals.removeSuspect(task.getId());
    }
  }
}
