package dev.baton.journal.catchup;

import com.google.common.collect.Ordering;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.raft.ReplicaContext;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Releases log entries.
 *
 * <p>Invariant: an entry is released only once the stores of two replicas hold its result. A
 * witness acknowledges entries without applying them, so a commit alone does not imply that.
 */
public final class LogRetention {
  private static final int REQUIRED_STORE_COUNT = 2;

  private final ReplicaContext context;
  private final Map<String, Long> stateIndexesByPeer = new ConcurrentHashMap<>();
  private final Set<String> queriedPeerNames = ConcurrentHashMap.newKeySet();
  private volatile boolean suspended;

  public LogRetention(ReplicaContext context) {
    this.context = context;
  }

  /**
   * While {@code suspended} is true, a witness retains every entry, because it will replay them.
   */
  public void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  /**
   * Acts on the peers' earlier answers, and queries them again if entries remain. Does not block.
   */
  public void releaseEntries(long localStateIndex) {
    ShardLog log = context.log();
    if (!log.hasReleasableEntries() || suspended) {
      return;
    }
    var stateIndexes = new ArrayList<Long>();
    stateIndexes.add(localStateIndex);
    context
        .getPeerNames()
        .forEach(name -> stateIndexes.add(stateIndexesByPeer.getOrDefault(name, 0L)));
    log.releaseEntries(
        Ordering.<Long>natural().greatestOf(stateIndexes, REQUIRED_STORE_COUNT).getLast());
    if (log.hasReleasableEntries()) {
      context.getPeerNames().forEach(this::queryStateIndex);
    }
  }

  private void queryStateIndex(String peerName) {
    if (queriedPeerNames.add(peerName)) {
      var _ =
          context
              .queryPosition(peerName, /* nonce= */ 0)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      stateIndexesByPeer.put(peerName, answer.getStateIndex());
                    }
                    queriedPeerNames.remove(peerName);
                  });
    }
  }
}
