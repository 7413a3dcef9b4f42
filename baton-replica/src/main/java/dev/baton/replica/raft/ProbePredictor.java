package dev.baton.replica.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import org.jspecify.annotations.Nullable;

/**
 * Answers some of a leader's probes of one follower locally. The library sends no entry until an
 * empty probe has succeeded, which costs a new leader one or two round trips. A wrong prediction is
 * safe: a probe acknowledges nothing, and the follower checks the entries that follow it.
 */
final class ProbePredictor {
  private static final long NO_INDEX = -1;
  private static final int MAX_RESENT_ENTRY_COUNT = 64;

  private long term;
  private long expectedMatchIndex = NO_INDEX;

  /** Returns the response to assume for {@code probe}, or null if it must be sent. */
  synchronized @Nullable AppendEntriesResponse predictResponse(AppendEntriesRequest probe) {
    var response = AppendEntriesResponse.newBuilder().setTerm(probe.getTerm());
    if (probe.getTerm() != term) {
      term = probe.getTerm();
      // A live follower almost always holds what a new leader knows to be committed.
      long uncommittedCount = probe.getPrevLogIndex() - probe.getCommittedIndex();
      expectedMatchIndex = probe.getCommittedIndex();
      if (uncommittedCount > 0 && uncommittedCount <= MAX_RESENT_ENTRY_COUNT) {
        return response.setSuccess(false).setLastLogIndex(expectedMatchIndex).build();
      }
    }
    boolean expected = probe.getPrevLogIndex() == expectedMatchIndex;
    expectedMatchIndex = NO_INDEX;
    return expected ? response.setSuccess(true).build() : null;
  }
}
