package dev.baton.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
   * @param lossTerms the highest values among the answers
   * @param isLossPossible no disk that is known to be current shows that the target is complete
   * @param latestCommit the highest committed position among the answers
   * @param isRollbackProven a majority has not joined, and lacks the commit of an earlier query
   * @param hasMajorityLostRecords this replica belongs to a majority that has lost records
   * @param lostAssignment an assignment that every log lacks, and that this replica has to repeat
   */
  record RejoinTarget(
      LineagePosition end,
      long commitIndex,
      List<String> sourceNames,
      LossTerms lossTerms,
      boolean isLossPossible,
      LineagePosition latestCommit,
      boolean isRollbackProven,
      boolean hasMajorityLostRecords,
      @Nullable Assignment lostAssignment) {
    boolean needsAcceptance() {
      return hasMajorityLostRecords || lostAssignment != null;
    }
  }

  private record Answer(LineagePosition committed, Message.PositionAnswer body) {
    long getCommitIndex() {
      return committed.position().index();
    }

    LogPosition getLastPosition() {
      return body.lastPosition();
    }

    boolean conflictsWithAny(Collection<Answer> others) {
      return others.stream().anyMatch(other -> committed.conflictsWith(other.committed));
    }

    LineagePosition getEnd() {
      return new LineagePosition(committed.lineage(), body.lastPosition());
    }

    /**
     * The leader of an assignment's term has committed its position, so every later log holds it.
     */
    boolean holdsAssignment(Assignment assignment) {
      return !getLastPosition().isBefore(assignment.position())
          && !committed.lineage().excludes(assignment.getLineagePosition());
    }
  }

  private final ReplicaState state;

  /** The latest answer of each peer, and a description of this replica. */
  private final Map<String, Answer> answersByName = new TreeMap<>();

  private final Set<String> addedNames = new HashSet<>();
  private final Set<String> queriedNames = new HashSet<>();
  private final Stopwatch sinceQuery;

  /** Proves that an answer was given after this replica had started. */
  private final long nonce;

  /** Was committed before any answer to this query, so every majority must hold it. */
  private final LineagePosition earlierCommit;

  TargetQuery(ReplicaState state, LineagePosition earlierCommit) {
    this.state = state;
    this.earlierCommit = earlierCommit;
    nonce = state.server.generateId();
    sinceQuery = new Stopwatch(state.server);
  }

  void recordAnswer(String peerName, LineagePosition committed, Message.PositionAnswer answer) {
    if (answer.nonce() == nonce) {
      answersByName.put(peerName, new Answer(committed, answer));
    }
  }

  /** Asks {@code name} too, without waiting for it. */
  void addName(String name) {
    addedNames.add(name);
  }

  /** Asks each newly named server at once, and all of them again after the retry interval. */
  void sendQueries() {
    var names = new TreeSet<>(addedNames);
    for (Answer answer : answersByName.values()) {
      names.addAll(answer.body().assignment().voterNames());
      List<Configuration> configurations =
          listConfigurations(
              answer.body().committedConfiguration(), answer.getCommitIndex(), answer);
      streamMemberNames(configurations).forEach(names::add);
    }
    if (sinceQuery.isDue(state.options.retryIntervalMillis())) {
      sinceQuery.restart();
      queriedNames.clear();
      if (hasConflictingAnswers()) {
        // The sender of one may be gone, and no longer be a voter.
        answersByName.clear();
      }
    }
    for (String name : names) {
      if (!state.isSelf(name) && queriedNames.add(name)) {
        state.sendMessage(name, new Message.PositionQuery(nonce));
      }
    }
  }

  /** Returns null while a required answer is missing, or two answers conflict. */
  @Nullable RejoinTarget findTarget() {
    recordAnswer(
        state.server.name,
        state.log.getCommittedPosition(),
        CopySource.describeReplica(state, nonce));
    discardConflictsOfUnassignedPeers();
    if (hasConflictingAnswers()) {
      return null;
    }
    Collection<Answer> answers = answersByName.values();
    Answer committed = findLatestCommit();
    Assignment assignment = findLatestAssignment(committed);
    Answer holder =
        answers.stream()
            .filter(answer -> !answer.getEnd().conflictsWith(committed.committed()))
            .max(
                Comparator.comparing((Answer answer) -> answer.holdsAssignment(assignment))
                    .thenComparing(Answer::getLastPosition))
            .orElseThrow();
    if (holder.getLastPosition().index() < committed.getCommitIndex()) {
      return null;
    }
    if (!holder.holdsAssignment(assignment)) {
      return isFirstRejoiningVoter(assignment)
          ? createTarget(holder, 0, List.of(new Configuration(assignment.voterNames())), assignment)
          : null;
    }
    // Release 0.1.0 repeated a lost move without a branch, and possibly at a lower index.
    long assignmentIndex =
        assignment.position().index() <= holder.getLastPosition().index()
            ? assignment.position().index()
            : 0;
    List<Configuration> configurations =
        assignmentIndex >= committed.getCommitIndex()
            ? listConfigurations(
                new Configuration(assignment.voterNames()), assignmentIndex, holder)
            : listConfigurations(
                committed.body().committedConfiguration(), committed.getCommitIndex(), holder);
    long commitIndex = Math.max(assignmentIndex, getCommitIndexOfPrefixes(holder));
    return hasRequiredAnswers(configurations)
        ? createTarget(holder, commitIndex, configurations, null)
        : null;
  }

  private RejoinTarget createTarget(
      Answer holder,
      long commitIndex,
      List<Configuration> configurations,
      @Nullable Assignment lostAssignment) {
    return new RejoinTarget(
        holder.getEnd(),
        commitIndex,
        listSourceNames(),
        mergeLossTerms(answersByName.values().stream().map(answer -> answer.body().lossTerms())),
        configurations.stream().anyMatch(voters -> voters.hasAnyMajority(name -> !hasJoined(name)))
            || hasReturnedBeforeBranch(holder),
        findLatestCommit().committed(),
        configurations.getFirst().hasAnyMajority(this::lacksEarlierCommit),
        hasLostRecords(state.server.name)
            && configurations.stream()
                .anyMatch(voters -> voters.hasAnyMajority(this::hasLostRecords)),
        lostAssignment);
  }

  private Answer findLatestCommit() {
    return Collections.max(
        answersByName.values(), Comparator.comparingLong(Answer::getCommitIndex));
  }

  private boolean lacksEarlierCommit(String name) {
    Answer answer = answersByName.get(name);
    return answer != null
        && !answer.body().hasJoined()
        && (answer.getLastPosition().index() < earlierCommit.position().index()
            || answer.getEnd().conflictsWith(earlierCommit));
  }

  /** Such a peer yields only once a majority has joined the other side, which it would prevent. */
  private void discardConflictsOfUnassignedPeers() {
    List<String> assignedNames = state.assignment.voterNames();
    List<Answer> assigned =
        assignedNames.stream().map(answersByName::get).filter(Objects::nonNull).toList();
    answersByName
        .entrySet()
        .removeIf(
            answer ->
                !state.isSelf(answer.getKey())
                    && !assignedNames.contains(answer.getKey())
                    && answer.getValue().conflictsWithAny(assigned));
  }

  private boolean hasConflictingAnswers() {
    return answersByName.values().stream()
        .anyMatch(answer -> answer.conflictsWithAny(answersByName.values()));
  }

  /** The membership record outlasts a loss, so it can name a move that the shard has given up. */
  private Assignment findLatestAssignment(Answer committed) {
    return answersByName.values().stream()
        .map(answer -> answer.body().assignment())
        .filter(assignment -> !assignment.getLineagePosition().conflictsWith(committed.committed()))
        .max(Comparator.comparing(Assignment::position))
        .orElseGet(
            () ->
                new Assignment(
                    committed.body().committedConfiguration().voterNames(),
                    LogPosition.EMPTY,
                    Lineage.EMPTY));
  }

  /** Only one voter may repeat a lost assignment, because two would commit conflicting branches. */
  private boolean isFirstRejoiningVoter(Assignment assignment) {
    return answersByName.keySet().containsAll(assignment.voterNames())
        && assignment.voterNames().stream()
            .filter(name -> !hasJoined(name))
            .limit(1)
            .anyMatch(state::isSelf);
  }

  /**
   * Returns whether the voters await a branch, and only a rejoining replica holds the target. That
   * may be a part of the lost log, with a branch of its own that seems to follow the same loss.
   * Voters that were restored to empty logs await the first branch.
   */
  private boolean hasReturnedBeforeBranch(Answer holder) {
    List<Answer> joined =
        answersByName.values().stream().filter(answer -> answer.body().hasJoined()).toList();
    LossTerms branchedTerms =
        mergeLossTerms(
            joined.stream()
                .map(answer -> answer.body().committedConfiguration().lineage().lossTerms()));
    return joined.stream().noneMatch(answer -> answer.getEnd().equals(holder.getEnd()))
        && (joined.stream().anyMatch(answer -> !branchedTerms.covers(answer.body().lossTerms()))
            || joined.stream().allMatch(answer -> answer.getCommitIndex() == 0));
  }

  /**
   * The answers date from different times, so the target can lack a commit that another one
   * reports. Only a log that ends in the target's term is a prefix of the target's log.
   */
  private long getCommitIndexOfPrefixes(Answer holder) {
    return answersByName.values().stream()
        .filter(answer -> answer.getLastPosition().term() == holder.getLastPosition().term())
        .mapToLong(Answer::getCommitIndex)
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
    Comparator<Map.Entry<String, Answer>> byPosition =
        Comparator.comparing(answer -> answer.getValue().getLastPosition());
    return answersByName.entrySet().stream()
        .sorted(byPosition.reversed())
        .map(Map.Entry::getKey)
        .filter(name -> !state.isSelf(name))
        .toList();
  }

  private boolean hasJoined(String name) {
    Answer answer = answersByName.get(name);
    return answer != null && answer.body().hasJoined();
  }

  private boolean hasLostRecords(String name) {
    Answer answer = answersByName.get(name);
    return answer != null && answer.body().hasLostRecords();
  }

  private static LossTerms mergeLossTerms(Stream<LossTerms> terms) {
    return terms.reduce(LossTerms.NONE, LossTerms::mergeWith);
  }

  private static List<Configuration> listConfigurations(
      Configuration committed, long commitIndex, Answer holder) {
    var configurations = new ArrayList<>(List.of(committed));
    for (Entry change : holder.body().laterConfigurations()) {
      if (change.index() > commitIndex) {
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
