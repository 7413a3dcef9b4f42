package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.replica.format.LeaderStatus;

/**
 * Marks a leader's requests to one follower as deferrable, while that follower is far behind and
 * the other voters commit without it. Only the leader can know the latter.
 */
final class BacklogClassifier {
  // Long, because a shorter delay may be overload, which an unlimited catch-up would make worse.
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final UnknownFieldSet DEFERRABLE_FIELDS =
      UnknownFieldSet.newBuilder()
          .mergeVarintField(LeaderStatus.DEFERRABLE_FIELD_NUMBER, 1)
          .build();

  private final ReplicaContext context;
  private final String followerName;
  private long awaitedIndex;
  private long awaitedSinceNanos;

  BacklogClassifier(ReplicaContext context, String followerName) {
    this.context = context;
    this.followerName = followerName;
  }

  static boolean isDeferrable(AppendEntriesRequest request) {
    return request.getUnknownFields().hasField(LeaderStatus.DEFERRABLE_FIELD_NUMBER);
  }

  /** Returns {@code request}, which is no heartbeat, with or without the mark. */
  AppendEntriesRequest classifyRequest(AppendEntriesRequest request) {
    return hasBacklog(request) && isCommitting(request) && areOtherVotersAlive()
        ? request.toBuilder().setUnknownFields(DEFERRABLE_FIELDS).build()
        : request;
  }

  private boolean hasBacklog(AppendEntriesRequest request) {
    return context.isBacklog(
        request.getPrevLogIndex() + request.getEntriesCount(), request.getCommittedIndex());
  }

  private synchronized boolean isCommitting(AppendEntriesRequest request) {
    long nowNanos = System.nanoTime();
    long lastIndex = context.log().getLastIndex();
    // Another leader may have truncated the awaited entry.
    if (request.getCommittedIndex() >= awaitedIndex || lastIndex < awaitedIndex) {
      awaitedIndex = lastIndex;
      awaitedSinceNanos = nowNanos;
    }
    return nowNanos - awaitedSinceNanos < COMMIT_TIMEOUT_NANOS
        && context.log().getEntryTerm(request.getCommittedIndex()) == request.getTerm();
  }

  private boolean areOtherVotersAlive() {
    return context.getPeerNames().stream()
        .allMatch(name -> name.equals(followerName) || context.isServerAlive(name));
  }
}
