package dev.baton.core.port;

import java.util.List;
import java.util.Set;

/**
 * Which workers run on this server's machine. Their messages do not cross the network and form
 * larger batches, and a slow machine then delays only the shards that it leads. See
 * journal/growth.md.
 *
 * @param regionServerCount the number of active servers in this server's region
 */
public record WorkerLocality(Set<WorkerSession> colocatedSessions, int regionServerCount) {
  public static final WorkerLocality UNKNOWN = new WorkerLocality(Set.of(), 1);

  /**
   * Returns the colocated ones of a region's workers if they are at least this server's share, and
   * otherwise all, so that no worker on another machine stays idle.
   */
  public <T extends WorkerSession> List<T> selectPreferred(List<T> regionSessions) {
    List<T> colocated = regionSessions.stream().filter(colocatedSessions::contains).toList();
    return colocated.size() * regionServerCount >= regionSessions.size()
        ? colocated
        : regionSessions;
  }
}
