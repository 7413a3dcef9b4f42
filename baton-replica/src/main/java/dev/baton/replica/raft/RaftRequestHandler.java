package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.replica.raft.ResponseCollector.collectResponse;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.MoreExecutors;
import dev.baton.core.port.Election;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.replica.format.FollowerStatus;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.ShardLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes peers' requests, other than for votes, to one Raft node. After its shutdown, the library
 * refuses them.
 */
final class RaftRequestHandler {
  private static final int MAX_QUEUED_APPEND_COUNT = 1024;

  private record Leader(String name, long term) {}

  private final ReplicaContext context;
  private final ShardLog log;
  private final NodeImpl node;
  private final Supplier<LogManager> logManagerSupplier;
  private final ElectionPolicy electionPolicy;
  private final LiveLeaders liveLeaders;
  private final Executor electionExecutor;
  private final BacklogThrottle backlogThrottle;
  private final BooleanSupplier hasState;
  private final Consumer<Throwable> failureHandler;
  private final Executor appendExecutor =
      MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  private final Semaphore appendQueuePermits = new Semaphore(MAX_QUEUED_APPEND_COUNT);
  private volatile @Nullable Leader lastLeader;
  private volatile long lastForeignEntryNanos = System.nanoTime();

  RaftRequestHandler(
      ReplicaContext context,
      NodeImpl node,
      ElectionPolicy electionPolicy,
      Executor electionExecutor,
      BacklogThrottle backlogThrottle,
      BooleanSupplier hasState,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.log = context.log();
    this.node = node;
    logManagerSupplier =
        Suppliers.memoize(() -> (LogManager) LibraryInternals.readField(node, "logManager"));
    this.electionPolicy = electionPolicy;
    this.liveLeaders =
        new LiveLeaders(name -> name.equals(context.nodeName()) || context.isServerAlive(name));
    this.electionExecutor = electionExecutor;
    this.backlogThrottle = backlogThrottle;
    this.hasState = hasState;
    this.failureHandler = failureHandler;
  }

  void registerHandlers() {
    ShardChannel channel = context.channel();
    channel.setHandler(
        RpcMethod.APPEND_ENTRIES,
        (senderName, request) ->
            backlogThrottle.handleRequest(request, () -> handleAppendEntries(senderName, request)));
    channel.setHandler(RpcMethod.INSTALL_SNAPSHOT, this::handleInstallSnapshot);
    channel.setHandler(RpcMethod.TIMEOUT_NOW, (_, request) -> handleTimeoutNow(request));
  }

  CompletableFuture<TimeoutNowResponse> handleTimeoutNow(TimeoutNowRequest request) {
    return collectResponse(
        TimeoutNowResponse.class,
        electionExecutor,
        done -> node.handleTimeoutNowRequest(request, done));
  }

  /**
   * Returns the other node that leads in the current term, unless it is suspected to have failed.
   */
  @Nullable String getRemoteLeaderName() {
    Leader leader = lastLeader;
    return leader == null || leader.term() < log.getTerm() || electionPolicy.isLeaderSuspected()
        ? null
        : leader.name();
  }

  /** Records that this node has won {@code term}, and returns what it knows of earlier leaders. */
  Election recordElection(long term) {
    liveLeaders.recordLeader(term, context.nodeName());
    liveLeaders.removeSilentLeaders();
    boolean areAllVotersAlive = context.getPeerNames().stream().allMatch(context::isServerAlive);
    return new Election(
        term,
        lastForeignEntryNanos,
        areAllVotersAlive,
        liveLeaders::hasLiveLeader,
        log.getLossTerms());
  }

  void handleTick() {
    liveLeaders.removeSilentLeaders();
  }

  private CompletableFuture<AppendEntriesResponse> handleAppendEntries(
      String senderName, AppendEntriesRequest request) {
    if (request.getTerm() >= log.getTerm()) {
      var leader = new Leader(senderName, request.getTerm());
      if (!leader.equals(lastLeader)) {
        lastLeader = leader;
        liveLeaders.recordLeader(leader.term(), senderName);
      }
      electionPolicy.recordLeaderMessage(senderName);
      if (request.getEntriesCount() > 0) {
        lastForeignEntryNanos = System.nanoTime();
      }
    }
    checkState(
        appendQueuePermits.tryAcquire(),
        "The AppendEntries queue of shard=%s is full",
        log.getShard());
    long previousIndex = request.getPrevLogIndex();
    long lastIndex = previousIndex + request.getEntriesCount();
    boolean isProbe = request.getEntriesCount() == 0 && request.hasData();
    LogPosition lastPosition = getLastEntryPosition(request);
    return collectResponse(
            AppendEntriesResponse.class,
            appendExecutor,
            done -> {
              appendQueuePermits.release();
              requireCommittedEntries(senderName, request);
              evictUncommittedEntries();
              return node.handleAppendEntriesRequest(removeCompactedEntries(request), done);
            })
        .thenApply(response -> requireSyncedEntries(lastPosition, response))
        .thenApply(response -> isProbe ? requireCapacity(response) : response)
        .thenApply(response -> skipConflictingEntries(previousIndex, response))
        .thenApply(
            response ->
                FollowerStatuses.attachStatus(
                    response, buildStatus(lastIndex, isProbe && response.getSuccess())));
  }

  /**
   * The library accepts a probe while it refuses entries because apply lags. The leader would then
   * read and send a full window of entries, only to repeat that after the refusal.
   */
  private AppendEntriesResponse requireCapacity(AppendEntriesResponse probeResponse) {

    checkState(
        !probeResponse.getSuccess() || getLogManager().hasAvailableCapacityToAppendEntries(1),
        "shard=%s has too many unapplied entries",
        log.getShard());
    return probeResponse;
  }

  /**
   * The library keeps entries in memory until they are applied, and refuses more at its limit. A
   * new leader commits nothing until this follower holds its whole log, so that could last forever.
   */
  private void evictUncommittedEntries() {
    LogManager logManager = getLogManager();
    if (logManager.hasAvailableCapacityToAppendEntries(1)
        || !node.getNodeState().isActive()
        || node.getLastAppliedLogIndex() < node.getLastCommittedIndex()) {
      return;
    }
    LogPosition synced = log.getLastPosition();
    // Otherwise the disk may hold entries that those in memory have yet to replace.
    if (logManager.getLastLogId(false).equals(new LogId(synced.index(), synced.term()))) {
      LibraryInternals.invokeMethod(
          logManager, "clearMemoryLogs", new LogId(synced.index(), synced.term()));
    }
  }

  /** Stops the replica if a current leader's {@code request} conflicts with a committed entry. */
  private void requireCommittedEntries(String senderName, AppendEntriesRequest request) {
    for (int offset = 0; offset <= request.getEntriesCount(); offset++) {
      long index = request.getPrevLogIndex() + offset;
      long term = offset == 0 ? request.getPrevLogTerm() : request.getEntries(offset - 1).getTerm();
      // The library's log is the authority, because it can commit an entry before it is synced.
      if (areTermsConflicting(term, log.getEntryTerm(index))
          && request.getTerm() >= log.getTerm()
          && node.getNodeState().isActive()
          && index <= node.getLastCommittedIndex()
          && areTermsConflicting(term, getLogManager().getTerm(index))) {
        var failure = new DivergedLogException(senderName, index);
        failureHandler.accept(failure);
        throw failure;
      }
    }
  }

  private static boolean areTermsConflicting(long leaderTerm, long localTerm) {
    return leaderTerm > 0 && localTerm > 0 && leaderTerm != localTerm;
  }

  private LogManager getLogManager() {
    return logManagerSupplier.get();
  }

  private FollowerStatus buildStatus(long lastRequestIndex, boolean isSuccessfulProbe) {
    long snapshotIndex = log.getSnapshot().getIndex();
    FollowerStatus.Builder status =
        FollowerStatus.newBuilder()
            .setWitness(!hasState.getAsBoolean())
            .setSnapshotIndex(snapshotIndex > lastRequestIndex ? snapshotIndex : 0);
    if (isSuccessfulProbe && log.getLastIndex() > lastRequestIndex) {
      LogPosition position = log.getLastPosition();
      status.setLastLogTerm(position.term()).setLastLogIndex(position.index());
    }
    return status.build();
  }

  /**
   * The library acknowledges entries that it already holds in memory even if their write has
   * failed, as happens when the leader resends them during a stalled sync.
   */
  private AppendEntriesResponse requireSyncedEntries(
      LogPosition lastPosition, AppendEntriesResponse response) {
    checkState(
        !response.getSuccess() || log.coversPosition(lastPosition),
        "The entry at %s of shard=%s is not synced",
        lastPosition,
        log.getShard());
    return response;
  }

  private static LogPosition getLastEntryPosition(AppendEntriesRequest request) {
    int entryCount = request.getEntriesCount();
    return entryCount == 0
        ? LogPosition.EMPTY
        : new LogPosition(
            request.getEntries(entryCount - 1).getTerm(), request.getPrevLogIndex() + entryCount);
  }

  /**
   * Moves the start of a request up to the snapshot, whose entries are committed and so equal the
   * leader's. The library would report a mismatch, and the leader would search backward.
   */
  private AppendEntriesRequest removeCompactedEntries(AppendEntriesRequest request) {
    SnapshotDescriptor snapshot = log.getSnapshot();
    if (request.getPrevLogIndex() >= snapshot.getIndex()) {
      return request;
    }
    List<EntryMeta> entries = request.getEntriesList();
    int removedCount =
        (int) Math.min(entries.size(), snapshot.getIndex() - request.getPrevLogIndex());
    long removedBytes = entries.stream().limit(removedCount).mapToLong(EntryMeta::getDataLen).sum();
    return request.toBuilder()
        .setPrevLogIndex(snapshot.getIndex())
        .setPrevLogTerm(snapshot.getTerm())
        .clearEntries()
        .addAllEntries(entries.subList(removedCount, entries.size()))
        .setData(request.getData().substring(Math.toIntExact(removedBytes)))
        .build();
  }

  /**
   * After a term conflict, makes the leader resume at this node's commit index. The library would
   * step back by one entry for each round trip.
   */
  private AppendEntriesResponse skipConflictingEntries(
      long previousIndex, AppendEntriesResponse response) {
    if (response.getSuccess()
        || !response.hasLastLogIndex()
        || response.getLastLogIndex() < previousIndex) {
      return response;
    }
    return response.toBuilder().setLastLogIndex(node.getLastCommittedIndex()).build();
  }

  /** The copy runs while the node is stopped. The leader repeats its request until it succeeds. */
  private CompletableFuture<InstallSnapshotResponse> handleInstallSnapshot(
      String senderName, InstallSnapshotRequest request) {
    var position =
        new LogPosition(
            request.getMeta().getLastIncludedTerm(), request.getMeta().getLastIncludedIndex());
    boolean installed = log.coversPosition(position);
    if (!installed && request.getTerm() >= log.getTerm()) {
      failureHandler.accept(new SnapshotRequiredException(senderName, position));
    }
    return CompletableFuture.completedFuture(
        InstallSnapshotResponse.newBuilder().setTerm(log.getTerm()).setSuccess(installed).build());
  }
}
