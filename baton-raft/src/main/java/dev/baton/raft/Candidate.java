package dev.baton.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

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
    if (configuration.hasQuorum(this::hasVote) && state.arePromisesSynced()) {
      var leader = new Leader(state);
      state.role = leader;
      leader.startTerm(responsesByName);
    } else if (!configuration.hasQuorum(this::isVotePossible)
        || sinceStart.hasReached(state.options.electionTimeoutMillis())) {
      state.becomeFollower();
    } else if (canWinNextTerm(configuration)) {
      state.role = new Candidate(state);
    } else if (sinceRequest.isDue(state.options.retryIntervalMillis())) {
      sinceRequest.restart();
      for (String name : configuration.listAllVoters()) {
        if (!state.isSelf(name) && !responsesByName.containsKey(name)) {
          state.sendMessage(name, new Message.VoteRequest(campaignId, state.log.getLastPosition()));
        }
      }
    }
    return true;
  }

  private boolean canWinNextTerm(Configuration configuration) {
    return state.arePromisesSynced()
        && configuration.hasQuorum(name -> hasVote(name) || preVoterNames.contains(name));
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
