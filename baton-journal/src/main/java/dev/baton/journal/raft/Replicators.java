package dev.baton.journal.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.util.ThreadId;
import java.lang.reflect.Method;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * Moves a leader's replicator forward. The library moves it only backward, and would send every
 * entry since an outage to a follower that has skipped them. It has no setting for this.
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
    try {
      if ((long) FieldUtils.readField(replicator, NEXT_INDEX_FIELD, /* forceAccess= */ true)
          > index) {
        lock.unlock();
        return;
      }
      // The library's own steps after a rejection. They are safe for any index: responses to
      // earlier requests are ignored, and the follower checks the probe, which releases the lock.
      invokeMethod(replicator, "resetInflights");
      FieldUtils.writeField(replicator, NEXT_INDEX_FIELD, index + 1, /* forceAccess= */ true);
      invokeMethod(replicator, "sendProbeRequest");
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot move the replicator of node=" + peerName, e);
    }
  }

  private static void invokeMethod(Object replicator, String methodName)
      throws ReflectiveOperationException {
    Method method = replicator.getClass().getDeclaredMethod(methodName);
    method.setAccessible(true);
    method.invoke(replicator);
  }
}
