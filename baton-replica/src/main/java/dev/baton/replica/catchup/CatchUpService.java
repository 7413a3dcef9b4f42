package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.StateKeys;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.replica.format.CopiedHistory;
import dev.baton.replica.format.HistoryReference;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.format.ReadArchiveRequest;
import dev.baton.replica.format.ReadArchiveResponse;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.format.ReadHistoryResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.raft.StoreDescriptors;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreView;
import dev.baton.storage.store.UnreadableHistoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Serves peers that are catching up. It answers whether or not this replica has joined. */
public final class CatchUpService {
  @FunctionalInterface
  private interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final StateProgress replica;

  /** Creates a service that answers once its handlers are registered. */
  public CatchUpService(
      ReplicaContext context, StoreDirectory storeDirectory, StateProgress replica) {
    this.context = context;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.replica = replica;
  }

  public void registerHandlers(CheckpointExporter exporter, CopyScheduler scheduler) {
    Executor executor = context.blockingExecutor();
    setHandler(RpcMethod.GET_POSITION, executor, _ -> getPosition());
    setHandler(RpcMethod.READ_HISTORY, executor, scheduleUploads(scheduler, this::readHistories));
    setHandler(RpcMethod.OPEN_CHECKPOINT, executor, exporter::openCheckpoint);
    setHandler(
        RpcMethod.READ_CHUNK,
        MoreExecutors.newSequentialExecutor(executor),
        scheduleUploads(scheduler, exporter::readChunk));
    BlockingHandler<ReadArchiveRequest, ReadArchiveResponse> bulkReader =
        scheduleUploads(scheduler, exporter::readArchive);
    setHandler(
        RpcMethod.READ_ARCHIVE,
        executor,
        request ->
            request.getIsBulk()
                ? bulkReader.handleRequest(request)
                : exporter.readArchive(request));
    setHandler(RpcMethod.CLOSE_CHECKPOINT, executor, exporter::closeCheckpoint);
  }

  private PositionResponse getPosition() throws IOException {
    var response = PositionResponse.newBuilder().setJoined(log.hasJoined());
    replica
        .findStateIndex()
        .ifPresent(
            index ->
                response
                    .setStateIndex(index)
                    .setHistoryComplete(storeDirectory.hasCompleteHistory()));
    LogPosition position = log.getLastPosition();
    return response
        .setLastLogTerm(position.term())
        .setLastLogIndex(position.index())
        .setSnapshotIndex(log.getSnapshotIndex())
        .setCommitted(LogRecords.encodePosition(context.getCommittedPosition()))
        .addAllVoterNames(log.getVoterHistory().getVoterNames())
        .build();
  }

  private ReadHistoryResponse readHistories(ReadHistoryRequest request) {

    var response = ReadHistoryResponse.newBuilder();
    long sizeBytes = 0;
    // A view does not fill the block cache.
    try (StoreView view = storeDirectory.getStore().openView()) {
      LineagePosition committed = LogRecords.decodePosition(request.getCommitted());
      // Task instances are used again after a loss.
      checkState(
          !StoreDescriptors.decodeDescriptor(view.findDescriptor())
              .getLineagePosition()
              .conflictsWith(committed),
          "The store of node=%s has another lineage",
          context.nodeName());
      checkState(
          committed.lineage().lossTerms().equals(LossTerms.NONE)
              || view.getAppliedIndex() >= request.getStoreIndex(),
          "The store of node=%s has not reached index=%s",
          context.nodeName(),
          request.getStoreIndex());
      for (int index = 0;
          index < request.getHistoriesCount() && sizeBytes < request.getMaxBytes();
          index++) {
        CopiedHistory history =
            readHistory(view, request.getHistories(index), request.getMaxBytes() - sizeBytes);
        response.addHistories(history);
        sizeBytes += history.getSerializedSize();
      }
    }
    return response.build();
  }

  private static CopiedHistory readHistory(
      StoreView view, HistoryReference reference, long maxBytes) {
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
            return sizeBytes.addAndGet(event.length) < maxBytes;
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

  private static <Q, R> BlockingHandler<Q, R> scheduleUploads(
      CopyScheduler scheduler, BlockingHandler<Q, R> handler) {
    return request -> {
      try (var _ = scheduler.startUpload()) {
        return handler.handleRequest(request);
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
