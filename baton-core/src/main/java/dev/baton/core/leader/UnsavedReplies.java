package dev.baton.core.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepId;

/**
 * Bounds the reply bodies of each task that await their commit, because parallel calls can receive
 * replies faster than the log commits them.
 */
final class UnsavedReplies {
  /** No history saves more, so apply would omit a further body too. */
  private static final int MAX_BYTES_PER_TASK =
      Limits.MAX_HISTORY_BYTES + Limits.EFFECT_REPLY_RESERVE_BYTES;

  private final Multiset<Long> bytesByInstance = HashMultiset.create();

  /** Returns {@code reply}, without its body if that exceeds the limit. */
  ProviderResponse addReply(StepId step, ProviderResponse reply) {
    int bodyBytes = reply.getBody().size();
    if (bytesByInstance.count(step.getInstance()) + bodyBytes > MAX_BYTES_PER_TASK) {
      return reply.toBuilder().clearBody().setBodyOmitted(true).build();
    }
    bytesByInstance.add(step.getInstance(), bodyBytes);
    return reply;
  }

  /** Takes a result of {@link #addReply} whose command has been applied. */
  void removeReply(StepId step, ProviderResponse reply) {
    bytesByInstance.remove(step.getInstance(), reply.getBody().size());
  }
}
