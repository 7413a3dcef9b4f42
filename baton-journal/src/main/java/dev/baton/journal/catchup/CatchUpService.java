package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.journal.format.CopiedEntry;
import dev.baton.journal.format.PositionRequest;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.format.ReadLogRequest;
import dev.baton.journal.format.ReadLogResponse;
import dev.baton.journal.log.EntryLocation;
import dev.baton.journal.log.RecordType;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.raft.ReplicaContext;
import dev.baton.journal.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Serves peers that are catching up. It answers whether or not this replica has joined. */
public final class CatchUpService {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_LOG_RESPONSE_BYTES = 2 << 20;

  @FunctionalInterface
  private interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final ReplicaContext context;
  private final ShardLog log;
  private final LongSupplier lastAppendedIndex;

  /**
   * Creates a service that answers once its handlers are registered.
   *
   * @param lastAppendedIndex the last index of the running Raft node, unsynced entries included
   */
  public CatchUpService(ReplicaContext context, LongSupplier lastAppendedIndex) {
    this.context = context;
    this.log = context.log();
    this.lastAppendedIndex = lastAppendedIndex;
  }

  public void registerHandlers(CheckpointExporter exporter) {
    setHandler(RpcMethod.GET_POSITION, this::getPosition);
    setHandler(RpcMethod.READ_LOG, this::readLog);
    setHandler(RpcMethod.OPEN_CHECKPOINT, exporter::openCheckpoint);
    setHandler(RpcMethod.READ_CHUNK, exporter::readChunk);
    setHandler(RpcMethod.CLOSE_CHECKPOINT, exporter::closeCheckpoint);
  }

  private PositionResponse getPosition(PositionRequest request) throws IOException {
    // A leader counts a forgotten acknowledgement even for an entry that it has not synced itself.
    log.awaitEntry(lastAppendedIndex.getAsLong(), SYNC_TIMEOUT);
    boolean joined = log.hasJoined();
    synchronized (log) {
      LogPosition position = log.getLastPosition();
      return PositionResponse.newBuilder()
          .setNonce(request.getNonce())
          .setTerm(log.getTerm())
          .setLastLogTerm(position.term())
          .setLastLogIndex(position.index())
          .addAllVoterNames(log.getVoterHistory().getVoterNames())
          .setJoined(joined)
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
          index <= target.index() && sizeBytes < MAX_LOG_RESPONSE_BYTES;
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

  private <Q extends Message, R extends Message> void setHandler(
      RpcMethod<Q, R> method, BlockingHandler<Q, R> handler) {
    context
        .channel()
        .setHandler(
            method,
            (_, request) ->
                CompletableFuture.supplyAsync(
                    () -> callHandler(handler, request), context.blockingExecutor()));
  }

  private static <Q, R> R callHandler(BlockingHandler<Q, R> handler, Q request) {
    try {
      return handler.handleRequest(request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
