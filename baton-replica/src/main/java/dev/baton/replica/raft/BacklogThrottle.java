package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.common.base.Stopwatch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the requests to one follower that its leader has marked as deferrable. They are refused
 * until the {@link BacklogScheduler} admits the shard, and then acknowledged only once they are
 * applied, so that the leader's window bounds the entries in memory. To Raft, this is a lost or
 * delayed message.
 */
final class BacklogThrottle {
  private static final Logger logger = LoggerFactory.getLogger(BacklogThrottle.class);

  private final ReplicaContext context;
  private final ApplyProgress applyProgress;
  private final BacklogScheduler.Candidate candidate;
  private final Stopwatch sinceAdmission = Stopwatch.createUnstarted();
  private volatile boolean isCandidate;

  BacklogThrottle(ReplicaContext context, ApplyProgress applyProgress) {
    this.context = context;
    this.applyProgress = applyProgress;
    candidate = context.getBacklogCandidate();
  }

  /** Passes {@code request} to {@code handler}, unless it is refused with an exception. */
  CompletableFuture<AppendEntriesResponse> handleRequest(
      AppendEntriesRequest request, Supplier<CompletableFuture<AppendEntriesResponse>> handler) {
    if (request.getTerm() < context.log().getTerm()) {
      return handler.get();
    }
    // The answer to a request that precedes the snapshot makes the leader skip the backlog.
    if (!BacklogClassifier.isDeferrable(request)
        || request.getPrevLogIndex() < context.log().getSnapshot().getIndex()) {
      if (isCandidate && request.hasData()) {
        updateAdmission(request);
      }
      return handler.get();
    }
    if (request.getEntriesCount() == 0) {
      // Heartbeats succeed only after the probes have found the end of this log.
      return handler
          .get()
          .thenApply(
              response -> {
                if (response.getSuccess()) {
                  requireAdmission(request);
                }
                return response;
              });
    }
    requireAdmission(request);
    long lastIndex = request.getPrevLogIndex() + request.getEntriesCount();
    return handler
        .get()
        .thenCompose(
            response ->
                applyProgress
                    .awaitIndex(response.getSuccess() ? lastIndex : 0)
                    .thenApply(_ -> response));
  }

  private synchronized void requireAdmission(AppendEntriesRequest request) {
    isCandidate = true;
    applyProgress.recordBacklog(request.getCommittedIndex());
    checkState(
        context.applyScheduler().requestAdmission(candidate),
        "shard=%s catches up after other shards",
        context.getShard());
    if (!sinceAdmission.isRunning()) {
      sinceAdmission.start();
    }
  }

  /**
   * The admission lasts until the leader has sent all committed entries, or the shard could fall
   * behind again at once, and until apply has nearly reached them.
   */
  private synchronized void updateAdmission(AppendEntriesRequest request) {
    long committedIndex = request.getCommittedIndex();
    if (request.getPrevLogIndex() + request.getEntriesCount() < committedIndex
        || context.isBacklog(applyProgress.getAppliedIndex(), committedIndex)) {
      applyProgress.recordBacklog(committedIndex);
      var _ = context.applyScheduler().requestAdmission(candidate);
      return;
    }
    isCandidate = false;
    context.applyScheduler().removeCandidate(candidate);
    logger.info(
        "shard={} has applied its backlog in {}", context.getShard(), sinceAdmission.toString());
    sinceAdmission.reset();
  }
}
