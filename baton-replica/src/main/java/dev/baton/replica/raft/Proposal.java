package dev.baton.replica.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import dev.baton.protocol.LogEntry;
import java.util.function.LongConsumer;

/** Carries a leader's entry through the library, so that it is not parsed again when it commits. */
record Proposal(long term, LogEntry entry, LongConsumer leadershipTerminator) implements Closure {
  @Override
  public void run(Status status) {
    if (!status.isOk()) {
      leadershipTerminator.accept(term);
    }
  }
}
