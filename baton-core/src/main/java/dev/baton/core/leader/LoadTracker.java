package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts, for each task, the workers that received its history and were lost before they sent an
 * update. The counts are not journaled, so a new leader starts from zero.
 */
final class LoadTracker {
  private final Map<Task, List<String>> workerNamesSinceUpdate = new HashMap<>();
  private Set<String> liveWorkerNames = Set.of();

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
    return decision;
  }

  void removeTask(Task task) {
    workerNamesSinceUpdate.remove(task);
  }
}
