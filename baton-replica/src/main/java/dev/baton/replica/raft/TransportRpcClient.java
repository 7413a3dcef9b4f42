package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import dev.baton.replica.format.FollowerStatus;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one Raft node's requests through its {@link ShardChannel}. */
final class TransportRpcClient implements RpcClient {
  // The library's own timeouts for heartbeats and votes are shorter than one TCP retransmission.
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_CURRENT_FOLLOWER_LAG = Duration.ofMillis(500);

  private final ReplicaContext context;
  private final ElectionPolicy electionPolicy;
  private final PendingVotes pendingVotes;
  private final Executor electionExecutor;
  private final Map<Endpoint, Peer> peers = new ConcurrentHashMap<>();

  private volatile @Nullable ReplicatorGroup replicators;

  private final class Peer {
    final String name;
    final BacklogClassifier backlogClassifier;
    final Executor responseExecutor =
        MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
    final ProbePredictor probePredictor = new ProbePredictor();
    final HeartbeatCoalescer heartbeats =
        new HeartbeatCoalescer(
            System::nanoTime,
            request -> sendControlRequest(this, RpcMethod.APPEND_ENTRIES, request));
    volatile long lastHeartbeatIndex;
    volatile long currentUntilNanos = System.nanoTime();

    Peer(Endpoint endpoint) {
      name = PeerIds.toNodeName(endpoint);
      backlogClassifier = new BacklogClassifier(context, name);
    }
  }

  TransportRpcClient(
      ReplicaContext context,
      ElectionPolicy electionPolicy,
      PendingVotes pendingVotes,
      Executor electionExecutor) {
    this.context = context;
    this.electionPolicy = electionPolicy;
    this.pendingVotes = pendingVotes;
    this.electionExecutor = electionExecutor;
  }

  /**
   * Returns whether {@code nodeName} is no witness, and has recently acknowledged every committed
   * entry.
   */
  boolean isFollowerCurrent(String nodeName) {
    Peer peer = peers.get(PeerIds.toPeerId(nodeName).getEndpoint());
    return peer != null && peer.currentUntilNanos - System.nanoTime() > 0;
  }

  /** Returns the index after which the replicator of {@code nodeName} would resume, or 0. */
  long getReplicatorIndex(String nodeName) {
    Peer peer = peers.get(PeerIds.toPeerId(nodeName).getEndpoint());
    return peer == null ? 0 : peer.lastHeartbeatIndex;
  }

  /** Sends a heartbeat, so that {@code nodeName} can apply what is committed without a delay. */
  void sendCommitIndex(String nodeName) {
    requireNonNull(replicators)
        .sendHeartbeat(
            PeerIds.toPeerId(nodeName),
            new RpcResponseClosureAdapter<>() {
              @Override
              public void run(Status status) {}
            });
  }

  void handleTick() {
    peers.values().forEach(peer -> peer.heartbeats.handleTick());
  }

  // Invariant: the callback never runs on the calling thread, which holds the library's locks.
  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      @Nullable InvokeContext invokeContext,
      InvokeCallback callback,
      long timeoutMillis) {
    Peer peer = peers.computeIfAbsent(endpoint, Peer::new);
    CompletableFuture<? extends Message> response =
        switch (request) {
          case AppendEntriesRequest append -> sendEntries(peer, append);
          case RequestVoteRequest vote -> requestVote(peer, vote);
          case TimeoutNowRequest timeout ->
              sendControlRequest(peer, RpcMethod.TIMEOUT_NOW, timeout);
          case ReadIndexRequest read ->
              sendControlRequest(
                  peer,
                  RpcMethod.READ_INDEX,
                  FollowerReads.attachTerm(read, context.log().getTerm()));
          case InstallSnapshotRequest install ->
              sendControlRequest(peer, RpcMethod.INSTALL_SNAPSHOT, install);
          default ->
              throw new IllegalArgumentException("Unsupported request " + request.getClass());
        };
    Executor executor =
        request instanceof RequestVoteRequest ? electionExecutor : peer.responseExecutor;
    var _ = response.whenCompleteAsync(callback::complete, executor);
  }

  private CompletableFuture<AppendEntriesResponse> sendEntries(
      Peer peer, AppendEntriesRequest request) {
    // A step-down needs the disk too, so a leader with a stalled disk lets its followers time out.
    if (context.log().isStalled()) {
      return CompletableFuture.failedFuture(new IOException("The local disk has stalled"));
    }
    // A heartbeat refers only to acknowledged entries, so it may overtake those in flight. A probe,
    // which has empty data, may not.
    boolean heartbeat = request.getEntriesCount() == 0 && !request.hasData();
    if (heartbeat) {
      peer.lastHeartbeatIndex = request.getPrevLogIndex();
    }
    // The library would take a predicted success of a node that is being added as its catch-up.
    if (request.getEntriesCount() == 0
        && !heartbeat
        && context.log().getVoterHistory().isContinuingVoter(peer.name)) {
      AppendEntriesResponse prediction = peer.probePredictor.predictResponse(request);
      if (prediction != null) {
        return CompletableFuture.completedFuture(prediction);
      }
    }
    long committedIndex = request.getCommittedIndex();
    boolean reachesCommitIndex =
        request.getPrevLogIndex() + request.getEntriesCount() >= committedIndex;
    CompletableFuture<AppendEntriesResponse> future =
        heartbeat
            ? peer.heartbeats.sendHeartbeat(request)
            : peer.heartbeats.sendEntries(
                () ->
                    context
                        .channel()
                        .sendRequest(
                            peer.name,
                            Lane.REPLICATION,
                            RpcMethod.APPEND_ENTRIES,
                            peer.backlogClassifier.classifyRequest(request),
                            REPLICATION_TIMEOUT));
    return future.thenApply(
        response -> {
          // During joint consensus the library confirms a read with a majority of the new voters
          // alone, while the old voters can elect another leader.
          checkState(
              !heartbeat || !response.getSuccess() || context.formsMajorityWith(peer.name),
              "The heartbeats of node=%s do not count during a change of voters",
              peer.name);
          FollowerStatus status = FollowerStatuses.readStatus(response);
          long matchIndex = heartbeat ? 0 : getMatchIndex(status);
          if (matchIndex > 0) {
            skipEntries(peer, Math.min(matchIndex, committedIndex));
          }
          if (reachesCommitIndex && response.getSuccess() && !status.getWitness()) {
            peer.currentUntilNanos = System.nanoTime() + MAX_CURRENT_FOLLOWER_LAG.toNanos();
          }
          return response;
        });
  }

  /** Returns an index after the request up to which the follower needs no entry, or 0. */
  private long getMatchIndex(FollowerStatus status) {
    long lastIndex = status.getLastLogIndex();
    return lastIndex > 0 && context.log().getEntryTerm(lastIndex) == status.getLastLogTerm()
        ? lastIndex
        : status.getSnapshotIndex();
  }

  private void skipEntries(Peer peer, long index) {
    peer.responseExecutor.execute(
        () -> Replicators.skipEntries(requireNonNull(replicators), peer.name, index));
  }

  private CompletableFuture<RequestVoteResponse> requestVote(
      Peer peer, RequestVoteRequest request) {
    Supplier<CompletableFuture<RequestVoteResponse>> sender =
        () -> sendControlRequest(peer, RpcMethod.REQUEST_VOTE, request);
    return (request.getPreVote()
            ? sender.get()
            : pendingVotes.requestVote(peer.name, request.getTerm(), sender))
        .whenComplete(
            (response, failure) -> {
              if (failure != null || !response.getGranted()) {
                electionPolicy.recordPreVoteRefusal(peer.name);
              }
            });
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> sendControlRequest(
      Peer peer, RpcMethod<Q, R> method, Q request) {
    return context.channel().sendRequest(peer.name, Lane.CONTROL, method, request, CONTROL_TIMEOUT);
  }

  // Always true: otherwise the library connects synchronously while it holds the node's lock.
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint,
      Object request,
      @Nullable InvokeContext invokeContext,
      long timeoutMillis) {
    throw new UnsupportedOperationException("The library sends synchronously only to connect");
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
    replicators = replicatorGroup;
  }

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
