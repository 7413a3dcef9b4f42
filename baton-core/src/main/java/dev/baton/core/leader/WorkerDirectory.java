package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.TaskType;
import java.util.List;

/** The worker sessions that may own this server's groups. */
public record WorkerDirectory(String localRegion, List<WorkerSession> sessions) {
  /** Returns the sessions that offer {@code type} in the local region, or else in any region. */
  List<WorkerSession> findCandidates(TaskType type) {
    List<WorkerSession> offering =
        sessions.stream()
            .filter(session -> session.getHello().getTaskTypesList().contains(type))
            .toList();
    List<WorkerSession> local =
        offering.stream()
            .filter(session -> session.getHello().getRegion().equals(localRegion))
            .toList();
    return local.isEmpty() ? offering : local;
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
