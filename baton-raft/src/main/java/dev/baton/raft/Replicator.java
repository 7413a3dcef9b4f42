package dev.baton.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pipeline to one follower (section 10.2.2). Entries leave before the leader's own sync.
 * A timeout sends only a probe, and only a rejection makes it send entries again.
 */
final class Replicator {
  private static final long UNKNOWN = -1;

  final String name;

  private final ReplicaState state;
  private final ReplicaLog log;
  private final ByteWindow inflightEntries;
  private final Stopwatch sinceSend;
  private final Stopwatch sinceUnansweredSend;

  /** Runs while the follower acknowledges only entries that others have committed. */
  private final Stopwatch sinceOutpaced;

  /** The follower has synced the leader's entries up to here. Invariant: matchIndex < nextIndex. */
  private long matchIndex;

  private long nextIndex;

  /** Increases at each rewind, so that one lost message causes one rewind. */
  private long generation;

  private long sentCommitIndex;
  private long confirmedCommitIndex = UNKNOWN;
  private long sentReadRound;
  private long confirmedReadRound;
  private boolean hasState;

  /** The hint of the last rejection since the last response. */
  private @Nullable LogPosition lastHint;

  /** The follower is rejoining, or may return with another disk, so entries await its response. */
  private boolean isProbing;

  Replicator(ReplicaState state, String name) {
    this.state = state;
    this.log = state.log;
    this.name = name;
    nextIndex = log.getLastIndex() + 1;
    inflightEntries = new ByteWindow(state.options.maxInflightBytes());
    sinceSend = new Stopwatch(state.server);
    sinceOutpaced = new Stopwatch(state.server);
    sinceUnansweredSend = new Stopwatch(state.server);
  }

  long getMatchIndex() {
    return matchIndex;
  }

  boolean hasSentAllEntries() {
    return !isProbing && nextIndex > log.getLastIndex();
  }

  long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  /** The follower has saved every change of voters up to this index as committed. */
  long getConfirmedCommitIndex() {
    return confirmedCommitIndex;
  }

  boolean hasState() {
    return hasState;
  }

  boolean isActive() {
    return !state.server.getPeer(name).hasFailed()
        && !sinceUnansweredSend.hasReached(state.options.replicaTimeoutMillis());
  }

  ReplicaStatus.FollowerStatus getStatus() {
    return new ReplicaStatus.FollowerStatus(name, matchIndex, isActive(), hasState);
  }

  /** Probes the follower until it responds. */
  void invalidateStatus(boolean hasState) {
    confirmedCommitIndex = UNKNOWN;
    this.hasState = hasState;
  }

  void awaitRejoin() {
    invalidateStatus(/* hasState= */ false);
    isProbing = true;
  }

  /** Sends each entry at once, until the other followers are faster again. */
  void endBatching() {
    sinceOutpaced.stop();
  }

  void handleResponse(Message.AppendResponse response) {
    checkState(
        response.syncedIndex() <= log.getLastIndex(),
        "follower=%s acknowledged index=%s beyond lastIndex=%s",
        name,
        response.syncedIndex(),
        log.getLastIndex());
    sinceUnansweredSend.stop();
    if (response.syncedIndex() > matchIndex) {
      matchIndex = response.syncedIndex();
      sinceOutpaced.setRunning(matchIndex <= log.getCommitIndex());
    }
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    inflightEntries.releaseEntries(matchIndex);
    confirmedCommitIndex = Math.max(confirmedCommitIndex, response.commitIndex());
    confirmedReadRound = Math.max(confirmedReadRound, response.readRound());
    hasState = response.hasState();
    lastHint = null;
    isProbing = false;
  }

  void handleRejection(Message.AppendRejection rejection) {
    if (rejection.generation() == generation) {
      // A repeated hint shows that the probes arrive, and the entries do not.
      if (!rejection.hint().equals(lastHint)) {
        sinceUnansweredSend.stop();
      }
      lastHint = rejection.hint();
      isProbing = false;
      rewindPipeline(rejection.hint());
    }
  }

  /** Continues after the last entry that may be in a log that holds {@code hint}. */
  void rewindPipeline(LogPosition hint) {
    generation++;
    nextIndex = log.findPossibleMatch(hint) + 1;
    // The log of a learner that has lost its disk can end before its acknowledgements.
    matchIndex = Math.min(matchIndex, nextIndex - 1);
    // The earlier entries still count, because the follower keeps them in memory until its sync.
    inflightEntries.truncateSuffix(nextIndex - 1);
  }

  /** Sends what is due, and returns whether it must be polled again after the next tick. */
  boolean poll(long readRound) {
    if (state.server.getPeer(name).hasFailed()) {
      sinceUnansweredSend.stop();
      isProbing |= matchIndex < log.getLastIndex();
      return false;
    }

    boolean sendsData = !isProbing && !name.equals(state.suspendedFollowerName);
    if (sendsData && nextIndex <= log.getBaseIndex() && state.hasState) {
      // A witness sends none: the follower would give up its state for one that nobody may have.
      state.sendMessage(name, new Message.InstallSnapshot(log.getSnapshot()));
      nextIndex = log.getSnapshot().position().index() + 1;
      sinceSend.restart();
    }
    boolean isDeferred = isSendDeferred();
    if (sendsData && !isDeferred) {
      sendEntries(readRound);
    }
    // A witness is probed until it reports its state.
    boolean isSettled =
        matchIndex == log.getLastIndex()
            && confirmedCommitIndex >= log.getCommitIndex()
            && confirmedReadRound == readRound
            && hasState;
    // Under load the commit index travels with the next entry, so it waits for one.
    long intervalMillis =
        sentCommitIndex < log.getCommitIndex()
            ? state.options.heartbeatIntervalMillis()
            : state.options.retryIntervalMillis();
    if (!isDeferred
        && (sentReadRound < readRound || (!isSettled && sinceSend.isDue(intervalMillis)))) {
      sendAppend(List.of(), readRound);
    }
    return !isSettled;
  }

  /**
   * No commit waits for the slower follower, so it gets fewer and larger messages, and needs fewer
   * syncs. A committed entry is not deferred, because a read may wait for it.
   */
  private boolean isSendDeferred() {
    return !state.server.isBatchDue
        && sinceOutpaced.hasReached(state.options.retryIntervalMillis())
        && nextIndex > log.getCommitIndex()
        && nextIndex >= log.getFirstCachedIndex();
  }

  private void sendEntries(long readRound) {
    // A learner cannot campaign. With a later log than the voters', it would refuse its vote to one
    // that holds an earlier leader's joint entry, and no replica could win.
    long lastIndex =
        log.getConfiguration().containsVoter(name) ? log.getLastIndex() : log.getCommitIndex();
    while (nextIndex > log.getBaseIndex() && nextIndex <= lastIndex && !inflightEntries.isFull()) {
      // Only one read from the disk is open at a time, so it fills the window.
      long maxBytes = Math.max(state.options.maxMessageBytes(), inflightEntries.getFreeBytes());
      List<Entry> entries = state.loader.readEntries(name, nextIndex, lastIndex, maxBytes);
      if (entries.isEmpty()) {
        return;
      }
      sendInMessages(entries, readRound);
    }
  }

  private void sendInMessages(List<Entry> entries, long readRound) {
    int start = 0;
    long messageBytes = 0;
    for (int end = 1; end <= entries.size(); end++) {
      Entry entry = entries.get(end - 1);
      inflightEntries.addEntry(entry);
      messageBytes += entry.getSizeBytes();
      if (messageBytes >= state.options.maxMessageBytes() || end == entries.size()) {
        sendAppend(entries.subList(start, end), readRound);
        nextIndex = entry.index() + 1;
        start = end;
        messageBytes = 0;
      }
    }
  }

  private void sendAppend(List<Entry> entries, long readRound) {
    LogPosition previous = log.getPosition(Math.max(nextIndex - 1, log.getBaseIndex()));
    state.sendMessage(
        name, new Message.Append(previous, entries, log.getCommitIndex(), generation, readRound));
    sentCommitIndex = log.getCommitIndex();
    sentReadRound = readRound;

    sinceSend.restart();
    sinceUnansweredSend.setRunning(true);
  }
}
