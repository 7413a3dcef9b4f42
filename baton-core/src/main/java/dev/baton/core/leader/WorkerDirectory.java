package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.TaskType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The worker sessions that may own this server's groups. */
public final class WorkerDirectory {
  private final String localRegion;
  private final List<WorkerSession> sessions;
  private final Set<WorkerSession> slowSessions;

  /** Every start needs its type's candidates. Only offered types are cached, which bounds it. */
  private final Map<TaskType, List<WorkerSession>> candidatesByType = new HashMap<>();

  public WorkerDirectory(
      String localRegion, List<WorkerSession> sessions, Set<WorkerSession> slowSessions) {
    this.slowSessions = slowSessions;
    this.localRegion = localRegion;
    this.sessions = sessions;
  }

  List<WorkerSession> getSessions() {
    return sessions;
  }

  boolean isSlow(WorkerSession session) {
    return slowSessions.contains(session);
  }

  /**
   * Returns the sessions that offer {@code type} in the local region, or else in any region. Slow
   * ones are the last resort.
   */
  List<WorkerSession> findCandidates(TaskType type) {
    List<WorkerSession> candidates = candidatesByType.computeIfAbsent(type, this::selectCandidates);
    if (candidates.isEmpty()) {
      candidatesByType.remove(type);
    }
    return candidates;
  }

  private List<WorkerSession> selectCandidates(TaskType type) {
    List<WorkerSession> offering =
        sessions.stream()
            .filter(session -> session.getHello().getTaskTypesList().contains(type))
            .toList();
    List<WorkerSession> fast = offering.stream().filter(session -> !isSlow(session)).toList();
    List<WorkerSession> local =
        fast.stream()
            .filter(session -> session.getHello().getRegion().equals(localRegion))
            .toList();
    return local.isEmpty() ? (fast.isEmpty() ? offering : fast) : local;
  }

  /** Returns the least queueing delay of the type's candidates, or 0 if it has none. */
  long findQueueingDelayMillis(TaskType type) {
    return findCandidates(type).stream()
        .mapToLong(WorkerSession::getQueueingDelayMillis)
        .min()
        .orElse(0);
  }

  /** Returns 0 if no worker offers the type. */
  int findHighestVersion(String typeName) {
    int version = 0;
    for (WorkerSession session : sessions) {
      for (TaskType type : session.getHello().getTaskTypesList()) {
        if (type.getName().equals(typeName)) {
          version = Math.max(version, type.getVersion());
        }
      }
    }
    return version;
  }
}
