package dev.baton.replica.raft;

import static dev.baton.replica.raft.LibraryInternals.readField;
import static dev.baton.replica.raft.LibraryInternals.writeField;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.Executor;

/**
 * Separates the truncation of the library's log from its snapshots. The library truncates at each
 * snapshot, whatever a follower lacks, and has no setting for this.
 */
final class PrefixTruncator {
  private final LogManager logManager;
  // The library's queue to the disk can block.
  private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  private long minIndex;

  /**
   * Takes over the truncation from {@code node}, which is initialized and has saved no snapshot.
   *
   * @param snapshotIndex the snapshot that the node has loaded, before which it cannot truncate
   */
  PrefixTruncator(NodeImpl node, long snapshotIndex) {
    minIndex = snapshotIndex;
    logManager = (LogManager) readField(node, "logManager");
    // The snapshot executor calls only setSnapshot and clearBufferedLogs.
    writeField(
        readField(node, "snapshotExecutor"),
        "logManager",
        Reflection.newProxy(LogManager.class, (_, _, _) -> null));
  }

  /** Removes the entries up to {@code index}, which a saved snapshot must cover. */
  synchronized void truncatePrefix(long index) {
    if (index >= minIndex) {
      minIndex = index + 1;
      executor.execute(
          () -> {
            logManager.setSnapshot(describePrefix(index));
            logManager.clearBufferedLogs();
          });
    }
  }

  private SnapshotMeta describePrefix(long index) {
    ConfigurationEntry voters = logManager.getConfiguration(index);
    return SnapshotMeta.newBuilder()
        .setLastIncludedIndex(index)
        .setLastIncludedTerm(logManager.getTerm(index))
        .addAllPeers(Lists.transform(voters.getConf().getPeers(), PeerId::toString))
        .addAllOldPeers(Lists.transform(voters.getOldConf().getPeers(), PeerId::toString))
        .build();
  }
}
