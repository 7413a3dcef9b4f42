package dev.baton.replica.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.util.List;

/**
 * The SOFAJRaft settings of every node. journal/elections.md gives the reasons for the timeouts.
 */
final class LibraryOptions extends NodeOptions {
  // How long a follower refuses pre-votes after a message from its leader. It is shorter than the
  // timeout of ElectionPolicy, because two followers do not hear their leader at the same time.
  private static final int PRE_VOTE_REFUSAL_MILLIS = 400;
  private static final int TRANSFER_TIMEOUT_MILLIS = 800;
  // The successor syncs the last entries and its own vote before the transfer ends.
  private static final int SLOW_DISK_TRANSFER_TIMEOUT_MILLIS = 10_000;
  static final int HEARTBEAT_INTERVAL_MILLIS = 100;
  private static final int CHECK_QUORUM_TIMEOUT_MILLIS = 1000;
  // Below the restart interval of a replica whose disk fails, which answers heartbeats at each
  // start.
  private static final int SLOW_FOLLOWER_TIMEOUT_MILLIS = 3000;

  private final Node node;
  private final ReplicaContext context;

  LibraryOptions(
      Node node,
      ReplicaContext context,
      ListenerStateMachine stateMachine,
      StorageFactory storage) {
    this.node = node;
    this.context = context;
    setInitialConf(new Configuration(PeerIds.toPeerIds(context.voterNames())));
    setFsm(stateMachine);
    setServiceFactory(storage);
    setSnapshotIntervalSecs(0);
    // The lag, in entries, below which a new replica becomes a voter.
    setCatchupMargin(100);
    setSharedTimerPool(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);
    RaftOptions raftOptions = getRaftOptions();
    raftOptions.setElectionHeartbeatFactor(TRANSFER_TIMEOUT_MILLIS / HEARTBEAT_INTERVAL_MILLIS);
    raftOptions.setDisruptorBufferSize(2048);
    // Must exceed a leader's uncommitted bytes, or a follower refuses the entry that commits them.
    raftOptions.setMaxLogsInMemoryBytes(40L << 20);
    raftOptions.setMaxAppendBufferSize(4 << 20);
    // About 4 MiB in flight to a follower that is catching up.
    raftOptions.setMaxReplicatorInflightMsgs(64);
    raftOptions.setMaxBodySize(64 << 10);
  }

  /** Sets the process-wide properties, which the library reads when its classes are initialized. */
  static void setSystemProperties() {
    // These pools have no queue, and a rejected task stops a replicator or its heartbeats for good.
    for (String pool : List.of("internal.closure", "rpc.closure")) {
      System.setProperty("jraft." + pool + ".threadpool.size.max", "4096");
    }
    // Thread-local object pools are useless on virtual threads, and can retain 1 GiB each.
    System.setProperty("jraft.recyclers.maxCapacityPerThread", "0");
    // Protobuf warns that crafted input can slow the library's old generated parsers
    // (CVE-2022-3171). RpcMessages refuses such input. See journal/library-assumptions.md.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  /**
   * The library reads this setting as a follower to judge pre-votes, and otherwise to time
   * leadership transfers and heartbeats.
   */
  @Override
  public int getElectionTimeoutMs() {
    if (node.getNodeState() == State.STATE_TRANSFERRING && context.log().isLastWriteSlow()) {
      return SLOW_DISK_TRANSFER_TIMEOUT_MILLIS;
    }
    return node.getNodeState() == State.STATE_FOLLOWER
        ? PRE_VOTE_REFUSAL_MILLIS
        : TRANSFER_TIMEOUT_MILLIS;
  }

  /** Only check-quorum uses this value, because there are no lease reads. */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    // While a follower's server answers, the leader is not isolated but overloaded, and an election
    // would only add load.
    boolean isolated =
        context.getPeerNames().stream()
            .allMatch(
                name ->
                    context.channel().getSilenceDuration(name).toMillis()
                        >= CHECK_QUORUM_TIMEOUT_MILLIS);
    return isolated ? CHECK_QUORUM_TIMEOUT_MILLIS : SLOW_FOLLOWER_TIMEOUT_MILLIS;
  }

  /** Any value that is not blank enables snapshots. */
  @Override
  public String getSnapshotUri() {
    return "shared-log";
  }
}
