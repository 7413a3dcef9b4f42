package dev.baton.replica.raft;

import dev.baton.raft.Assignment;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.RequestResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
  private final CompletableFuture<LogPosition> result;
  private final long deadlineMillis = RaftLoop.getNowMillis() + TIMEOUT.toMillis();

  private VoterChangeAttempt(
      Replica core, List<String> voterNames, CompletableFuture<LogPosition> result) {
    this.core = core;
    this.voterNames = voterNames;
    this.result = result;
  }

  /** Returns null if {@code result} has failed at once. */
  static @Nullable VoterChangeAttempt startAttempt(
      Replica core, String oldName, String newName, CompletableFuture<LogPosition> result) {
    var names = new TreeSet<>(core.getStatus().configuration().voterNames());
    String problem;
    if (names.remove(oldName) != names.add(newName)) {
      problem =
          "Exactly one of oldName=%s and newName=%s must be a voter".formatted(oldName, newName);
    } else {
      RequestResult request = core.changeVoters(List.copyOf(names));
      if (request == RequestResult.ACCEPTED) {
        return new VoterChangeAttempt(core, List.copyOf(names), result);
      }
      problem = "result=" + request;
    }
    result.completeExceptionally(createFailure(core, problem));
    return null;
  }

  boolean isDone() {
    return result.isDone();
  }

  void handleChange(Assignment assignment) {
    if (assignment.voterNames().equals(voterNames)) {
      result.complete(assignment.position());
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
    result.completeExceptionally(createFailure(core, problem));
  }

  private static IOException createFailure(Replica core, String problem) {
    return new IOException(
        "Cannot change the voters of shard=%d: %s".formatted(core.getShard(), problem));
  }
}
