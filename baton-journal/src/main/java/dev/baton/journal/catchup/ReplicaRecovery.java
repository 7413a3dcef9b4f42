package dev.baton.journal.catchup;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.PeerAnswer;
import dev.baton.core.rejoin.RejoinAction;
import dev.baton.core.rejoin.RejoinProtocol;
import dev.baton.core.rejoin.VoterAssignment;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.raft.ReplicaContext;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica's log to a state from which its Raft node may start. Methods block. */
public final class ReplicaRecovery {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final Duration QUERY_RETRY_INTERVAL = Duration.ofMillis(200);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final ReplicaContext context;
  private final ShardLog log;

  private final CatchUpClient client;

  private final LogCopier logCopier;
  private volatile VoterAssignment assignment;
  private long lastWarningNanos = System.nanoTime();

  /**
   * Creates the recovery of one replica.
   *
   * @param closed once true, methods throw {@link CancellationException}
   */
  public ReplicaRecovery(
      ReplicaContext context, VoterAssignment assignment, BooleanSupplier closed) {

    this.context = context;
    this.assignment = assignment;
    this.log = context.log();

    this.client = new CatchUpClient(context.channel(), closed);

    this.logCopier = new LogCopier(context, client);
  }

  /** Passes a newer assignment to {@link #joinGroup}. Safe for use by any thread. */
  public void setAssignment(VoterAssignment newAssignment) {
    assignment = newAssignment;
  }

  public LogPosition getLastMovePosition() {
    return assignment.lastMovePosition();
  }

  /** Carries out the {@link RejoinProtocol}. */
  public void joinGroup() throws IOException {
    var protocol =
        new RejoinProtocol(
            context.nodeName(),
            context.voterNames(),
            log.hasJoined(),
            new SecureRandom()::nextLong);
    long lastLogIndex = log.getLastPosition().index();
    protocol.recordLocalVoters(
        log.getVoterHistory().getLastIndexByVoter(lastLogIndex), lastLogIndex);
    while (true) {
      protocol.recordAssignment(assignment);
      protocol.recordLocalCommittedIndex(log.getCommittedIndex());
      switch (protocol.getNextAction(
          log.getTerm(), !log.getVotedFor().isEmpty(), log.getLastPosition())) {
        case RejoinAction.QueryPeers query -> queryPeers(protocol, query);
        case RejoinAction.AdoptTerm(long term) -> log.saveVote(term, context.nodeName());
        case RejoinAction.CopyLog copy -> copyFloor(protocol, copy);
        case RejoinAction.SaveCommittedIndex(long index) ->
            log.saveSnapshot(log.getSnapshot().toBuilder().setCommittedIndex(index).build());
        case RejoinAction.Join() -> {
          log.markJoined();
          return;
        }
      }
    }
  }

  /** Copies the log of {@code leaderName} up to its snapshot. */
  public void copySnapshot(String leaderName, LogPosition snapshotPosition) throws IOException {
    logCopier.copyLog(leaderName, snapshotPosition);
  }

  private void queryPeers(RejoinProtocol protocol, RejoinAction.QueryPeers query) {
    var responses = new LinkedHashMap<String, CompletableFuture<PositionResponse>>();
    query
        .peerNames()
        .forEach(name -> responses.put(name, context.queryPosition(name, query.nonce())));
    var failures = new ArrayList<String>();
    responses.forEach(
        (peerName, response) -> {
          try {
            PositionResponse answer = client.awaitResponse(response);
            var position = new LogPosition(answer.getLastLogTerm(), answer.getLastLogIndex());
            protocol.recordAnswer(
                peerName,
                answer.getNonce(),
                new PeerAnswer(
                    answer.getTerm(),
                    position,
                    answer.getCommittedIndex(),
                    answer.getLastIndexByVoterMap(),
                    answer.getJoined(),
                    new LogPosition(answer.getLastMoveTerm(), answer.getLastMoveIndex())));
          } catch (CatchUpException e) {
            failures.add("node=%s: %s".formatted(peerName, e.getMessage()));
          }
        });
    if (protocol.isAwaitingAnswers(query.nonce())) {
      delayRetry(String.join("; ", failures));
    }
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
    if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      logger.warn(
          "shard={} waits for its peers, because no marker shows that the local disk is current. {}",
          log.getShard(),
          reason);
    }
    Uninterruptibles.sleepUninterruptibly(QUERY_RETRY_INTERVAL);
  }
}
