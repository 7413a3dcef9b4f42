package dev.baton.replica.catchup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.replica.format.CopiedHistory;
import dev.baton.replica.format.HistoryReference;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each history from any peer that holds all the requested events, so peers with different
 * gaps complete each other.
 */
record HistoryCopier(ReplicaContext context, CatchUpClient client, Semaphore downloadPermits) {
  private static final Logger logger = LoggerFactory.getLogger(HistoryCopier.class);

  /** In ascending order of precedence. */
  enum Result {
    COMPLETE,
    MISSING_ON_ALL_PEERS,
    PEER_UNAVAILABLE
  }

  /** {@code importer} receives the task's first {@code eventCount} events. */
  record Request(long instance, int eventCount, Consumer<List<byte[]>> importer) {}

  Result copyHistories(List<Request> requests) {
    var peerNames = new ArrayList<>(context.getPeerNames());
    Collections.shuffle(peerNames);
    var remainingRequests = new LinkedHashSet<>(requests);
    Result failure = Result.MISSING_ON_ALL_PEERS;
    for (String peerName : peerNames) {
      try {
        copyFromPeer(peerName, remainingRequests);
      } catch (CatchUpException e) {
        logger.debug(
            "Cannot copy histories of shard={} from node={}", context.getShard(), peerName, e);
        failure = Result.PEER_UNAVAILABLE;
      }
    }
    return remainingRequests.isEmpty() ? Result.COMPLETE : failure;
  }

  /** Removes from {@code remainingRequests} those that {@code peerName} supplies. */
  private void copyFromPeer(String peerName, Set<Request> remainingRequests)
      throws CatchUpException {
    var unansweredRequests = new ArrayDeque<>(remainingRequests);
    while (!unansweredRequests.isEmpty()) {
      for (CopiedHistory copy : requestHistories(peerName, unansweredRequests)) {
        Request request = unansweredRequests.removeFirst();
        if (copy.getEventsCount() == request.eventCount()) {
          request.importer().accept(Lists.transform(copy.getEventsList(), ByteString::toByteArray));
          remainingRequests.remove(request);
        }
      }
    }
  }

  private List<CopiedHistory> requestHistories(String peerName, Collection<Request> requests)
      throws CatchUpException {
    var message = ReadHistoryRequest.newBuilder();
    for (Request request : requests) {
      message.addHistories(
          HistoryReference.newBuilder()
              .setInstance(request.instance())
              .setEventCount(request.eventCount()));
    }
    client.acquirePermit(downloadPermits);
    try {
      return client
          .awaitResponse(client.sendBulkRequest(peerName, RpcMethod.READ_HISTORY, message.build()))
          .getHistoriesList();
    } finally {
      downloadPermits.release();
    }
  }
}
