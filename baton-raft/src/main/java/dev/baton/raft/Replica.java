package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's member of a shard's Raft group. It belongs to the thread that owns its {@link
 * RaftServer}, and the effects of a call appear in that server's next output.
 */
public final class Replica {
  private final ReplicaState state;
  private final Consumer<Replica> changeListener;
  private final CopySource copySource;
  private final MessageDispatcher dispatcher;
  private boolean isRemoved;

  Replica(ReplicaState state, Consumer<Replica> changeListener) {
    this.state = state;
    this.changeListener = changeListener;
    copySource = new CopySource(state);
    dispatcher = new MessageDispatcher(state, copySource);
  }

  public int getShard() {
    return state.shard;
  }

  /**
   * Appends an entry if this replica leads in {@code expectedTerm}. Accepted entries are committed
   * in order, but those after some point are lost if the leadership ends.
   *
   * <p>The proposal's time is the latest {@code nowMillis} that the server was given. A lease that
   * the entry grants must not count from a later time.
   */
  public RequestResult proposeEntry(long expectedTerm, Payload payload) {
    checkArgument(!(payload instanceof Configuration), "Use changeVoters for payload=%s", payload);
    markChanged();
    return state.role instanceof Leader leader && state.getTerm() == expectedTerm
        ? leader.proposeEntry(payload)
        : RequestResult.NOT_LEADER;
  }

  /**
   * Starts a linearizable read on a leader or follower, and returns its ID for {@link
   * Event.ReadsConfirmed}. It is retried across elections, so the caller needs its own deadline.
   */
  public long requestRead() {
    markChanged();
    return state.reads.addRead();
  }

  /** Pauses proposals, and asks {@code targetName} to campaign once it holds every entry. */
  public RequestResult transferLeadership(String targetName) {
    markChanged();
    return state.role instanceof Leader leader
        ? leader.transferLeadership(targetName)
        : RequestResult.NOT_LEADER;
  }

  /** Makes a follower that is a voter campaign at once, without pre-votes. */
  public void startElection() {
    markChanged();
    if (state.role instanceof Follower follower && !state.startCheck.isPending()) {
      follower.startElection();
    }
  }

  /** Ends a leadership or candidacy. The other voters start an election without a timeout. */
  public void stepDown() {
    markChanged();
    if (getClaimedTerm() != 0) {
      state.becomeFollower();
    }
  }

  /**
   * Starts a change to {@code voterNames}, which ends with {@link Event.VotersChanged}. It must be
   * repeated on each new leader. Passing the current voters cancels a change that is not in the
   * log.
   */
  public RequestResult changeVoters(List<String> voterNames) {
    checkArgument(!voterNames.isEmpty(), "voterNames must not be empty");
    markChanged();
    return state.role instanceof Leader leader
        ? leader.changeVoters(new Configuration(voterNames))
        : RequestResult.NOT_LEADER;
  }

  /**
   * Sets the preference among successors. The reachable voter with the highest value is elected.
   */
  public void setPriority(int priority) {
    markChanged();
    state.priority = priority;
  }

  /** While this replica leads, it sends {@code followerName} neither entries nor a snapshot. */
  public void setSuspendedFollower(@Nullable String followerName) {
    if (!Objects.equals(followerName, state.suspendedFollowerName)) {
      markChanged();
      state.suspendedFollowerName = followerName;
    }
  }

  /** Makes this replica a witness, or ends that. */
  public void setHasState(boolean hasState) {
    markChanged();
    state.hasState = hasState;
  }

  /** Passes on a copy of the membership record. It replaces the previous one. */
  public void updateAssignment(Assignment assignment) {
    markChanged();
    state.assignment = assignment;
  }

  /**
   * Records that only an operator's statement made the log current. The next leader that this
   * replica follows starts a branch, so that a wrong statement cannot mix two logs.
   */
  public void recordDiskConfirmation() {
    markChanged();
    long lastTerm = Math.max(state.log.getLastPosition().term(), 1);
    state.saveHardState(state.getHardState().withLoss(new LossTerms(0, 0, lastTerm)));
    state.confirmationCheck.start();
  }

  /**
   * Returns whether the synced log holds the entry at {@code position} as committed, or has
   * released it. Only then may a peer's store at that position replace the local one.
   */
  public boolean hasCommitted(LineagePosition position) {
    // The branch that excludes a lost entry may not have arrived. A store without a lineage is from
    // release 0.1.0, and its term is an estimate.
    boolean hasSameTerm =
        position.lineage().branches().isEmpty() || state.log.coversPosition(position.position());
    return position.position().index()
            <= Math.min(state.log.getCommitIndex(), state.log.getSyncedIndex())
        && hasSameTerm
        && !state.log.getLineage().excludes(position);
  }

  /**
   * Lets the shard continue from the surviving log, and returns whether it was waiting for that.
   */
  public boolean acceptLoss() {
    markChanged();
    return state.role instanceof Rejoiner rejoiner && rejoiner.acceptLoss();
  }

  /** Records that the caller's durable state includes the entries up to {@code index}. */
  public void saveSnapshot(long index, long storeIndex) {
    markChanged();
    state.log.saveSnapshot(index, storeIndex);
  }

  /**
   * Stops reading the entries up to {@code index}, which a synced snapshot must cover. So that a
   * witness's acknowledgement counts as a copy, two voters' states must include them.
   */
  public void releaseEntries(long index) {
    markChanged();
    state.log.releaseEntries(index);
  }

  /** Answers {@link Event.EntriesRequested}. Entries that were replaced meanwhile are ignored. */
  public void supplyEntries(List<Entry> entries) {
    markChanged();
    state.loader.acceptEntries(entries);
    copySource.resumeCopies();
  }

  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        state.hasJoined(),
        state.hasState,
        state.role instanceof Rejoiner rejoiner && rejoiner.isAwaitingLossAcceptance(),
        listConflictingNames(),
        state.getTerm(),
        state.role.getLeaderName(),
        state.log.getCommittedPosition(),
        state.log.getLastPosition(),
        state.log.getConfiguration(),
        state.log.getCachedBytes(),
        state.role instanceof Leader leader ? leader.listFollowers() : List.of());
  }

  private List<String> listConflictingNames() {
    List<String> names = state.divergenceDetector.listConflictingNames();
    return names.isEmpty() && state.hasJoined() && state.role.getLeaderName() == null
        ? state.missedBranch.listOverdueHolderNames()
        : names;
  }

  void receiveMessage(String senderName, Message message) {
    markChanged();
    try {
      if (!(state.role instanceof Stopped)) {
        dispatcher.dispatchMessage(senderName, message);
      }
    } catch (RuntimeException e) {
      state.stopReplica(new Event.ReplicaFailed(state.shard, e));
    }
  }

  /** Produces the output, and returns whether the replica waits for a timeout. */
  boolean poll() {
    try {
      return !(state.role instanceof Stopped) && state.poll();
    } catch (RuntimeException e) {
      state.stopReplica(new Event.ReplicaFailed(state.shard, e));
      return false;
    }
  }

  boolean isAwaitingSync() {
    return state.isAwaitingSync();
  }

  /** Returns the term in which this replica leads or campaigns, or 0. */
  long getClaimedTerm() {
    return state.role instanceof Leader || state.role instanceof Candidate ? state.getTerm() : 0;
  }

  void markRemoved() {
    isRemoved = true;
  }

  private void markChanged() {
    checkState(!isRemoved, "The replica of shard=%s has been removed", state.shard);
    changeListener.accept(this);
  }
}
