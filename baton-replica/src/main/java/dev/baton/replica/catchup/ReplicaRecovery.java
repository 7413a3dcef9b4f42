package dev.baton.replica.catchup;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.LossTerms;
import dev.baton.core.rejoin.PeerAnswer;
import dev.baton.core.rejoin.RejoinAction;
import dev.baton.core.rejoin.RejoinProtocol;
import dev.baton.core.rejoin.VoterAssignment;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.format.RecoveryStatus;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica's log to a state from which its Raft node may start. Methods block. */
public final class ReplicaRecovery {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final Duration QUERY_RETRY_INTERVAL = Duration.ofMillis(200);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final ReplicaContext context;
  private final ShardLog log;

  private final StoreDirectory storeDirectory;
  private final CatchUpClient client;

  private final LogCopier logCopier;
  private final DiskVerifier diskVerifier;
  private final Map<String, LossTerms> lossTermsByPeer = new HashMap<>();
  private final Map<String, PositionResponse> answersByPeer = new HashMap<>();
  private final AtomicBoolean lossAccepted = new AtomicBoolean();
  private volatile boolean awaitingLossAcceptance;
  private volatile VoterAssignment assignment;
  private volatile @Nullable LogPosition storePosition;
  private volatile boolean diskRefused;
  private boolean hasJoinedOnce;
  private long lastWarningNanos = System.nanoTime();

  /**
   * Creates the recovery of one replica.
   *
   * @param closed once true, methods throw {@link CancellationException}
   */
  public ReplicaRecovery(
      ReplicaContext context,
      StoreDirectory storeDirectory,
      VoterAssignment assignment,
      BooleanSupplier closed) {

    this.context = context;
    this.storeDirectory = storeDirectory;
    this.assignment = assignment;
    this.log = context.log();

    this.client = new CatchUpClient(context.channel(), closed);

    this.logCopier = new LogCopier(context, client);
    this.diskVerifier = new DiskVerifier(context, storeDirectory);
  }

  /** Passes a newer assignment to {@link #joinGroup}. Safe for use by any thread. */
  public void setAssignment(VoterAssignment newAssignment) {
    assignment = newAssignment;
  }

  public LogPosition getLastMovePosition() {
    return assignment.lastMovePosition();
  }

  /** See {@link ReplicaStatus#findStorePosition}. Safe for use by any thread. */
  public @Nullable LogPosition findStorePosition() {
    return storePosition;
  }

  /** Returns whether two voters have lost records. Safe for use by any thread. */
  public boolean isAwaitingLossAcceptance() {
    return awaitingLossAcceptance;
  }

  /** Ends that wait, and has no effect on a later one. Safe for use by any thread. */
  public void acceptDataLoss() {
    if (awaitingLossAcceptance) {
      lossAccepted.set(true);
    }
  }

  /** See {@link ReplicaStatus#isDiskRefused}. Safe for use by any thread. */
  public boolean isDiskRefused() {
    return diskRefused;
  }

  /** Carries out the {@link RejoinProtocol}. With a refused disk it blocks until it is closed. */
  public void joinGroup() throws IOException {
    try {
      if (!hasJoinedOnce && log.hasJoined()) {
        awaitConfirmation();
      }
      runProtocol();
      hasJoinedOnce = true;
    } catch (RefusedDiskException e) {
      diskRefused = true;
      awaitingLossAcceptance = false;
      logger.error("shard={} cannot join. {}", log.getShard(), e.getMessage());
      while (true) {
        client.checkOpen();
        delayRetry(String.valueOf(e.getMessage()));
      }
    }
  }

  private void awaitConfirmation() throws IOException {
    for (String reason;
        (reason = diskVerifier.findMissingConfirmation(assignment.voterNames())) != null; ) {
      client.checkOpen();
      logWait("because none has confirmed the local disk. " + reason);
    }
  }

  private void runProtocol() throws IOException {
    var protocol =
        new RejoinProtocol(
            context.nodeName(),
            context.voterNames(),
            log.hasJoined(),
            new SecureRandom()::nextLong);
    long lastLogIndex = log.getLastPosition().index();
    protocol.recordLocalVoters(
        log.getVoterHistory().getLastIndexByVoter(lastLogIndex), lastLogIndex);
    if (log.getRecoveryStatus().getRecordsLost()) {
      protocol.recordLocalLoss();
      // A store shows that the shard is not new, even if every log is empty.
      if (storeDirectory.getStore().getAppliedIndex() != 0) {
        log.raiseTerm(Math.max(1, HistoryCatalog.readLastTerm(storeDirectory.getStore())));
      }
    }
    lossAccepted.set(false);
    while (true) {
      if (lossAccepted.getAndSet(false)) {
        protocol.acceptLoss();
      }
      VoterAssignment currentAssignment = assignment;
      protocol.recordAssignment(currentAssignment);
      protocol.recordLocalCommittedIndex(log.getCommittedIndex());
      switch (protocol.getNextAction(
          log.getTerm(), !log.getVotedFor().isEmpty(), log.getLastPosition())) {
        case RejoinAction.QueryPeers query -> {
          var rebuilder = new LogRebuilder(context, storeDirectory, currentAssignment.voterNames());
          storePosition = rebuilder.readStorePosition();
          protocol.recordStorePosition(context.nodeName(), storePosition);
          queryPeers(protocol, query);
          checkCopyOfNonVoter(protocol);
          // The terms of one peer would hide from the DiskVerifier what another shows.
          log.raiseLossTerms(
              protocol.hasFloor()
                  ? lossTermsByPeer.values().stream()
                      .reduce(protocol.getLossTerms(), LossTerms::mergeWith)
                  : protocol.getLossTerms());
          if (protocol.isStoreSelected()) {
            rebuilder.saveStoreAsSnapshot();
          } else if (protocol.isConfigurationRequired()) {
            RejoinAction.CopyLog copy = protocol.findRequiredCopy();
            if (copy == null) {
              rebuilder.appendAssignedVoters(protocol.getHighestTerm() + 1);
            } else {
              copyFloor(protocol, copy);
            }
          } else if (protocol.hasFloor() && tryVerifyLog(protocol) && !protocol.isStoreCovered()) {
            discardStoreWithLostWrites();
            discardUnverifiableStore(protocol);
          }
        }
        case RejoinAction.AdoptTerm(long term) -> log.saveVote(term, context.nodeName());
        case RejoinAction.CopyLog copy -> copyFloor(protocol, copy);
        case RejoinAction.SaveCommittedIndex(long index) ->
            log.saveSnapshot(log.getSnapshot().toBuilder().setCommittedIndex(index).build());
        case RejoinAction.Join() -> {
          if (tryAnnounceLossTerms(protocol)) {
            // The log has reached the floor, so it holds every entry that is still committed.
            if (protocol.hasFloor()
                && storeDirectory.getStore().getAppliedIndex() > log.getLastIndex()) {
              deleteStore();
            }
            log.markJoined();
            storePosition = null;
            return;
          }
        }
      }
    }
  }

  /**
   * Empties the log of a replica that is no voter, unless it records the loss of {@code
   * acceptedTerm}. The next {@link #joinGroup} then deletes the store.
   */
  public void discardCopyBefore(long acceptedTerm) throws IOException {
    if (log.getLossTerms().acceptedTerm() < acceptedTerm) {
      logger.warn(
          "shard={} is copied again, because of the data loss that was accepted in term={}",
          log.getShard(),
          acceptedTerm);
      log.discardLog();
    }
  }

  /** Copies the log of {@code leaderName} up to its snapshot. */
  public void copySnapshot(String leaderName, LogPosition snapshotPosition) throws IOException {
    logCopier.copyLog(leaderName, snapshotPosition);
  }

  private void queryPeers(RejoinProtocol protocol, RejoinAction.QueryPeers query)
      throws RefusedDiskException, OutdatedCopyException {
    var responses = new LinkedHashMap<String, CompletableFuture<PositionResponse>>();
    query
        .peerNames()
        .forEach(name -> responses.put(name, context.queryPosition(name, query.nonce())));
    var failures = new ArrayList<String>();
    for (Map.Entry<String, CompletableFuture<PositionResponse>> response : responses.entrySet()) {
      String peerName = response.getKey();
      try {
        PositionResponse answer = client.awaitResponse(response.getValue());
        diskVerifier.verifyAnswer(peerName, answer);
        checkPeerCoversAcceptedLoss(answer);
        var position = new LogPosition(answer.getLastLogTerm(), answer.getLastLogIndex());
        RecoveryStatus status = answer.getRecoveryStatus();
        lossTermsByPeer.put(
            peerName, new LossTerms(status.getAcceptedLossTerm(), status.getPossibleLossTerm()));
        answersByPeer.put(peerName, answer);
        protocol.recordStorePosition(
            peerName,
            answer.hasStorePosition()
                ? new LogPosition(
                    answer.getStorePosition().getTerm(), answer.getStorePosition().getIndex())
                : null);
        protocol.recordAnswer(
            peerName,
            answer.getNonce(),
            new PeerAnswer(
                answer.getTerm(),
                position,
                answer.getCommittedIndex(),
                answer.getLastIndexByVoterMap(),
                answer.getJoined(),
                new LogPosition(answer.getLastMoveTerm(), answer.getLastMoveIndex()),
                status.getRecordsLost(),
                answer.getMovingVoterNamesList()));
      } catch (CatchUpException e) {
        failures.add("node=%s: %s".formatted(peerName, e.getMessage()));
      }
    }
    awaitingLossAcceptance = !protocol.getLostVoterNames().isEmpty();
    if (awaitingLossAcceptance) {
      failures.addFirst(
          "The logs of nodes=%s are empty, damaged or restored, so acknowledged writes may be lost. Put a current disk back, or run `baton cluster accept-data-loss`."
              .formatted(protocol.getLostVoterNames()));
    }
    if (protocol.isAwaitingAnswers(query.nonce())) {
      delayRetry(String.join("; ", failures));
    }
  }

  /** Refuses a peer that predates an accepted loss, because its log could be the floor. */
  private void checkPeerCoversAcceptedLoss(PositionResponse answer) throws CatchUpException {
    if (answer.getJoined() || answer.getLastLogIndex() == 0) {
      return;
    }
    long peerTerm = answer.getRecoveryStatus().getAcceptedLossTerm();
    long localTerm = log.getLossTerms().acceptedTerm();
    if ((peerTerm < localTerm && localTerm < log.getLastPosition().term())
        || answersByPeer.values().stream()
            .anyMatch(
                other -> {
                  long otherTerm = other.getRecoveryStatus().getAcceptedLossTerm();
                  return peerTerm < otherTerm && otherTerm < other.getLastLogTerm();
                })) {
      throw new CatchUpException(
          "Its disk predates an accepted data loss. Restart that server with an empty data directory.");
    }
  }

  /** A replica that is no voter has no part in the floor, so the floor may lack what it copied. */
  private void checkCopyOfNonVoter(RejoinProtocol protocol) throws OutdatedCopyException {
    long acceptedTerm =
        lossTermsByPeer.values().stream().mapToLong(LossTerms::acceptedTerm).max().orElse(0);
    if (protocol.hasFloor()
        && protocol.getAnsweredVoterNames().isEmpty()
        && log.getLastIndex() > 0
        && log.getLossTerms().acceptedTerm() < acceptedTerm) {
      throw new OutdatedCopyException(acceptedTerm);
    }
  }

  /** Discards the floor if the local log holds writes that the voters have given up. */
  private boolean tryVerifyLog(RejoinProtocol protocol) throws IOException {
    try {
      new LogVerifier(log, client)
          .verifyLog(Maps.filterKeys(answersByPeer, protocol.getAnsweredVoterNames()::contains));
      return true;
    } catch (CatchUpException e) {
      protocol.recordCopyFailure();
      delayRetry(String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** Returns whether every voter has saved the {@link LossTerms}. Any of them may lead next. */
  private boolean tryAnnounceLossTerms(RejoinProtocol protocol) {
    LossTerms terms = log.getLossTerms();
    PositionRequest request =
        PositionRequest.newBuilder()
            .setAcceptedLossTerm(terms.acceptedTerm())
            .setPossibleLossTerm(terms.possibleTerm())
            .build();
    for (String peerName : protocol.getAnsweredVoterNames()) {
      try {
        if (!lossTermsByPeer.getOrDefault(peerName, LossTerms.NONE).covers(terms)) {
          PositionResponse answer = client.awaitResponse(context.queryPosition(peerName, request));
          // As the next leader, a server of an older release would send the lost calls again.
          if (answer.getRecoveryStatus().getAcceptedLossTerm() < terms.acceptedTerm()
              && log.getLastPosition().term() <= terms.acceptedTerm()) {
            throw new CatchUpException("Its release cannot record the data loss. Upgrade it.");
          }
        }
      } catch (CatchUpException e) {
        protocol.recordCopyFailure();
        delayRetry("node=%s: %s".formatted(peerName, e.getMessage()));
        return false;
      }
    }
    return true;
  }

  /** A store that has applied lost entries would skip the new entries with the same indexes. */
  private void discardStoreWithLostWrites() throws IOException {
    long acceptedTerm = log.getLossTerms().acceptedTerm();
    LogPosition lastPosition = log.getLastPosition();
    if (log.getRecoveryStatus().getRecordsLost()
        && acceptedTerm > 0
        && acceptedTerm >= lastPosition.term()
        && storeDirectory.getStore().getAppliedIndex() > lastPosition.index()) {
      deleteStore();
    }
  }

  /**
   * Deletes a store that is ahead of the local log, before the copy of the floor conceals that. The
   * peers may have used its indexes and terms again, unless no loss was ever possible.
   */
  private void discardUnverifiableStore(RejoinProtocol protocol) throws IOException {
    List<PositionResponse> joinedAnswers =
        Maps.filterKeys(answersByPeer, protocol.getAnsweredVoterNames()::contains).values().stream()
            .filter(PositionResponse::getJoined)
            .toList();
    if (!hasJoinedOnce
        && !log.getLossTerms().equals(LossTerms.NONE)
        && storeDirectory.getStore().getAppliedIndex() > log.getLastIndex()
        && joinedAnswers.size() > 1
        // Otherwise the local store may be the only copy of the state or of a history.
        && joinedAnswers.stream().anyMatch(answer -> canReplaceStore(answer, joinedAnswers))) {
      deleteStore();
    }
  }

  /**
   * Returns whether the peer has a complete copy, and a log that reaches either the local store or
   * every snapshot in {@code joinedAnswers}. A witness cannot supply the entries before its own.
   */
  private boolean canReplaceStore(PositionResponse peer, List<PositionResponse> joinedAnswers) {
    RocksStateStore store = storeDirectory.getStore();
    var applied = new LogPosition(HistoryCatalog.readLastTerm(store), store.getAppliedIndex());
    var peerPosition = new LogPosition(peer.getLastLogTerm(), peer.getLastLogIndex());
    return peer.getHistoryComplete()
        && (!peerPosition.isBefore(applied)
            || joinedAnswers.stream()
                .map(answer -> new LogPosition(answer.getSnapshotTerm(), answer.getSnapshotIndex()))
                .noneMatch(peerPosition::isBefore));
  }

  private void deleteStore() throws IOException {
    logger.warn("Deleting the store of shard={}, which may hold lost writes", log.getShard());
    storeDirectory.resetStore();
  }

  private void copyFloor(RejoinProtocol protocol, RejoinAction.CopyLog copy) throws IOException {
    try {
      logCopier.copyLog(copy.peerName(), copy.floor());
      if (log.getLastPosition().isBefore(copy.floor())) {
        throw new CatchUpException("The entry at %s has been replaced".formatted(copy.floor()));
      }
    } catch (CatchUpException e) {
      protocol.recordCopyFailure();
      delayRetry("node=%s: %s".formatted(copy.peerName(), e.getMessage()));
    }
  }

  private void delayRetry(String reason) {
    logWait("because no marker shows that the local disk is current. " + reason);
    Uninterruptibles.sleepUninterruptibly(QUERY_RETRY_INTERVAL);
  }

  private void logWait(String reason) {
    if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      logger.warn("shard={} waits for its peers, {}", log.getShard(), reason);
    }
  }
}
