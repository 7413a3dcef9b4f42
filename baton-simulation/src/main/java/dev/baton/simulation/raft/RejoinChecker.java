package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's rejoin protocol against the committed log, which no replica sees as a whole. A
 * violation loses an entry only after several further faults, which few seeds would inject.
 */
final class RejoinChecker {
  /** One process's rejoin, which began when {@code lastChange} was the last committed change. */
  private record Rejoin(
      long startMillis,
      @Nullable Entry lastChange,
      Set<Long> nonces,
      Set<String> answeredNames,
      Map<Long, LineagePosition> targetByRequestId) {}

  private final int shard;
  private final ShardChecker log;
  private final Map<String, Rejoin> rejoinsByName = new HashMap<>();

  RejoinChecker(int shard, ShardChecker log) {
    this.shard = shard;
    this.log = log;
  }

  void recordStart(SimulatedServer server, long nowMillis) {
    rejoinsByName.put(
        server.name,
        new Rejoin(
            nowMillis,
            log.getLastChange(),
            new HashSet<>(),
            new HashSet<>(Set.of(server.name)),
            new HashMap<>()));
  }

  void recordMessage(SimulatedServer sender, SimulatedServer recipient, Message message) {
    switch (message.body()) {
      case Message.PositionQuery query -> getRejoin(sender).nonces().add(query.nonce());
      case Message.CopyRequest request ->
          getRejoin(sender).targetByRequestId().put(request.requestId(), request.target());
      case Message.CopiedEntries copied when !copied.entries().isEmpty() -> {
        LineagePosition target = getRejoin(recipient).targetByRequestId().get(copied.requestId());
        if (target != null
            && (log.hasHadLoss()
                ? message.committed().lineage().excludes(target)
                : !log.isPrefix(copied.entries().getLast().getPosition(), target.position()))) {
          throw new InvariantViolation("CopiedPrefix", message + " is not in the log of " + target);
        }
      }
      default -> {}
    }
  }

  void recordAnswer(String senderName, SimulatedServer recipient, Message.PositionAnswer answer) {
    Rejoin rejoin = getRejoin(recipient);
    if (rejoin.nonces().contains(answer.nonce())) {
      rejoin.answeredNames().add(senderName);
    }
  }

  /** A member may have made a promise to any other, so it must have heard from all of them. */
  void checkJoin(SimulatedServer server) {
    Rejoin rejoin = getRejoin(server);
    Configuration voters = log.getCommittedVoters();
    var memberNames = new HashSet<String>();
    Stream.of(voters.voterNames(), voters.oldVoterNames(), voters.nextVoterNames())
        .forEach(memberNames::addAll);
    if (log.isStableSince(rejoin.startMillis())
        && Objects.equals(rejoin.lastChange(), log.getLastChange())
        && memberNames.contains(server.name)
        && !rejoin.answeredNames().containsAll(memberNames)) {
      throw new InvariantViolation(
          "CompleteQuery",
          "shard=%d: %s joined %s with answers from %s"
              .formatted(shard, server.name, voters, rejoin.answeredNames()));
    }
  }

  private Rejoin getRejoin(SimulatedServer server) {
    return requireNonNull(rejoinsByName.get(server.name));
  }
}
