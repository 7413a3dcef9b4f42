package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.LossTerms;
import dev.baton.core.state.StateKeys;
import dev.baton.replica.format.CopiedEntry;
import dev.baton.replica.format.CopiedHistory;
import dev.baton.replica.format.HistoryReference;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.format.ReadHistoryResponse;
import dev.baton.replica.format.ReadLogRequest;
import dev.baton.replica.format.ReadLogResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.format.RecoveryStatus;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreView;
import dev.baton.storage.store.UnreadableHistoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Serves peers that are catching up. It answers whether or not this replica has joined. */
public final class CatchUpService {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_RESPONSE_BYTES = 2 << 20;
  private static final int MAX_QUERY_ROUND_COUNT = 16;

  @FunctionalInterface
  private interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final ReplicaStatus replica;
  private final Consumer<OutdatedCopyException> outdatedCopyHandler;
  private final Cache<Long, Long> awaitedIndexByNonce =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_QUERY_ROUND_COUNT).build();

  /** Creates a service that answers once its handlers are registered. */
  public CatchUpService(
      ReplicaContext context,
      StoreDirectory storeDirectory,
      ReplicaStatus replica,
      Consumer<OutdatedCopyException> outdatedCopyHandler) {
    this.context = context;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.replica = replica;
    this.outdatedCopyHandler = outdatedCopyHandler;
  }

  /** {@code readPermits} limits the concurrent reads of chunks and histories of all shards. */
  public void registerHandlers(CheckpointExporter exporter, Semaphore readPermits) {
    Executor executor = context.blockingExecutor();
    setHandler(RpcMethod.GET_POSITION, executor, this::getPosition);
    setHandler(RpcMethod.READ_LOG, executor, this::readLog);
    setHandler(
        RpcMethod.READ_HISTORY, executor, limitConcurrency(readPermits, this::readHistories));
    setHandler(RpcMethod.OPEN_CHECKPOINT, executor, exporter::openCheckpoint);
    setHandler(
        RpcMethod.READ_CHUNK,
        MoreExecutors.newSequentialExecutor(executor),
        limitConcurrency(readPermits, exporter::readChunk));
    setHandler(RpcMethod.CLOSE_CHECKPOINT, executor, exporter::closeCheckpoint);
  }

  private PositionResponse getPosition(PositionRequest request) throws IOException {
    if (request.getNonce() != 0) {
      checkDiskUsable();
      awaitAppendedEntries(request.getNonce());
    }
    log.raiseLossTerms(new LossTerms(request.getAcceptedLossTerm(), request.getPossibleLossTerm()));
    // Read before the position, which is complete once these say so.
    RecoveryStatus recoveryStatus = log.getRecoveryStatus();
    boolean joined = log.hasJoined() && !replica.isDiskRefused();
    if (joined && log.getLossTerms().acceptedTerm() < request.getRequiredLossTerm()) {
      outdatedCopyHandler.accept(new OutdatedCopyException(request.getRequiredLossTerm()));
    }
    var response =
        PositionResponse.newBuilder()
            .setLeading(context.nodeName().equals(replica.getLeaderName()));
    replica
        .findStateIndex()
        .ifPresent(
            index ->
                response
                    .setStateIndex(index)
                    .setHistoryComplete(storeDirectory.hasCompleteHistory()));
    // Read before the position, because the store can become the snapshot.
    LogPosition storePosition = replica.findStorePosition();
    // A rejoining peer would otherwise overlook a store that is ahead of every log.
    checkState(
        request.getNonce() == 0
            || joined
            || recoveryStatus.getRecordsLost()
            || storePosition != null,
        "node=%s has not opened its store yet",
        context.nodeName());
    if (storePosition != null) {
      response
          .getStorePositionBuilder()
          .setTerm(storePosition.term())
          .setIndex(storePosition.index());
    }
    LogPosition movePosition = replica.getLastMovePosition();
    synchronized (log) {
      LogPosition position = log.getLastPosition();
      return response
          .setNonce(request.getNonce())
          .setTerm(log.getTerm())
          .setLastLogTerm(position.term())
          .setLastLogIndex(position.index())
          .setCommittedIndex(log.getCommittedIndex())
          .putAllLastIndexByVoter(log.getVoterHistory().getLastIndexByVoter(position.index()))
          .setLastMoveTerm(movePosition.term())
          .setLastMoveIndex(movePosition.index())
          .setSnapshotTerm(log.getSnapshot().getTerm())
          .setSnapshotIndex(log.getSnapshot().getIndex())
          .setJoined(joined)
          // Read after the position, so that only a leader's entry can have a later term.
          .setRecoveryStatus(
              recoveryStatus.toBuilder().setAcceptedLossTerm(log.getLossTerms().acceptedTerm()))
          .addAllMovingVoterNames(log.getVoterHistory().listMovingVoters())
          .build();
    }
  }

  /**
   * A leader counts a forgotten acknowledgement even for an entry that it has not synced itself. A
   * repeated query waits for the same entries as the first, so that it succeeds on a slow disk.
   */
  private void awaitAppendedEntries(long nonce) throws IOException {
    long lastIndex = replica.getLastAppendedIndex();
    log.awaitEntry(awaitedIndexByNonce.asMap().merge(nonce, lastIndex, Math::min), SYNC_TIMEOUT);
  }

  private void checkDiskUsable() {
    checkState(
        !replica.isDiskRefused(),
        "The disk of node=%s holds writes that were given up, and must be erased",
        context.nodeName());
  }

  private ReadLogResponse readLog(ReadLogRequest request) throws IOException {
    checkDiskUsable();
    var response = ReadLogResponse.newBuilder();
    Map<Long, EntryLocation> locations;
    var target = new LogPosition(request.getTargetTerm(), request.getTargetIndex());
    if (log.getEarliestPosition().index() > request.getMaxPreviousIndex()) {
      replica.saveState();
    }
    synchronized (log) {
      checkState(log.coversPosition(target), "The log no longer holds %s", target);
      LogPosition earliest = log.getEarliestPosition();
      if (earliest.index() > request.getMaxPreviousIndex()) {
        long appliedIndex = storeDirectory.getStore().getAppliedIndex();
        // The receiver of a descriptor gives up its own state, which may be the last one.
        checkState(
            appliedIndex >= log.getSnapshot().getStoreAppliedIndex(),
            "The replica has neither a state nor the requested entries");
        return response
            .setSnapshot(describeLatestSnapshot(appliedIndex))
            .setTerm(log.getTerm())
            .build();
      }
      long previousIndex = Math.max(request.getPreviousIndex(), earliest.index());
      response
          .setPreviousIndex(previousIndex)
          .setPreviousTerm(
              previousIndex == earliest.index()
                  ? earliest.term()
                  : log.getEntryTerm(previousIndex));
      long lastIndex = request.hasLastIndex() ? request.getLastIndex() : target.index();
      locations = log.listEntries(previousIndex + 1, MAX_RESPONSE_BYTES).headMap(lastIndex, true);
    }
    for (Map.Entry<Long, EntryLocation> entry : locations.entrySet()) {
      EntryLocation location = entry.getValue();
      response.addEntries(
          CopiedEntry.newBuilder()
              .setTerm(location.term())
              .setConfiguration(location.type() == RecordType.CONFIGURATION)
              .setPayload(
                  UnsafeByteOperations.unsafeWrap(log.readPayload(entry.getKey(), location))));
    }
    return response.build();
  }

  /**
   * Extends the saved snapshot to the applied {@code index}, so that the receiver copies few
   * entries.
   */
  private SnapshotDescriptor describeLatestSnapshot(long index) {
    // An entry of an earlier term may be one that the applied entry has yet to replace on disk.
    if (index <= log.getSnapshot().getIndex() || log.getEntryTerm(index) != log.getTerm()) {
      return log.getSnapshot();
    }
    return SnapshotDescriptor.newBuilder()
        .setIndex(index)
        .setTerm(log.getEntryTerm(index))
        .setStoreAppliedIndex(index)
        .setConfiguration(log.getVoterHistory().getConfigurationAt(index))
        .build();
  }

  private ReadHistoryResponse readHistories(ReadHistoryRequest request) {
    checkDiskUsable();
    var response = ReadHistoryResponse.newBuilder();
    long sizeBytes = 0;
    // A view does not fill the block cache.
    try (StoreView view = storeDirectory.getStore().openView()) {
      for (int index = 0;
          index < request.getHistoriesCount() && sizeBytes < MAX_RESPONSE_BYTES;
          index++) {
        CopiedHistory history = readHistory(view, request.getHistories(index));
        response.addHistories(history);
        sizeBytes += history.getSerializedSize();
      }
    }
    return response.build();
  }

  private static CopiedHistory readHistory(StoreView view, HistoryReference reference) {
    var page = CopiedHistory.newBuilder().setFirstSequence(reference.getFirstSequence());
    var sizeBytes = new AtomicLong();
    try {
      view.scan(
          Keyspace.HISTORY,
          StateKeys.encodeEventKey(reference.getInstance(), reference.getFirstSequence()),
          StateKeys.encodeEventKey(reference.getInstance(), reference.getEndSequence()),
          (key, event) -> {
            int sequence = page.getFirstSequence() + page.getEventsCount();
            if (!Arrays.equals(key, StateKeys.encodeEventKey(reference.getInstance(), sequence))) {
              return false;
            }
            page.addEvents(UnsafeByteOperations.unsafeWrap(event));
            return sizeBytes.addAndGet(event.length) < MAX_RESPONSE_BYTES;
          });
    } catch (UnreadableHistoryException _) {
      // The page ends before the damaged chunk, which another peer can supply.
    }
    return page.build();
  }

  private <Q extends Message, R extends Message> void setHandler(
      RpcMethod<Q, R> method, Executor executor, BlockingHandler<Q, R> handler) {
    context
        .channel()
        .setHandler(
            method,
            (_, request) ->
                CompletableFuture.supplyAsync(() -> callHandler(handler, request), executor));
  }

  private static <Q, R> BlockingHandler<Q, R> limitConcurrency(
      Semaphore permits, BlockingHandler<Q, R> handler) {
    return request -> {
      permits.acquireUninterruptibly();
      try {
        return handler.handleRequest(request);
      } finally {
        permits.release();
      }
    };
  }

  private static <Q, R> R callHandler(BlockingHandler<Q, R> handler, Q request) {
    try {
      return handler.handleRequest(request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
