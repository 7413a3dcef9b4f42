package dev.baton.core.leader;

import dev.baton.core.port.WorkerLocality;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.TaskType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The worker sessions that may own this server's groups. */
public final class WorkerDirectory {
  private final String localRegion;
  private final List<WorkerSession> sessions;
  private final WorkerLocality locality;

  /** Every start needs its type's candidates. Only offered types are cached, which bounds it. */
  private final Map<TaskType, List<WorkerSession>> candidatesByType = new HashMap<>();

  public WorkerDirectory(
      String localRegion, List<WorkerSession> sessions, WorkerLocality locality) {
    this.locality = locality;
    this.localRegion = localRegion;
    this.sessions = sessions;
  }

  List<WorkerSession> getSessions() {
    return sessions;
  }

  /**
   * Returns the sessions that offer {@code type} on this machine, in this region, or else anywhere.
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
    List<WorkerSession> local =
        offering.stream()
            .filter(session -> session.getHello().getRegion().equals(localRegion))
            .toList();
    return local.isEmpty() ? offering : locality.selectPreferred(local);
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
