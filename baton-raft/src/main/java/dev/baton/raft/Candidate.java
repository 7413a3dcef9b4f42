package dev.baton.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Collects the votes of one term (section 3.4).
 *
 * <p>The requests leave before the candidate's own vote is synced, so that all syncs of an election
 * overlap. After a crash it can therefore campaign in the same term with a shorter log, and must
 * not count the votes for the earlier campaign.
 */
final class Candidate implements Role {
  private final ReplicaState state;
  private final long campaignId;
  private final Map<String, Message.VoteResponse> responsesByName = new HashMap<>();

  /** The voters that had given their vote to a rival, and would now give it to this replica. */
  private final Set<String> preVoterNames = new HashSet<>();

  private final Stopwatch sinceStart;
  private final Stopwatch sinceRequest;

  /** Enters the next term. */
  Candidate(ReplicaState state) {
    this.state = state;
    campaignId = state.server.generateId();
    sinceStart = Stopwatch.createStarted(state.server);
    sinceRequest = new Stopwatch(state.server);
    state.saveHardState(state.getHardState().withVote(state.getTerm() + 1, state.server.name));
  }

  void recordVote(String voterName, Message.VoteResponse response) {
    if (response.campaignId() == campaignId && !hasVote(voterName)) {
      responsesByName.put(voterName, response);
    }
  }

  /**
   * Ends a split vote whose deciding voter has a stalled disk: this replica campaigns again, or
   * lets a voter with a later log do so. Otherwise each split would last for the election timeout.
   */
  void recordSuspicion(String voterName, Message.Suspicion suspicion) {
    if (!responsesByName.containsKey(voterName)
        || !sinceStart.hasReached(state.options.retryIntervalMillis())) {
      return;
    }
    if (!state.log.getLastPosition().isBefore(suspicion.lastPosition())) {
      preVoterNames.add(voterName);
    } else if (!state.server.getPeer(voterName).isDistrusted) {
      state.sendMessage(voterName, state.createSuspicion());
    }
  }

  @Override
  public boolean poll() {
    Configuration configuration = state.log.getConfiguration();
    Configuration branchVoters = isBranchPending() ? state.getBranchVoters() : configuration;
    Predicate<Predicate<String>> hasQuorums =
        condition -> configuration.hasQuorum(condition) && branchVoters.hasQuorum(condition);
    if (!state.confirmationCheck.admitsLog(state.log.getLastPosition())) {
      state.becomeFollower();
    } else if (hasQuorums.test(this::hasVote) && state.arePromisesSynced()) {
      var leader = new Leader(state);
      state.role = leader;
      leader.startTerm(responsesByName, mergeLossTerms());
    } else if (!hasQuorums.test(this::isVotePossible)
        || sinceStart.hasReached(state.options.electionTimeoutMillis())) {
      if (configuration.hasQuorum(this::isVotePossible)
          && !branchVoters.hasQuorum(this::isVotePossible)) {
        // Pre-votes ask no branch voter, so a successor that reaches them must campaign first.
        state.sinceFailedLeadership.restart();
      }
      state.becomeFollower();
    } else if (state.arePromisesSynced() && hasQuorums.test(this::hasVoteOrPreVote)) {
      state.role = new Candidate(state);
    } else if (sinceRequest.isDue(state.options.retryIntervalMillis())) {
      sinceRequest.restart();
      var names = new LinkedHashSet<>(configuration.listAllVoters());
      names.addAll(branchVoters.listAllVoters());
      for (String name : names) {
        if (!state.isSelf(name) && !responsesByName.containsKey(name)) {
          state.sendMessage(name, new Message.VoteRequest(campaignId, state.log.getLastPosition()));
        }
      }
    }
    return true;
  }

  /** Returns whether this replica, as the leader, would have to commit a branch. */
  private boolean isBranchPending() {
    return state.log.hasUncommittedBranch()
        || !state.log.getLineage().lossTerms().covers(mergeLossTerms());
  }

  /** After a loss, every quorum has a voter that knows of it. See {@link Rejoiner}. */
  private LossTerms mergeLossTerms() {
    return responsesByName.values().stream()
        .map(Message.VoteResponse::lossTerms)
        .reduce(state.getHardState().lossTerms(), LossTerms::mergeWith);
  }

  private boolean hasVoteOrPreVote(String name) {
    return hasVote(name) || preVoterNames.contains(name);
  }

  private boolean hasVote(String name) {
    Message.VoteResponse response = responsesByName.get(name);
    return state.isSelf(name) || (response != null && response.isGranted());
  }

  private boolean isVotePossible(String name) {
    return hasVote(name)
        || (!responsesByName.containsKey(name) && !state.server.getPeer(name).hasFailed());
  }
}
