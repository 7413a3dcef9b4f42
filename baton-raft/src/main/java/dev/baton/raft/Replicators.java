package dev.baton.raft;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators: one for each other voter, and one for each learner. */
final class Replicators {
  private final ReplicaState state;
  private final Map<String, Replicator> replicatorsByName = new LinkedHashMap<>();

  Replicators(ReplicaState state) {
    this.state = state;
  }

  /** Must follow each change of the configuration, before anything is sent. */
  void updateMembers(List<String> learnerNames) {
    var names = new TreeSet<>(state.log.getConfiguration().listAllMembers());
    names.addAll(learnerNames);
    names.remove(state.server.name);
    replicatorsByName.keySet().retainAll(names);
    for (String name : names) {
      replicatorsByName.computeIfAbsent(name, _ -> new Replicator(state, name));
    }
  }

  Collection<Replicator> listReplicators() {
    return replicatorsByName.values();
  }

  @Nullable Replicator findReplicator(String name) {
    return replicatorsByName.get(name);
  }

  Replicator getReplicator(String name) {
    return requireNonNull(replicatorsByName.get(name), name);
  }

  boolean isActive(String voterName) {
    return state.isSelf(voterName) || getReplicator(voterName).isActive();
  }

  /** Returns the highest value that a quorum of the current configuration has reached. */
  long getQuorumValue(long ownValue, ToLongFunction<Replicator> followerValue) {
    return state
        .log
        .getConfiguration()
        .getQuorumValue(
            name -> state.isSelf(name) ? ownValue : followerValue.applyAsLong(getReplicator(name)));
  }
}
