package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.state.StateKeys;
import dev.baton.journal.format.CopiedEntry;
import dev.baton.journal.format.CopiedHistory;
import dev.baton.journal.format.HistoryReference;
import dev.baton.journal.format.PositionRequest;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.format.ReadHistoryRequest;
import dev.baton.journal.format.ReadHistoryResponse;
import dev.baton.journal.format.ReadLogRequest;
import dev.baton.journal.format.ReadLogResponse;
import dev.baton.journal.log.EntryLocation;
import dev.baton.journal.log.RecordType;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.raft.ReplicaContext;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.store.StoreDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Serves peers that are catching up. It answers whether or not this replica has joined. */
public final class CatchUpService {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_RESPONSE_BYTES = 2 << 20;

  @FunctionalInterface
  private interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final LongSupplier lastAppendedIndex;
  private final Supplier<LogPosition> lastMovePosition;

  /**
   * Creates a service that answers once its handlers are registered.
   *
   * @param lastAppendedIndex the last index of the running Raft node, unsynced entries included
   */
  public CatchUpService(
      ReplicaContext context,
      StoreDirectory storeDirectory,
      LongSupplier lastAppendedIndex,
      Supplier<LogPosition> lastMovePosition) {
    this.context = context;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.lastAppendedIndex = lastAppendedIndex;
    this.lastMovePosition = lastMovePosition;
  }

  public void registerHandlers(CheckpointExporter exporter) {
    Executor executor = context.blockingExecutor();
    setHandler(RpcMethod.GET_POSITION, executor, this::getPosition);
    setHandler(RpcMethod.READ_LOG, executor, this::readLog);
    setHandler(RpcMethod.READ_HISTORY, executor, this::readHistories);
    setHandler(RpcMethod.OPEN_CHECKPOINT, executor, exporter::openCheckpoint);
    setHandler(
        RpcMethod.READ_CHUNK, MoreExecutors.newSequentialExecutor(executor), exporter::readChunk);
    setHandler(RpcMethod.CLOSE_CHECKPOINT, executor, exporter::closeCheckpoint);
  }

  private PositionResponse getPosition(PositionRequest request) throws IOException {
    // A leader counts a forgotten acknowledgement even for an entry that it has not synced itself.
    log.awaitEntry(lastAppendedIndex.getAsLong(), SYNC_TIMEOUT);
    boolean joined = log.hasJoined();
    boolean historyComplete = storeDirectory.hasCompleteHistory();
    LogPosition movePosition = lastMovePosition.get();
    synchronized (log) {
      LogPosition position = log.getLastPosition();
      return PositionResponse.newBuilder()
          .setNonce(request.getNonce())
          .setTerm(log.getTerm())
          .setLastLogTerm(position.term())
          .setLastLogIndex(position.index())
          .setCommittedIndex(log.getCommittedIndex())
          .putAllLastIndexByVoter(log.getVoterHistory().getLastIndexByVoter(position.index()))
          .setLastMoveTerm(movePosition.term())
          .setLastMoveIndex(movePosition.index())
          .setJoined(joined)
          .setHistoryComplete(historyComplete)
          .build();
    }
  }

  private ReadLogResponse readLog(ReadLogRequest request) throws IOException {
    var response = ReadLogResponse.newBuilder();
    var locations = new LinkedHashMap<Long, EntryLocation>();
    var target = new LogPosition(request.getTargetTerm(), request.getTargetIndex());
    synchronized (log) {
      checkState(log.coversPosition(target), "The log no longer holds %s", target);
      long previousTerm = log.getEntryTerm(request.getPreviousIndex());
      if (previousTerm == ShardLog.UNKNOWN_TERM) {
        return response.setCompacted(true).build();
      }
      response.setPreviousTerm(previousTerm);
      long sizeBytes = 0;
      for (long index = request.getPreviousIndex() + 1;
          index <= target.index() && sizeBytes < MAX_RESPONSE_BYTES;
          index++) {
        EntryLocation location = requireNonNull(log.findEntry(index));
        locations.put(index, location);
        sizeBytes += location.sizeBytes();
      }
    }
    for (Map.Entry<Long, EntryLocation> entry : locations.entrySet()) {
      EntryLocation location = entry.getValue();
      response.addEntries(
          CopiedEntry.newBuilder()
              .setTerm(location.term())
              .setConfiguration(location.type() == RecordType.CONFIGURATION)
              .setPayload(log.readPayload(entry.getKey(), location)));
    }
    return response.build();
  }

  private ReadHistoryResponse readHistories(ReadHistoryRequest request) {
    var response = ReadHistoryResponse.newBuilder();
    long sizeBytes = 0;
    for (int index = 0;
        index < request.getHistoriesCount() && sizeBytes < MAX_RESPONSE_BYTES;
        index++) {
      CopiedHistory history = readHistory(request.getHistories(index));
      response.addHistories(history);
      sizeBytes += history.getSerializedSize();
    }
    return response.build();
  }

  private CopiedHistory readHistory(HistoryReference reference) {
    var events = new ArrayList<ByteString>();
    storeDirectory
        .getStore()
        .scan(
            Keyspace.HISTORY,
            StateKeys.encodeEventKey(reference.getInstance(), 0),
            StateKeys.encodeEventKey(reference.getInstance(), reference.getEventCount()),
            (_, event) -> events.add(UnsafeByteOperations.unsafeWrap(event)));
    return events.size() == reference.getEventCount()
        ? CopiedHistory.newBuilder().addAllEvents(events).build()
        : CopiedHistory.getDefaultInstance();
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

  private static <Q, R> R callHandler(BlockingHandler<Q, R> handler, Q request) {
    try {
      return handler.handleRequest(request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
