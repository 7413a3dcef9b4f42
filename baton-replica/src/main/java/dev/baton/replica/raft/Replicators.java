package dev.baton.replica.raft;

import static dev.baton.replica.raft.LibraryInternals.invokeMethod;
import static dev.baton.replica.raft.LibraryInternals.readField;
import static dev.baton.replica.raft.LibraryInternals.writeField;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.util.ThreadId;

/**
 * Moves a leader's replicator forward. The library moves it only backward, and would send every
 * entry since an outage to a follower that has copied or skipped them. It has no setting for this.
 */
final class Replicators {
  private static final String NEXT_INDEX_FIELD = "nextIndex";

  private Replicators() {}

  /**
   * Resumes replication to {@code peerName} after {@code index}, which the leader's log must reach.
   */
  static void skipEntries(ReplicatorGroup group, String peerName, long index) {
    ThreadId lock = group.getReplicator(PeerIds.toPeerId(peerName));
    Object replicator = lock == null ? null : lock.lock();
    if (lock == null || replicator == null) {
      return;
    }
    if ((long) readField(replicator, NEXT_INDEX_FIELD) > index) {
      lock.unlock();
      return;
    }
    // The library's own steps after a rejection. They are safe for any index: responses to
    // earlier requests are ignored, and the follower checks the probe, which releases the lock.
    invokeMethod(replicator, "resetInflights");
    writeField(replicator, NEXT_INDEX_FIELD, index + 1);
    invokeMethod(replicator, "sendProbeRequest");
  }
}
