package dev.baton.replica.catchup;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.replica.format.ReadLogRequest;
import dev.baton.replica.format.ReadLogResponse;
import dev.baton.replica.rpc.RpcMethod;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads one peer's log up to a target, with the requests for the next ranges already in flight. */
final class RemoteLogReader {
  private static final long RANGE_BYTES = 1 << 20;
  // About 100 MB/s at a round trip of 60 ms.
  private static final int MAX_PENDING_RANGE_COUNT = 6;

  private final CatchUpClient client;
  private final String peerName;
  private final LogPosition target;
  private final NavigableMap<Long, CompletableFuture<ReadLogResponse>> responsesByPreviousIndex =
      new TreeMap<>();
  private long lastRequestedIndex;

  RemoteLogReader(CatchUpClient client, String peerName, LogPosition target) {
    this.client = client;
    this.peerName = peerName;
    this.target = target;
  }

  /** Blocks until the peer has answered. See {@link ReadLogRequest} for the parameters. */
  ReadLogResponse readEntries(long previousIndex, long maxPreviousIndex) throws CatchUpException {
    responsesByPreviousIndex.headMap(previousIndex).clear();
    CompletableFuture<ReadLogResponse> response = responsesByPreviousIndex.remove(previousIndex);
    if (response == null) {
      // The peer shortens a range whose entries are larger than estimated, which leaves a gap.
      long lastIndex =
          responsesByPreviousIndex.isEmpty() ? target.index() : responsesByPreviousIndex.firstKey();
      response = sendRequest(previousIndex, maxPreviousIndex, lastIndex);
    }
    return client.awaitResponse(response);
  }

  /** Requests entries after {@code previousIndex}, estimated at {@code entryBytes} each. */
  void prefetchEntries(long previousIndex, long entryBytes) {
    lastRequestedIndex = Math.max(lastRequestedIndex, previousIndex);
    while (lastRequestedIndex < target.index()
        && responsesByPreviousIndex.size() < MAX_PENDING_RANGE_COUNT) {
      long index = lastRequestedIndex;
      lastRequestedIndex = Math.min(target.index(), index + Math.ceilDiv(RANGE_BYTES, entryBytes));
      responsesByPreviousIndex.put(index, sendRequest(index, index, lastRequestedIndex));
    }
  }

  private CompletableFuture<ReadLogResponse> sendRequest(
      long previousIndex, long maxPreviousIndex, long lastIndex) {
    ReadLogRequest request =
        ReadLogRequest.newBuilder()
            .setPreviousIndex(previousIndex)
            .setMaxPreviousIndex(maxPreviousIndex)
            .setLastIndex(lastIndex)
            .setTargetIndex(target.index())
            .setTargetTerm(target.term())
            .build();
    return client.sendBulkRequest(peerName, RpcMethod.READ_LOG, request);
  }
}
