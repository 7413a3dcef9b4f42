package dev.baton.replica.raft;

import static dev.baton.replica.raft.ResponseCollector.collectResponse;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.ShardLog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Answers the requests for one Raft node's votes and pre-votes. */
final class VoteRequestHandler {
  private final ReplicaContext context;
  private final ShardLog log;
  private final NodeImpl node;
  private final ElectionPolicy electionPolicy;
  private final PendingVotes pendingVotes;
  private final Executor electionExecutor;
  private final BooleanSupplier hasRemoteLeader;

  VoteRequestHandler(
      ReplicaContext context,
      NodeImpl node,
      ElectionPolicy electionPolicy,
      PendingVotes pendingVotes,
      Executor electionExecutor,
      BooleanSupplier hasRemoteLeader) {
    this.context = context;
    this.log = context.log();
    this.node = node;
    this.electionPolicy = electionPolicy;
    this.pendingVotes = pendingVotes;
    this.electionExecutor = electionExecutor;
    this.hasRemoteLeader = hasRemoteLeader;
  }

  void registerHandler() {
    context.channel().setHandler(RpcMethod.REQUEST_VOTE, this::handleRequest);
  }

  private CompletableFuture<RequestVoteResponse> handleRequest(
      String candidateName, RequestVoteRequest request) {
    // A candidate waits for the answer of every live server before it starts another election.
    if (log.isStalled()) {
      return CompletableFuture.completedFuture(createResponse(false));
    }
    return pendingVotes.handleRequest(
        request,
        () ->
            collectResponse(
                RequestVoteResponse.class,
                electionExecutor,
                _ -> decideVote(candidateName, request)));
  }

  private Message decideVote(String candidateName, RequestVoteRequest request) {
    if (request.getPreVote() && shouldRefusePreVote(candidateName, request)) {
      return createResponse(false);
    }
    if (request.getPreVote() && !context.getCurrentVoterNames().contains(candidateName)) {
      // The library refuses unknown candidates, but a voter that was added while this node lagged
      // may be the only one that can be elected.
      boolean granted =
          !hasRemoteLeader.getAsBoolean()
              && log.getLastPosition().isBefore(getLastPosition(request));
      return createResponse(granted);
    }
    Message response =
        request.getPreVote()
            ? node.handlePreVoteRequest(request)
            : node.handleRequestVoteRequest(request);
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      electionPolicy.postponeCampaign();
    }
    return response;
  }

  // The library lets a leader grant a pre-vote when its slowest live follower has been slow to
  // answer.
  private boolean shouldRefusePreVote(String candidateName, RequestVoteRequest request) {
    LogPosition candidatePosition = getLastPosition(request);
    return node.isLeader(false)
        || pendingVotes.hasPendingVote()
        || (candidatePosition.equals(log.getLastPosition())
            && electionPolicy.hasPrecedenceOver(candidateName));
  }

  private static LogPosition getLastPosition(RequestVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
  }

  private RequestVoteResponse createResponse(boolean granted) {
    return RequestVoteResponse.newBuilder().setTerm(log.getTerm()).setGranted(granted).build();
  }
}
