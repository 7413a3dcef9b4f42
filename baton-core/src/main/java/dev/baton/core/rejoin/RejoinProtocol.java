package dev.baton.core.rejoin;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may take part in its Raft group.
 *
 * <p>Every vote and acknowledgement that the replica may have forgotten is reflected in the term or
 * log of the peer that received it. The highest term and log position of all other voters, the
 * floor, therefore cover them. The peer with the highest position defines who the voters are,
 * unless its log ends before the local committed index.
 *
 * <p>A voter whose removal is known to be committed is not asked. It cannot count a forgotten
 * acknowledgement, because it proposes nothing after the entry that removes it.
 *
 * <p>A log that ends before a completed move names outdated voters, and is never the floor. If the
 * move was lost with two logs, one voter appends the assigned voters once that is accepted.
 *
 * <p>If two voters have lost records, the floor may lack what they committed together. They then
 * wait until an operator accepts the loss. A store that is ahead of every log then becomes the
 * floor. Beside a log without lost records, such a store becomes the floor at once.
 */
public final class RejoinProtocol {
  // One round is not enough. After follower F has answered, the leader can commit an entry with the
  // acknowledgement of F and a forgotten one of this replica, crash before it syncs the entry
  // itself, and answer without it. F reports that entry in the second round.
  private static final int QUERY_ROUND_COUNT = 2;

  private final String nodeName;
  private final boolean diskCurrent;
  private final LongSupplier nonceGenerator;
  private final Set<String> knownNames = new LinkedHashSet<>();
  private final Map<String, PeerAnswer> answersByName = new LinkedHashMap<>();
  private final Map<String, LogPosition> storePositionsByName = new HashMap<>();
  private LogPosition localPosition = LogPosition.EMPTY;
  private boolean storeSelected;
  private boolean storeCovered;
  private boolean configurationRequired;
  private VoterAssignment lastAssignment = new VoterAssignment(List.of(), LogPosition.EMPTY);
  private Map<String, Long> lastLocalIndexByVoter = Map.of();
  private Map<String, Long> lastDeletedIndexByVoter = Map.of();
  private int completedRoundCount;
  private long nonce;
  private long floorTerm;
  private long localCommittedIndex;
  private LogPosition lastMovePosition = LogPosition.EMPTY;
  private long localTerm;
  private boolean recordsLost;
  private Set<String> lostVoterNames = Set.of();
  private Set<String> acceptedVoterNames = Set.of();
  private List<String> answeredVoterNames = List.of();
  private LossTerms lossTerms = LossTerms.NONE;

  /**
   * Starts the first query round.
   *
   * @param voterNames the voters according to the configuration, which may be out of date
   * @param diskCurrent whether the marker or an operator states that the disk has lost nothing. If
   *     false, the caller has deleted the marker.
   * @param nonceGenerator returns values that no earlier process of this node has used
   */
  public RejoinProtocol(
      String nodeName, List<String> voterNames, boolean diskCurrent, LongSupplier nonceGenerator) {
    this.nodeName = nodeName;
    this.diskCurrent = diskCurrent;
    this.nonceGenerator = nonceGenerator;
    knownNames.addAll(voterNames);
    startRound();
  }

  /**
   * Records the voters that the local disk names.
   *
   * @param lastIndexByVoter as in {@link PeerAnswer}. An index above {@code lastLogIndex} refers to
   *     an entry that this replica deleted when it was removed.
   */
  public void recordLocalVoters(Map<String, Long> lastIndexByVoter, long lastLogIndex) {
    knownNames.addAll(lastIndexByVoter.keySet());
    lastLocalIndexByVoter = Map.copyOf(lastIndexByVoter);
    lastDeletedIndexByVoter =
        Map.copyOf(Maps.filterValues(lastIndexByVoter, index -> index > lastLogIndex));
  }

  /** Adds the voters of {@code assignment} to the queried peers, and raises the minimum floor. */
  public void recordAssignment(VoterAssignment assignment) {
    lastAssignment = assignment;
    knownNames.addAll(assignment.voterNames());
    recordMove(assignment.lastMovePosition());
  }

  /**
   * Sets the highest index that the local disk records as committed, which holds for an old disk
   * too.
   */
  public void recordLocalCommittedIndex(long committedIndex) {
    localCommittedIndex = committedIndex;
  }

  /** Records that the local log was found empty, damaged or rolled back. */
  public void recordLocalLoss() {
    recordsLost = true;
  }

  /**
   * Records the position of the store of a voter that has not joined, this one included.
   *
   * @param position {@link LogPosition#EMPTY} unless the store is ahead of that voter's log, or
   *     null if the voter did not report it
   */
  public void recordStorePosition(String voterName, @Nullable LogPosition position) {
    storeSelected = false;
    configurationRequired = false;
    if (position == null) {
      storePositionsByName.remove(voterName);
    } else {
      storePositionsByName.put(voterName, position);
    }
  }

  /** Returns whether the local log must restart at the local store. */
  public boolean isStoreSelected() {
    return storeSelected;
  }

  /** Returns whether the entries that remain after the loss include those of the local store. */
  public boolean isStoreCovered() {
    return storeCovered;
  }

  /**
   * Returns whether the loss of the last move is accepted, and this replica must append the
   * assigned voters to the longest log, in a term after {@link #getHighestTerm}.
   */
  public boolean isConfigurationRequired() {
    return configurationRequired;
  }

  /** Returns the copy that raises the local log to the floor, or null if it has reached it. */
  public RejoinAction.@Nullable CopyLog findRequiredCopy() {
    Map.Entry<String, PeerAnswer> holder = findFloorHolder();
    return holder != null && localPosition.isBefore(holder.getValue().position())
        ? new RejoinAction.CopyLog(holder.getKey(), holder.getValue().position())
        : null;
  }

  /** Returns whether every query round has ended. */
  public boolean hasFloor() {
    return !isAwaitingAnswers(nonce);
  }

  /** Returns the voters that have lost records, if the replica waits for {@link #acceptLoss}. */
  public Set<String> getLostVoterNames() {
    return lostVoterNames;
  }

  /** Gives up the writes that only the current {@link #getLostVoterNames} held. */
  public void acceptLoss() {
    if (!lostVoterNames.isEmpty()) {
      acceptedVoterNames = lostVoterNames;
      lostVoterNames = Set.of();
      lossTerms = lossTerms.mergeWith(new LossTerms(getHighestTerm(), 0));
    }
  }

  /** Returns what the {@link #getAnsweredVoterNames} must have saved before this replica joins. */
  public LossTerms getLossTerms() {
    return lossTerms;
  }

  /** Returns the other voters whose answers define the floor. */
  public List<String> getAnsweredVoterNames() {
    return answeredVoterNames;
  }

  /** Returns the next step, given the replica's durable term, vote and last log position. */
  public RejoinAction getNextAction(long term, boolean hasVoted, LogPosition syncedPosition) {
    localTerm = term;
    localPosition = syncedPosition;
    if (diskCurrent) {
      return new RejoinAction.Join();
    }
    if (isAwaitingAnswers(nonce)) {
      return new RejoinAction.QueryPeers(nonce, excludeSelf(knownNames));
    }
    if (term < floorTerm || (term == floorTerm && !hasVoted)) {
      return new RejoinAction.AdoptTerm(floorTerm);
    }
    RejoinAction.CopyLog copy = findRequiredCopy();
    if (copy != null) {
      return copy;
    }
    // Invariant: a majority of the voters records a completed removal as committed. This disk may
    // have been one of them before it was rolled back.
    if (localCommittedIndex < getCommittedIndex()) {
      return new RejoinAction.SaveCommittedIndex(getCommittedIndex());
    }
    return new RejoinAction.Join();
  }

  /** Returns whether the round with {@code roundNonce} is still open. */
  public boolean isAwaitingAnswers(long roundNonce) {
    return roundNonce == nonce && completedRoundCount < QUERY_ROUND_COUNT;
  }

  /** Records a peer's answer, unless its round has ended. */
  public void recordAnswer(String peerName, long answerNonce, PeerAnswer answer) {
    if (!isAwaitingAnswers(answerNonce)) {
      return;
    }
    answersByName.put(peerName, answer);
    knownNames.addAll(answer.lastIndexByVoter().keySet());
    floorTerm = Math.max(floorTerm, answer.term());
    recordMove(answer.lastMovePosition());
    if (hasRequiredAnswers() && ++completedRoundCount < QUERY_ROUND_COUNT) {
      startRound();
    }
  }

  /**
   * Discards the floor, because its holder is unreachable or has truncated that part of its log.
   */
  public void recordCopyFailure() {
    completedRoundCount = 0;
    startRound();
  }

  private void recordMove(LogPosition position) {
    if (lastMovePosition.isBefore(position)) {
      lastMovePosition = position;
    }
  }

  private boolean hasRequiredAnswers() {
    lostVoterNames = Set.of();
    storeSelected = false;
    configurationRequired = false;
    Map.Entry<String, PeerAnswer> holder = findFloorHolder();
    LogPosition floor = getFloor();
    if (floor.isBefore(lastMovePosition)) {
      assessLossOfMove();
      return false;
    }
    // A voter that was removed before a committed index may never answer again, although a peer
    // with an older snapshot still names it.
    long committedIndex = getCommittedIndex();
    Collection<String> voterNames;
    if (holder == null) {
      voterNames = knownNames;
    } else if (floor.index() < localCommittedIndex) {
      // The peers may be unable to catch up first, because a witness cannot supply a state.
      voterNames =
          Maps.filterValues(lastLocalIndexByVoter, index -> index >= committedIndex).keySet();
    } else {
      voterNames = holder.getValue().listVotersFrom(committedIndex);
    }
    List<PeerAnswer> voterAnswers =
        voterNames.stream().map(answersByName::get).filter(Objects::nonNull).toList();
    if (voterNames.contains(nodeName)) {
      var requiredNames = new HashSet<>(voterNames);
      // A removed voter has deleted its log, and may be the only one that knows its successor.
      voterAnswers.stream()
          .filter(answer -> !answer.joined())
          .forEach(answer -> requiredNames.addAll(answer.listVotersFrom(committedIndex)));
      // This replica can be that removed voter, if the floor holder has missed the removal.
      requiredNames.addAll(
          Maps.filterValues(lastDeletedIndexByVoter, index -> index >= committedIndex).keySet());
      return answersByName.keySet().containsAll(excludeSelf(requiredNames))
          && assessLoss(voterNames);
    }
    // A committed change that added this node would be known to one member of any majority that has
    // forgotten nothing. A node that is no voter has nothing to forget.
    return 2 * voterAnswers.stream().filter(PeerAnswer::joined).count() > voterNames.size();
  }

  /** Returns whether the answers of all other {@code voterNames} let this voter join. */
  private boolean assessLoss(Collection<String> voterNames) {
    Map<String, PeerAnswer> voterAnswers = Maps.filterKeys(answersByName, voterNames::contains);
    if (!assessIntactStores(voterAnswers)) {
      return false;
    }
    SortedSet<String> lostNames = listLostVoters(voterNames);
    Map.Entry<String, PeerAnswer> holder = findFloorHolder();
    // The two ends of a move are in no majority together, and one region's loss takes both.
    boolean isMajorityLost =
        recordsLost
            && lostNames.size() > 1
            && (holder == null || !holder.getValue().movingVoterNames().containsAll(lostNames));
    // The logs of a new shard are empty too, but it has had no election.
    if (isMajorityLost && getHighestTerm() > 0 && !assessAcceptance(lostNames)) {
      return false;
    }
    answeredVoterNames = List.copyOf(voterAnswers.keySet());
    // Each commit is on two disks, so two that are current hold all of them between them.
    if (completedRoundCount == QUERY_ROUND_COUNT - 1
        && Maps.filterValues(voterAnswers, PeerAnswer::joined).size() < 2) {
      lossTerms = lossTerms.mergeWith(new LossTerms(0, getHighestTerm()));
    }
    return true;
  }

  /**
   * Returns false while the store of a voter without lost records is ahead of every log, as in a
   * copy of a running server's files. The newest such store then becomes its voter's snapshot,
   * unless two voters may have committed other entries. The store of {@link
   * #findLostLongestLogHolder} counts too.
   */
  private boolean assessIntactStores(Map<String, PeerAnswer> voterAnswers) {
    if (Maps.filterValues(voterAnswers, PeerAnswer::joined).size() >= 2) {
      return true;
    }
    String holderName = findLostLongestLogHolder(voterAnswers);
    if (holderName != null && !storePositionsByName.containsKey(holderName)) {
      return false;
    }
    LogPosition storePosition =
        recordsLost && !nodeName.equals(holderName)
            ? LogPosition.EMPTY
            : storePositionsByName.getOrDefault(nodeName, LogPosition.EMPTY);
    LogPosition lastStorePosition =
        voterAnswers.entrySet().stream()
            .filter(entry -> !entry.getValue().recordsLost() || entry.getKey().equals(holderName))
            .map(Map.Entry::getKey)
            .map(name -> storePositionsByName.getOrDefault(name, LogPosition.EMPTY))
            .reduce(storePosition, LogPosition::selectLater);
    boolean isStoreAhead =
        LogPosition.selectLater(getFloor(), localPosition).isBefore(lastStorePosition);
    storeSelected = isStoreAhead && storePosition.equals(lastStorePosition);
    return !isStoreAhead;
  }

  /**
   * Returns the only voter with lost records if its log is longer than every other, or else null.
   * Its store may be the only state for the entries that this log has released.
   */
  private @Nullable String findLostLongestLogHolder(Map<String, PeerAnswer> voterAnswers) {
    var positionsByName = new HashMap<>(Maps.transformValues(voterAnswers, PeerAnswer::position));
    positionsByName.put(nodeName, localPosition);
    var lostNames =
        new TreeSet<>(Maps.filterValues(voterAnswers, PeerAnswer::recordsLost).keySet());
    if (recordsLost) {
      lostNames.add(nodeName);
    }
    if (lostNames.size() != 1) {
      return null;
    }
    LogPosition lostPosition = Objects.requireNonNull(positionsByName.remove(lostNames.first()));
    return positionsByName.values().stream().allMatch(position -> position.isBefore(lostPosition))
        ? lostNames.first()
        : null;
  }

  /** The last move was on two disks of the assigned voters, and no peer's log has it. */
  private void assessLossOfMove() {
    List<String> voterNames = lastAssignment.voterNames();
    SortedSet<String> lostNames = listLostVoters(voterNames);
    if (!recordsLost) {
      lostNames.remove(nodeName);
    }
    // A copy that is restored with a reboot reports no loss, but the missing move proves one.
    if (lostNames.size() < 2 && localPosition.isBefore(lastMovePosition)) {
      lostNames.addAll(voterNames);
      lostNames.removeAll(Maps.filterValues(answersByName, PeerAnswer::joined).keySet());
    }
    if (lostNames.contains(nodeName)
        && lostNames.size() > 1
        && lastAssignment.lastMovePosition().equals(lastMovePosition)
        && voterNames.contains(nodeName)
        && answersByName.keySet().containsAll(excludeSelf(voterNames))) {
      floorTerm = Math.max(floorTerm, lastMovePosition.term());
      // Only one voter writes, because two could write different entries with one term and index.
      configurationRequired =
          assessAcceptance(lostNames)
              && lostNames.getFirst().equals(nodeName)
              && localPosition.isBefore(lastMovePosition);
    }
  }

  /** Returns this node, and those of {@code voterNames} that have reported lost records. */
  private SortedSet<String> listLostVoters(Collection<String> voterNames) {
    var lostNames =
        new TreeSet<>(Maps.filterValues(answersByName, PeerAnswer::recordsLost).keySet());
    lostNames.retainAll(voterNames);
    lostNames.add(nodeName);
    return lostNames;
  }

  /** Returns whether the shard may continue from the longest log without the lost records. */
  private boolean assessAcceptance(Set<String> lostNames) {
    boolean isAccepted = acceptedVoterNames.containsAll(lostNames);
    if (!isAccepted) {
      lostVoterNames = lostNames;
    }
    return assessStores(lostNames, isAccepted) && isAccepted;
  }

  /**
   * Returns whether no store of {@code lostNames} is ahead of every log. Until then none of them
   * joins, so nothing is committed while the newest store becomes its voter's snapshot.
   */
  private boolean assessStores(Set<String> lostNames, boolean isAccepted) {
    if (!storePositionsByName.keySet().containsAll(lostNames)) {
      return false;
    }
    LogPosition lastLogPosition = LogPosition.selectLater(getFloor(), localPosition);
    LogPosition lastPosition =
        Maps.filterKeys(storePositionsByName, lostNames::contains).values().stream()
            .reduce(lastLogPosition, LogPosition::selectLater);
    LogPosition storePosition = storePositionsByName.getOrDefault(nodeName, LogPosition.EMPTY);
    boolean isStoreAhead = lastLogPosition.isBefore(lastPosition);
    storeSelected = isAccepted && isStoreAhead && storePosition.equals(lastPosition);
    storeCovered =
        storePosition.index() > 0
            && storePosition.index() <= lastPosition.index()
            && !(isStoreAhead && storePosition.equals(lastPosition));
    return !isStoreAhead;
  }

  private LogPosition getFloor() {
    Map.Entry<String, PeerAnswer> holder = findFloorHolder();
    return holder == null ? LogPosition.EMPTY : holder.getValue().position();
  }

  public long getHighestTerm() {
    return Math.max(localTerm, floorTerm);
  }

  private long getCommittedIndex() {
    return answersByName.values().stream()
        .mapToLong(PeerAnswer::committedIndex)
        .reduce(localCommittedIndex, Math::max);
  }

  /** Returns the answer with the highest position, or null if every log is empty. */
  private Map.@Nullable Entry<String, PeerAnswer> findFloorHolder() {
    Map.Entry<String, PeerAnswer> holder = null;
    LogPosition floor = LogPosition.EMPTY;
    for (Map.Entry<String, PeerAnswer> entry : answersByName.entrySet()) {
      if (floor.isBefore(entry.getValue().position())) {
        floor = entry.getValue().position();
        holder = entry;
      }
    }
    return holder;
  }

  private List<String> excludeSelf(Collection<String> names) {
    return names.stream().filter(name -> !name.equals(nodeName)).toList();
  }

  private void startRound() {
    nonce = nonceGenerator.getAsLong();
    answersByName.clear();
  }
}
