package dev.baton.simulation.raft;

import dev.baton.raft.Assignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the cluster's membership record.
 *
 * @param targetNames the voters after the pending move, or null
 */
public record ShardRecord(int version, Assignment assignment, @Nullable List<String> targetNames) {
  boolean containsServer(String name) {
    return assignment.voterNames().contains(name)
        || (targetNames != null && targetNames.contains(name));
  }
}
