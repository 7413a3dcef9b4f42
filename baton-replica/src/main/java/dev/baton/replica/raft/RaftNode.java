package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.protocol.LogEntry;
import dev.baton.replica.Replica;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.EntryCompression;
import dev.baton.storage.store.RocksStateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a SOFAJRaft node, from the replica's join to its first failure or its shutdown. */
public final class RaftNode implements Replica {
  private static final Logger logger = LoggerFactory.getLogger(RaftNode.class);

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);
  private static final AtomicLong createdNodeCount = new AtomicLong();

  static {
    LibraryOptions.setSystemProperties();
  }

  private final ReplicaContext context;
  private final Consumer<Throwable> failureHandler;
  private final StorageGuard storageGuard;
  private final NodeImpl node;
  private final ManualTimer electionTimer = new ManualTimer();
  private final ManualTimer voteTimer = new ManualTimer();
  private final ClosurePool closurePool = new ClosurePool();
  // Runs the library calls that wait for the disk. Tasks that arrive after the stop are dropped.
  private final ExecutorService electionExecutor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("election").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final ElectionPolicy electionPolicy;
  private final PendingVotes pendingVotes;
  private final TransportRpcClient rpcClient;
  private final RaftRequestHandler requestHandler;
  private final ListenerStateMachine stateMachine;
  private final ApplyProgress applyProgress;
  private final ReadIndexBatcher readIndexBatcher;
  private final AtomicLong lastTerminatedTerm = new AtomicLong();
  private volatile @Nullable PrefixTruncator prefixTruncator;

  /**
   * Creates a node that has not started.
   *
   * @param failureHandler receives, on any thread, the reasons for which the node must be stopped
   */
  public RaftNode(ReplicaContext context, Consumer<Throwable> failureHandler) {
    this.context = context;
    this.failureHandler = failureHandler;
    storageGuard = new StorageGuard(failureHandler, context.blockingExecutor());
    // Peers ignore the group ID. It only has to be unique in the library's process-wide registry.
    String groupId = "shard-" + context.getShard() + "-run-" + createdNodeCount.incrementAndGet();
    ThreadPoolsFactory.registerThreadPool(groupId, closurePool);
    node = new NodeImpl(groupId, PeerIds.toPeerId(context.nodeName()));
    electionPolicy =
        new ElectionPolicy(
            context.nodeName(), context.voterNames(), context.channel()::getSilenceDuration);
    pendingVotes = new PendingVotes(context, node);
    rpcClient = new TransportRpcClient(context, electionPolicy, pendingVotes, electionExecutor);
    applyProgress = new ApplyProgress(context.log().getSnapshot().getIndex());
    requestHandler =
        new RaftRequestHandler(
            context,
            node,
            electionPolicy,
            electionExecutor,
            new BacklogThrottle(context, applyProgress),
            this::hasState,
            failureHandler);
    stateMachine =
        new ListenerStateMachine(
            context,
            applyProgress,
            requestHandler::recordElection,
            this::terminateLeadership,
            failureHandler);
    readIndexBatcher = new ReadIndexBatcher(context, node, stateMachine);
  }

  /**
   * Passes {@code store} to the listener, before or after the start. The log must hold the entries
   * that it lacks.
   */
  public void loadState(RocksStateStore store) throws IOException {
    stateMachine.loadState(store);
  }

  /** Initializes the library. Peers get no answer yet. */
  public void start() {
    var storage =
        new StorageFactory(
            new LogStorageAdapter(
                context.log(),
                storageGuard,
                new EntryPrefetcher(context.log(), storageGuard, context.blockingExecutor()),
                stateMachine::prefetchEntry),
            new MetaStorageAdapter(context.log(), storageGuard, pendingVotes),
            new SnapshotStorageAdapter(context.log(), stateMachine, storageGuard));
    var options = new LibraryOptions(node, context, stateMachine, storage);
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    boolean initialized =
        ScopedValue.where(TransportRpcFactory.STARTING_NODE_CLIENT, rpcClient)
            .where(ElectionTimerFactory.STARTING_NODE_ELECTION_TIMER, electionTimer)
            .where(ElectionTimerFactory.STARTING_NODE_VOTE_TIMER, voteTimer)
            .call(() -> node.init(options));
    checkState(initialized, "Cannot initialize the Raft node of shard=%s", context.getShard());
    prefixTruncator = new PrefixTruncator(node, context.log().getSnapshot().getIndex());
    QueueConsumers.moveToVirtualThreads(node);
  }

  /** Starts to vote and to acknowledge entries. */
  public void acceptRequests() {
    requestHandler.registerHandlers();
    context
        .channel()
        .setHandler(
            RpcMethod.READ_INDEX, new FollowerReads(context, node, rpcClient)::handleRequest);
    new VoteRequestHandler(
            context,
            node,
            electionPolicy,
            pendingVotes,
            electionExecutor,
            () -> requestHandler.getRemoteLeaderName() != null)
        .registerHandler();
  }

  /** Blocks until neither the library nor the listener uses the log or the store. */
  public void stop() {
    // Without an answer, a candidate would wait for this node's vote as for a slow disk.
    context
        .channel()
        .setHandler(
            RpcMethod.REQUEST_VOTE,
            (_, _) ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "The replica of shard=%d has stopped".formatted(context.getShard()))));
    readIndexBatcher.close();
    stateMachine.stopDelivery();
    closurePool.switchToPlatformThreads();
    node.shutdown();
    try {
      Uninterruptibles.getUninterruptibly(
          electionExecutor.submit(
              () -> {
                node.join();
                return null;
              }),
          SHUTDOWN_TIMEOUT);
    } catch (ExecutionException | TimeoutException e) {
      // The remaining threads are harmless: they can reach neither the listener nor the storage.
      logger.error(
          "Abandoning the Raft node of shard={}, which has not shut down", context.getShard(), e);
    }
    storageGuard.close();
    // After a failed append the library never answers a vote's query for the last log ID. The guard
    // is closed first, because an interrupted read would close a segment for every shard.
    electionExecutor.shutdownNow();
  }

  /**
   * Advances the timeouts without blocking. {@code elapsedMillis} excludes stalls of the process.
   */
  public void handleTick(long elapsedMillis) {
    readIndexBatcher.handleTick();
    rpcClient.handleTick();
    requestHandler.handleTick();
    if (stateMachine.isWitnessLeader()) {
      endWitnessLeadership();
    } else if (!hasState()) {
      electionPolicy.delayFirstCampaign();
    }
    if (pendingVotes.hasPendingVote()) {
      electionPolicy.recordPendingVote();
    }
    State state = node.getNodeState();
    if (state == State.STATE_CANDIDATE) {
      if (electionPolicy.advanceCandidateTime(elapsedMillis)) {
        electionExecutor.execute(voteTimer::expireTimeout);
      }
    } else if (state != State.STATE_FOLLOWER) {
      electionPolicy.postponeCampaign();
    } else if (electionPolicy.advanceFollowerTime(elapsedMillis)) {
      electionExecutor.execute(electionTimer::expireTimeout);
    }
  }

  /** Returns the index of the last entry, which may be unsynced. */
  public long getLastLogIndex() {
    return node.getLastLogIndex();
  }

  /** Returns the index of the last applied entry, or 0 once the node has failed or stopped. */
  public long getLastAppliedIndex() {
    try {
      return node.getLastAppliedLogIndex();
    } catch (IllegalStateException _) {
      return 0;
    }
  }

  /** Completes once the listener has written the entries that it has applied to the store. */
  public CompletableFuture<Void> saveState() {
    return stateMachine.saveState();
  }

  /** Saves a snapshot in the background. */
  public void saveSnapshot() {
    node.snapshot(_ -> {});
  }

  /**
   * If this node leads, returns the index after which it would resume sending to {@code peerName}.
   */
  public OptionalLong findReplicatorIndex(String peerName) {
    return node.isLeader(false)
        ? OptionalLong.of(rpcClient.getReplicatorIndex(peerName))
        : OptionalLong.empty();
  }

  /** Lets the log release the entries up to {@code index}, which the snapshot must cover. */
  public void releaseEntries(long index) {
    requireNonNull(prefixTruncator).truncatePrefix(index);
  }

  @Override
  public void propose(long term, LogEntry entry) {
    try {
      node.apply(
          new Task(
              ByteBuffer.wrap(EntryCompression.encodeEntry(entry).toByteArray()),
              new Proposal(term, entry, this::terminateLeadership),
              term));
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  @Override
  public boolean hasJoined() {
    return node.getNodeState().isActive();
  }

  @Override
  public boolean hasState() {
    return stateMachine.hasState();
  }

  @Override
  public boolean hasBacklog() {
    return applyProgress.hasBacklog();
  }

  @Override
  public @Nullable String getLeaderName() {
    return isLeader() ? context.nodeName() : requestHandler.getRemoteLeaderName();
  }

  @Override
  public CompletableFuture<Void> awaitReadIndex() {
    return readIndexBatcher.awaitReadIndex();
  }

  @Override
  public boolean isFollowerCurrent(String nodeName) {
    return isLeader() && rpcClient.isFollowerCurrent(nodeName);
  }

  @Override
  public void transferLeadership(String nodeName) {
    long term = context.log().getTerm();
    electionExecutor.execute(
        () -> {
          Status status = node.transferLeadershipTo(PeerIds.toPeerId(nodeName));
          logger.debug(
              "Leadership transfer of shard={} to node={}: {}",
              context.getShard(),
              nodeName,
              status);
          // Has no effect if the transfer has started.
          terminateLeadership(term);
        });
  }

  @Override
  public List<String> getVoterNames() {
    return context.getCurrentVoterNames();
  }

  @Override
  public CompletableFuture<LogPosition> replaceVoter(String oldName, String newName) {
    return new VoterReplacement(context, node, this::isFollowerCurrent, oldName, newName)
        .startChange();
  }

  /** A witness with the longest log wins the election, and leads until a peer has that log. */
  private void endWitnessLeadership() {
    Optional<String> successorName =
        context.getPeerNames().stream()
            .filter(rpcClient::isFollowerCurrent)
            .filter(name -> !context.log().getVoterHistory().isOutgoingVoter(name))
            .findFirst();
    if (successorName.isPresent() || hasState()) {
      long term = stateMachine.takeWitnessLeaderTerm();
      successorName.ifPresentOrElse(
          this::transferLeadership,
          () -> electionExecutor.execute(() -> terminateLeadership(term)));
    }
  }

  private boolean isLeader() {
    return stateMachine.isLeading() && node.isLeader(false);
  }

  /**
   * Steps down if this node still leads in {@code term}, and campaigns again. The library has no
   * such operation, but TimeoutNow does the first for a higher term and the second for an equal
   * one.
   */
  private void terminateLeadership(long term) {
    // Takes the node's lock, because a step-down fails the pending proposals before it changes the
    // state. An isolated node that raised its term then would depose the new leader on its return.
    if (!node.isLeader(true)
        || context.log().getTerm() != term
        || lastTerminatedTerm.getAndSet(term) == term) {
      return;
    }
    logger.warn(
        "Ending term={} of shard={} after a failed proposal or leadership transfer",
        term,
        context.getShard());
    String serverId = node.getServerId().toString();
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(serverId)
            .setPeerId(serverId)
            .setTerm(term + 1)
            .build();
    var _ =
        requestHandler
            .handleTimeoutNow(request)
            .thenCompose(_ -> requestHandler.handleTimeoutNow(request));
  }
}
