package dev.baton.core.leader;

import com.google.common.collect.Maps;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Task;
import dev.baton.protocol.CrashEvidence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the tasks whose code crashes its worker: those that are loaded and then send no update
 * before the worker is lost. The evidence is not journaled, so a new leader collects it again.
 */
final class LoadTracker {
  /** One crash in isolation may still be a coincidence. */
  private static final int CONFIRMING_CRASH_COUNT = 2;

  /**
   * Suspects run one at a time. A worker that is lost during a takeover leaves thousands of loads
   * unanswered, which would then take minutes. Above this count in a shard, a task is excused once.
   */
  private static final int MAX_NEW_SUSPECT_COUNT = 8;

  private record UnansweredLoad(
      String workerName, boolean isIsolated, boolean isSuspected, Set<String> lostWorkerNames) {}

  private final Map<Task, UnansweredLoad> loads = new HashMap<>();
  private final Set<Task> excusedTasks = new HashSet<>();
  private Set<String> liveWorkerNames = Set.of();

  void setWorkers(WorkerDirectory workers) {
    liveWorkerNames =
        workers.sessions().stream()
            .map(session -> session.getHello().getWorkerName())
            .collect(Collectors.toSet());
    Set<Task> newSuspects =
        Maps.filterEntries(
                loads,
                entry ->
                    !entry.getValue().isSuspected()
                        && !excusedTasks.contains(entry.getKey())
                        && !liveWorkerNames.contains(entry.getValue().workerName()))
            .keySet();
    if (newSuspects.size() > MAX_NEW_SUSPECT_COUNT) {
      for (Task task : List.copyOf(newSuspects)) {
        loads.remove(task);
        excusedTasks.add(task);
      }
    }
  }

  CrashEvidence recordLoad(Task task, WorkerSession session, boolean isIsolated) {
    UnansweredLoad previous = loads.get(task);
    boolean isSuspected = false;
    Set<String> lostWorkerNames = new HashSet<>();
    if (previous != null) {
      boolean isWorkerLost = !liveWorkerNames.contains(previous.workerName());
      isSuspected = previous.isSuspected() || isWorkerLost;
      lostWorkerNames.addAll(previous.lostWorkerNames());
      if (previous.isIsolated()) {
        lostWorkerNames.add(previous.workerName());
      }
      // A name identifies a process, so a worker that has returned was only paused or cut off.
      lostWorkerNames.removeIf(liveWorkerNames::contains);
    }
    loads.put(
        task,
        new UnansweredLoad(
            session.getHello().getWorkerName(), isIsolated, isSuspected, lostWorkerNames));
    if (lostWorkerNames.size() >= CONFIRMING_CRASH_COUNT) {
      return CrashEvidence.CRASH_EVIDENCE_CONFIRMED;
    }
    return isSuspected && !isIsolated
        ? CrashEvidence.CRASH_EVIDENCE_SUSPECTED
        : CrashEvidence.CRASH_EVIDENCE_NONE;
  }

  void removeTask(Task task) {
    excusedTasks.remove(task);
    loads.remove(task);
  }
}
