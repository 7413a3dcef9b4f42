package dev.baton.replica.raft;

import dev.baton.raft.Assignment;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.RequestResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One request of a leader to its core for other voters. Confined to the Raft thread.
 *
 * <p>Invariant: once it has failed, the change is either in the log or never starts in this term.
 */
final class VoterChangeAttempt {
  // A shard is not handed over during an attempt. The next one continues the learner's catch-up.
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Replica core;
  private final List<String> voterNames;
  private final CompletableFuture<LineagePosition> result;
  private final long deadlineMillis = RaftLoop.getNowMillis() + TIMEOUT.toMillis();

  VoterChangeAttempt(
      Replica core, List<String> voterNames, CompletableFuture<LineagePosition> result) {
    this.core = core;
    this.voterNames = voterNames.stream().sorted().toList();
    this.result = result;
  }

  void startAttempt() {
    RequestResult request = core.changeVoters(voterNames);
    if (request != RequestResult.ACCEPTED) {
      failAttempt("result=" + request);
    }
  }

  boolean isDone() {
    return result.isDone();
  }

  void handleChange(Assignment assignment) {
    if (assignment.voterNames().equals(voterNames)) {
      result.complete(assignment.getLineagePosition());
    }
  }

  /** {@code status} must be current and published, so that the caller sees a started change. */
  void runChecks(ReplicaStatus status) {
    if (!isDone() && RaftLoop.getNowMillis() >= deadlineMillis) {
      var _ = core.changeVoters(status.configuration().voterNames());
      failAttempt(
          "no majority has committed voterNames=%s within %s".formatted(voterNames, TIMEOUT));
    }
  }

  void failAttempt(String problem) {
    result.completeExceptionally(
        new IOException(
            "Cannot change the voters of shard=%d: %s".formatted(core.getShard(), problem)));
  }
}
