package dev.baton.replica.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.base.Throwables;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tracks the votes of one node that wait for a disk, its own or a voter's. An election needs three
 * serial log writes, so a timeout that ignored them would restart every election on slow disks.
 */
final class PendingVotes {
  // At 1 s each, this covers a voter's three writes, each of which can wait for two syncs of 5 s.
  private static final int MAX_ATTEMPT_COUNT = 30;

  private final ReplicaContext context;
  private final Node node;
  private final AtomicInteger writeCount = new AtomicInteger();
  private final Map<String, Long> requestedTermsByPeer = new ConcurrentHashMap<>();
  private final Map<RequestVoteRequest, CompletableFuture<RequestVoteResponse>> pendingResponses =
      new ConcurrentHashMap<>();

  PendingVotes(ReplicaContext context, Node node) {
    this.context = context;
    this.node = node;
  }

  /**
   * Returns whether this node is saving a term or vote, or is a candidate that awaits the vote of a
   * live server.
   */
  boolean hasPendingVote() {
    return writeCount.get() > 0
        || (!pendingResponses.isEmpty()
            && !pendingResponses.keySet().stream().allMatch(RequestVoteRequest::getPreVote))
        || (isCandidate()
            && requestedTermsByPeer.entrySet().stream()
                .anyMatch(entry -> canReceiveVote(entry.getKey(), entry.getValue())));
  }

  /** Runs {@code write}, which saves this node's term and vote, and returns its result. */
  boolean trackWrite(BooleanSupplier write) {
    writeCount.incrementAndGet();
    try {
      return write.getAsBoolean();
    } finally {
      writeCount.decrementAndGet();
    }
  }

  /** Calls {@code sender}, and again after each timeout while the vote can still count. */
  CompletableFuture<RequestVoteResponse> requestVote(
      String peerName, long term, Supplier<CompletableFuture<RequestVoteResponse>> sender) {
    requestedTermsByPeer.put(peerName, term);
    return sendWithRetries(peerName, term, sender, MAX_ATTEMPT_COUNT)
        .whenComplete((_, _) -> requestedTermsByPeer.remove(peerName, term));
  }

  /**
   * Calls {@code handler}, unless an equal {@code request} is pending. Each call blocks a thread.
   */
  CompletableFuture<RequestVoteResponse> handleRequest(
      RequestVoteRequest request, Supplier<CompletableFuture<RequestVoteResponse>> handler) {
    CompletableFuture<RequestVoteResponse> response =
        pendingResponses.computeIfAbsent(request, _ -> handler.get());
    return response.whenComplete((_, _) -> pendingResponses.remove(request, response));
  }

  private CompletableFuture<RequestVoteResponse> sendWithRetries(
      String peerName,
      long term,
      Supplier<CompletableFuture<RequestVoteResponse>> sender,
      int attemptCount) {
    return sender
        .get()
        .exceptionallyCompose(
            failure ->
                attemptCount > 1
                        && Throwables.getRootCause(failure) instanceof TimeoutException
                        && canReceiveVote(peerName, term)
                    ? sendWithRetries(peerName, term, sender, attemptCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private boolean canReceiveVote(String peerName, long term) {
    return isCandidate() && context.log().getTerm() == term && context.isServerAlive(peerName);
  }

  private boolean isCandidate() {
    return node.getNodeState() == State.STATE_CANDIDATE;
  }
}
