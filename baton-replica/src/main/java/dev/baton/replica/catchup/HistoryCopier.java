package dev.baton.replica.catchup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.replica.format.CopiedHistory;
import dev.baton.replica.format.HistoryReference;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.LogRecords;
import dev.baton.transport.PeerUnreachableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Copies events in pages. Each page is taken from any peer that holds it, so peers with different
 * gaps complete each other.
 */
final class HistoryCopier {
  /** In ascending order of precedence. */
  enum Result {
    COMPLETE,
    MISSING_ON_ALL_PEERS,
    PEER_UNAVAILABLE
  }

  @FunctionalInterface
  interface PageImporter {
    void importPage(int firstSequence, List<byte[]> events);
  }

  /** The events of one task in [{@code firstSequence}, {@code endSequence}). */
  record EventRange(long instance, int firstSequence, int endSequence) {}

  /** {@code storeIndex} is at or after the entries that wrote the events of {@code range}. */
  record Request(EventRange range, long storeIndex, PageImporter importer) {}

  private final ReplicaContext context;
  private final CatchUpClient client;
  private final CopyScheduler copyScheduler;

  /** Lets a later call resume the copy of a large history. */
  private final Map<EventRange, Integer> nextSequencesByRange = new HashMap<>();

  private String lastFailure = "";

  HistoryCopier(ReplicaContext context, CatchUpClient client, CopyScheduler copyScheduler) {
    this.context = context;
    this.client = client;
    this.copyScheduler = copyScheduler;
  }

  /** Returns a sentence about the last request that failed, or an empty string. */
  String getLastFailure() {
    return lastFailure;
  }

  Result copyHistories(List<Request> requests) {
    var remainingRequests = new LinkedHashSet<>(requests);
    Result failure = Result.MISSING_ON_ALL_PEERS;
    for (String peerName : CopySources.listNodeNames(context)) {
      try {
        copyFromPeer(peerName, remainingRequests);
      } catch (CatchUpException e) {
        // A former voter may be gone for good.
        if (context.getPeerNames().contains(peerName)) {
          failure = Result.PEER_UNAVAILABLE;
          lastFailure = "The last failure was at node=%s. %s".formatted(peerName, e.getMessage());
        }
      }
    }
    return remainingRequests.isEmpty() ? Result.COMPLETE : failure;
  }

  /** Removes from {@code remainingRequests} those that {@code peerName} completes. */
  private void copyFromPeer(String peerName, Set<Request> remainingRequests)
      throws CatchUpException {
    var unansweredRequests = new ArrayDeque<>(remainingRequests);
    while (!unansweredRequests.isEmpty()) {
      try (var _ = copyScheduler.startDownload(client)) {
        List<CopiedHistory> pages = requestPages(peerName, unansweredRequests);
        try (var _ = copyScheduler.startWork()) {
          importPages(pages, unansweredRequests, remainingRequests);
        }
      }
    }
  }

  private void importPages(
      List<CopiedHistory> pages,
      Deque<Request> unansweredRequests,
      Set<Request> remainingRequests) {
    var incompleteRequests = new ArrayList<Request>();
    for (CopiedHistory page : pages) {
      Request request = unansweredRequests.removeFirst();
      if (page.getEventsCount() == 0) {
        continue;
      }
      request
          .importer()
          .importPage(
              page.getFirstSequence(),
              Lists.transform(page.getEventsList(), ByteString::toByteArray));
      int nextSequence = page.getFirstSequence() + page.getEventsCount();
      if (nextSequence == request.range().endSequence()) {
        nextSequencesByRange.remove(request.range());
        remainingRequests.remove(request);
      } else {
        nextSequencesByRange.put(request.range(), nextSequence);
        incompleteRequests.add(request);
      }
    }
    incompleteRequests.forEach(unansweredRequests::addFirst);
  }

  private List<CopiedHistory> requestPages(String peerName, Collection<Request> requests)
      throws CatchUpException {
    var message =
        ReadHistoryRequest.newBuilder()
            .setCommitted(LogRecords.encodePosition(context.getCommittedPosition()));
    for (Request request : requests) {
      EventRange range = request.range();
      message.setStoreIndex(Math.max(message.getStoreIndex(), request.storeIndex()));
      message.addHistories(
          HistoryReference.newBuilder()
              .setInstance(range.instance())
              .setFirstSequence(nextSequencesByRange.getOrDefault(range, range.firstSequence()))
              .setEndSequence(range.endSequence()));
    }
    // Every batch asks every peer, so none may wait for the timeout of a dead one.
    return client
        .awaitResponse(
            context.isReachable(peerName)
                ? copyScheduler.requestBatch(
                    peerName,
                    maxBytes ->
                        client.sendBulkRequest(
                            peerName,
                            RpcMethod.READ_HISTORY,
                            message.setMaxBytes(maxBytes).build()))
                : CompletableFuture.failedFuture(new PeerUnreachableException(peerName)))
        .getHistoriesList();
  }
}
