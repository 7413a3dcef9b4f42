package dev.baton.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the answers from which a rejoining replica derives its target.
 *
 * <p>The local disk cannot say who the voters are. The query starts from the latest configuration
 * that anyone knows as committed, and adds the later ones in the most advanced log. If a further
 * change had been committed, one of those voters would hold it, and so would that log.
 */
final class TargetQuery {
  /**
   * The result of a query.
   *
   * @param sourceNames the peers that answered, the most advanced first
   * @param hasMajorityLostRecords the target may lack committed entries
   * @param minAcceptedLossTerm the lowest value among the voters
   */
  record RejoinTarget(
      LogPosition position,
      long commitIndex,
      List<String> sourceNames,
      boolean hasMajorityLostRecords,
      long minAcceptedLossTerm) {}

  private final ReplicaState state;

  /** Proves that an answer was given after this replica had started. */
  private final long nonce;

  /** The latest answer of each peer, and a description of this replica. */
  private final Map<String, Message.PositionAnswer> answersByName = new TreeMap<>();

  private final Set<String> queriedNames = new HashSet<>();
  private final Stopwatch sinceQuery;

  TargetQuery(ReplicaState state) {
    this.state = state;
    nonce = state.server.generateId();
    sinceQuery = new Stopwatch(state.server);
  }

  void recordAnswer(String peerName, Message.PositionAnswer answer) {
    if (answer.nonce() == nonce) {
      answersByName.put(peerName, answer);
    }
  }

  /** Asks each newly named server at once, and all of them again after the retry interval. */
  void sendQueries() {
    if (sinceQuery.isDue(state.options.retryIntervalMillis())) {
      sinceQuery.restart();
      queriedNames.clear();
    }
    var names = new TreeSet<>(state.assignment.voterNames());
    for (Message.PositionAnswer answer : answersByName.values()) {
      listConfigurations(answer, answer).forEach(voters -> names.addAll(voters.listAllMembers()));
    }
    for (String name : names) {
      if (!state.isSelf(name) && queriedNames.add(name)) {
        state.sendMessage(
            name, new Message.PositionQuery(nonce, state.getHardState().acceptedLossTerm()));
      }
    }
  }

  /** Returns null while a required answer is missing. */
  @Nullable RejoinTarget findTarget() {
    answersByName.put(state.server.name, CopySource.describeReplica(state, nonce));
    Collection<Message.PositionAnswer> answers = answersByName.values();
    Message.PositionAnswer committed =
        Collections.max(answers, Comparator.comparingLong(Message.PositionAnswer::commitIndex));
    Message.PositionAnswer holder =
        Collections.max(answers, Comparator.comparing(Message.PositionAnswer::lastPosition));
    List<Configuration> configurations = listConfigurations(committed, holder);
    if (holder.lastPosition().index() < committed.commitIndex()
        || !hasRequiredAnswers(configurations)) {
      return null;
    }
    return new RejoinTarget(
        holder.lastPosition(),
        getCommitIndexInTerm(holder.lastPosition().term()),
        listSourceNames(),
        hasLostRecords(state.server.name)
            && configurations.stream()
                .anyMatch(voters -> voters.hasAnyMajority(this::hasLostRecords)),
        streamMemberNames(configurations)
            .map(answersByName::get)
            .mapToLong(answer -> answer == null ? 0 : answer.acceptedLossTerm())
            .min()
            .orElse(0));
  }

  /**
   * The answers date from different times, so the target can lack a commit that another one
   * reports. Only a log that ends in the target's term is a prefix of the target's log.
   */
  private long getCommitIndexInTerm(long lastTerm) {
    return answersByName.values().stream()
        .filter(answer -> answer.lastPosition().term() == lastTerm)
        .mapToLong(Message.PositionAnswer::commitIndex)
        .max()
        .orElseThrow();
  }

  private boolean hasRequiredAnswers(List<Configuration> configurations) {
    if (streamMemberNames(configurations).anyMatch(state::isSelf)) {
      return configurations.stream()
          .allMatch(voters -> answersByName.keySet().containsAll(voters.listAllMembers()));
    }
    // A quorum that has forgotten nothing shows that no committed entry names this replica as a
    // voter. It need not wait for the rest, so it can replace a voter that is gone for good.
    return configurations.stream().allMatch(voters -> voters.hasQuorum(this::hasJoined));
  }

  private List<String> listSourceNames() {
    Comparator<Map.Entry<String, Message.PositionAnswer>> byPosition =
        Comparator.comparing(answer -> answer.getValue().lastPosition());
    return answersByName.entrySet().stream()
        .sorted(byPosition.reversed())
        .map(Map.Entry::getKey)
        .filter(name -> !state.isSelf(name))
        .toList();
  }

  private boolean hasJoined(String name) {
    Message.PositionAnswer answer = answersByName.get(name);
    return answer != null && answer.hasJoined();
  }

  private boolean hasLostRecords(String name) {
    Message.PositionAnswer answer = answersByName.get(name);
    return answer != null && answer.hasLostRecords();
  }

  private static List<Configuration> listConfigurations(
      Message.PositionAnswer committed, Message.PositionAnswer holder) {
    var configurations = new ArrayList<>(List.of(committed.committedConfiguration()));
    for (Entry change : holder.laterConfigurations()) {
      if (change.index() > committed.commitIndex()) {
        configurations.add((Configuration) change.payload());
      }
    }
    return configurations;
  }

  /** An announced voter is included: it may have voted for a replica that holds the joint entry. */
  private static Stream<String> streamMemberNames(List<Configuration> configurations) {
    return configurations.stream().flatMap(voters -> voters.listAllMembers().stream());
  }
}
