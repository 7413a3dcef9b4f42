package dev.baton.replica.catchup;

import dev.baton.replica.raft.ReplicaContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the nodes from which a replica copies its state and histories. */
final class CopySources {
  private CopySources() {}

  /**
   * Returns them in random order. The source of a move is no longer a voter, but keeps its store.
   */
  static List<String> listNodeNames(ReplicaContext context) {
    var names =
        Stream.concat(context.getPeerNames().stream(), context.voterNames().stream())
            .distinct()
            .filter(name -> !name.equals(context.nodeName()))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(names);
    return names;
  }
}
