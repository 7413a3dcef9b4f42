package dev.baton.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when a follower campaigns (section 9.6).
 *
 * <p>A follower that suspects its leader tells the other voters, with its log position and
 * priority. By the failure timeout, each survivor therefore knows whether it could win and who
 * should, and one of them campaigns without a further round trip or a random delay. A minority
 * never raises its term. No decision here affects safety.
 */
final class PreVote {
  /**
   * A peer's latest suspicion.
   *
   * @param expectedPosition the end of its log once it has the entries that were forwarded to it
   */
  private record Report(
      String name,
      long term,
      Message.Suspicion suspicion,
      LogPosition expectedPosition,
      Stopwatch age) {}

  /** A total order on values that each replica states itself, so all replicas agree on it. */
  private static final Comparator<Report> SUCCESSION =
      Comparator.comparing(Report::expectedPosition)
          .thenComparing(report -> report.suspicion().hasState())
          .thenComparingInt(report -> report.suspicion().priority())
          .thenComparing(Report::name, Comparator.reverseOrder());

  /** The voters of a new shard join at different times, and the last may be the preferred one. */
  private static final int NEW_SHARD_RANK = 5;

  /** The terms after the last commit in which a branch is attempted without a random delay. */
  private static final int MAX_BRANCH_TERM_COUNT = 32;

  private final ReplicaState state;
  private final ReplicaLog log;
  private final Map<String, Report> reportsByName = new TreeMap<>();
  private final Stopwatch sinceBroadcast;
  private final Stopwatch sinceLeaderFailure;
  private final Stopwatch sinceElectable;
  private final Stopwatch sinceStart;
  private final long backoffMillis;

  PreVote(ReplicaState state) {
    this.state = state;
    this.log = state.log;
    sinceBroadcast = new Stopwatch(state.server);
    sinceLeaderFailure = new Stopwatch(state.server);
    sinceElectable = new Stopwatch(state.server);
    sinceStart = Stopwatch.createStarted(state.server);
    backoffMillis = drawBackoffMillis(state);
  }

  /**
   * Among four or more voters, two can each collect a quorum of pre-votes before they hear of each
   * other, and split the vote in every term. From the second term without a leader on, a candidate
   * that has lost therefore waits for a random time (section 3.4).
   *
   * <p>The two sides of an unrecorded move depose each other without losing an election. So after
   * many terms without a commit, every replica that awaits a branch waits for a random time.
   */
  private static long drawBackoffMillis(ReplicaState state) {
    boolean isBranchContested =
        state.getTerm() > state.log.getCommittedPosition().position().term() + MAX_BRANCH_TERM_COUNT
            && (state.log.hasUncommittedBranch()
                || !state.log.getLineage().lossTerms().covers(state.getHardState().lossTerms()));
    boolean hasLostRepeatedly =
        state.server.name.equals(state.getHardState().votedFor())
            && state.getTerm() > state.log.getLastPosition().term() + 1;
    return hasLostRepeatedly || isBranchContested
        ? state.server.random.nextLong(2 * state.options.retryIntervalMillis())
        : 0;
  }

  void recordSuspicion(String senderName, long term, Message.Suspicion suspicion) {
    var age = Stopwatch.createStarted(state.server);
    reportsByName.put(
        senderName, new Report(senderName, term, suspicion, suspicion.lastPosition(), age));
  }

  /** Entries that only extend the log are equivalent to a delayed append of their leader. */
  void storeForwardedEntries(Message.ForwardedEntries forwarded) {
    if (forwarded.previous().equals(log.getLastPosition())) {
      state.storeForeignEntries(forwarded.entries(), forwarded.ageMillis());
      sinceBroadcast.stop();
    }
  }

  /** Returns whether it must be polled again after the next tick. */
  boolean poll(Peer.Health leaderHealth) {
    sinceLeaderFailure.setRunning(leaderHealth == Peer.Health.FAILED);
    if (leaderHealth == Peer.Health.ALIVE) {
      sinceElectable.stop();
      return false;
    }
    reportsByName.values().removeIf(this::isExpired);
    Report ownReport = createOwnReport();
    reportsByName.replaceAll((name, report) -> forwardEntries(report));
    sinceElectable.setRunning(leaderHealth == Peer.Health.FAILED && isElectable());
    // A better successor may be unable to reach a quorum, so it only delays this replica.
    if (sinceElectable.hasReached(getRank(ownReport) * state.options.retryIntervalMillis())) {
      state.role = new Candidate(state);
    } else if (sinceBroadcast.isDue(state.options.heartbeatIntervalMillis())) {
      broadcastSuspicion(ownReport.suspicion());
    }
    return state.isVoter() || !reportsByName.isEmpty();
  }

  private Report createOwnReport() {
    return new Report(
        state.server.name,
        state.getTerm(),
        state.createSuspicion(),
        log.getLastPosition(),
        sinceBroadcast);
  }

  /**
   * A pre-vote answers no request, so only the pair's health shows that its sender would receive
   * one. Campaigns on one-way links would raise the term faster than the others can elect a leader.
   */
  private boolean isExpired(Report report) {
    return report.age().hasReached(state.options.suspicionTimeoutMillis())
        || state.server.getPeer(report.name()).hasFailed();
  }

  private boolean isElectable() {
    return state.isVoter()
        && sinceStart.hasReached(backoffMillis)
        && state.confirmationCheck.admitsLog(log.getLastPosition())
        && log.getConfiguration().hasQuorum(name -> state.isSelf(name) || hasPreVote(name));
  }

  private boolean hasPreVote(String name) {
    Report report = reportsByName.get(name);
    return report != null
        && report.term() == state.getTerm()
        && !log.getLastPosition().isBefore(report.suspicion().lastPosition());
  }

  /** Returns how many retry intervals this replica leaves to better successors. */
  private long getRank(Report ownReport) {
    // Without a sync it would collect the votes, never lead, and block the others until its
    // timeout.
    if (state.server.isDiskStalledFor(state.options.failureTimeoutMillis())) {
      return reportsByName.size() + 1L;
    }
    // Its heartbeats may arrive while its entries do not. It has the longest log, and would win
    // again.
    if (!state.sinceFailedLeadership.isDue(state.options.electionTimeoutMillis())) {
      return reportsByName.size() + 1L;
    }
    if (state.getTerm() == 0
        && reportsByName.size() + 1 < log.getConfiguration().voterNames().size()) {
      return NEW_SHARD_RANK;
    }
    return reportsByName.values().stream()
        .filter(report -> isPossibleSuccessor(report) && SUCCESSION.compare(report, ownReport) > 0)
        .count();
  }

  private boolean isPossibleSuccessor(Report report) {
    return report.term() == state.getTerm()
        && report.suspicion().isVoter()
        && log.getConfiguration().containsVoter(report.name())
        && isTrusted(report.name());
  }

  private boolean isTrusted(String name) {
    return !state.server.getPeer(name).isDistrusted
        || sinceLeaderFailure.hasReached(state.options.replicaTimeoutMillis());
  }

  /**
   * Completes a peer's log if one message suffices, and returns its report. With equal logs, the
   * preferred replica is electable, and the votes commit the last entries.
   */
  private Report forwardEntries(Report report) {
    LogPosition position = report.expectedPosition();
    if (!position.isBefore(log.getLastPosition())
        || !isPossibleSuccessor(report)
        || !log.containsPosition(position)
        || position.index() + 1 < log.getFirstCachedIndex()) {
      return report;
    }
    List<Entry> entries =
        log.listCachedEntries(
            position.index() + 1, log.getLastIndex(), state.options.maxMessageBytes());
    if (entries.getLast().index() < log.getLastIndex()) {
      return report;
    }
    long ageMillis = state.server.getMonotonicMillis() - state.lastForeignEntryMillis;
    state.sendMessage(report.name(), new Message.ForwardedEntries(position, entries, ageMillis));
    return new Report(
        report.name(), report.term(), report.suspicion(), log.getLastPosition(), report.age());
  }

  private void broadcastSuspicion(Message.Suspicion suspicion) {
    var recipientNames = new TreeSet<String>();
    if (state.isVoter()) {
      recipientNames.addAll(log.getConfiguration().listAllVoters());
    }
    // The local log may lack the change that made the sender, or this replica, a voter.
    reportsByName.values().stream()
        .filter(report -> report.suspicion().isVoter())
        .forEach(report -> recipientNames.add(report.name()));
    for (String name : recipientNames) {
      if (!state.isSelf(name) && isTrusted(name)) {
        state.sendMessage(name, suspicion);
        sinceBroadcast.restart();
      }
    }
  }
}
