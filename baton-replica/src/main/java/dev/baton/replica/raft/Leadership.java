package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.Election;
import dev.baton.core.port.LossTerms;
import dev.baton.raft.Configuration;
import dev.baton.raft.Event;
import dev.baton.raft.Payload;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.RequestResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One term that a replica has won, as its listener sees it. Confined to the Raft thread.
 *
 * <p>Invariant: after a refused proposal or the start of a transfer, no proposal of this term is
 * appended, and the term ends. The listener has then lost an entry or released its send lease.
 */
public final class Leadership {
  /** What a leadership needs from its server. The simulation has its own implementation. */
  public interface Host {
    String getNodeName();

    long getNowMillis();

    /** Passes the current time to the core. */
    void advanceTime();

    boolean areAllVotersAlive();

    /** Returns whether the last write of the log took much longer than usual. */
    boolean isDiskSlow();

    /** Returns the last committed index that the listener has been sent, or 0 without a state. */
    long getDeliveredIndex();

    void startListener(Election election);

    void stopListener();

    void reportStepDown(long term, String cause);
  }

  private static final long TRANSFER_TIMEOUT_MILLIS = 2 * RaftLoop.OPTIONS.failureTimeoutMillis();

  // The target has to sync the last entry first, and its disk is probably as slow as the local one.
  private static final long SLOW_DISK_TRANSFER_TIMEOUT_MILLIS = 10_000;

  private enum Phase {
    /** The listener has yet to receive the entries of earlier terms. */
    ELECTED,
    ACTIVE,
    ENDING
  }

  private final Host host;
  private final Replica core;
  private final Event.Elected election;
  private Phase phase = Phase.ELECTED;
  private @Nullable String transferTargetName;
  private long transferDeadlineMillis;

  public Leadership(Host host, Replica core, Event.Elected election) {
    this.host = host;
    this.core = core;
    this.election = election;
  }

  long getTerm() {
    return election.term();
  }

  public boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  /** Returns whether the listener's leadership has started with this call. */
  public boolean startIfReady(LiveLeaders liveLeaders) {
    if (phase != Phase.ELECTED
        || host.getDeliveredIndex() < Math.max(1, election.firstIndex() - 1)) {
      return false;
    }
    // The core hands the leadership of a witness or an outgoing voter over by itself.
    ReplicaStatus status = core.getStatus();
    if (!status.hasState() || isOutgoing(status.configuration())) {
      return false;
    }
    phase = Phase.ACTIVE;
    liveLeaders.updateLiveness();
    host.startListener(
        new Election(
            election.term(),
            // The core's clock is rounded down.
            MILLISECONDS.toNanos(election.lastForeignEntryMillis() + 1),
            host.areAllVotersAlive(),
            liveLeaders::hasLiveLeader,
            liveLeaders::hasAnsweringLeader,
            new LossTerms(
                election.lossTerms().acceptedTerm(),
                election.lossTerms().possibleTerm(),
                election.lossTerms().rollbackTerm())));
    return true;
  }

  public void proposeEntry(long term, Payload payload) {
    if (isActive() && term == getTerm()) {
      host.advanceTime();
      RequestResult result = core.proposeEntry(term, payload);
      if (result != RequestResult.ACCEPTED) {
        stepDown("a proposal has result=" + result);
      }
    }
  }

  public void startTransfer(String targetName) {
    if (isActive()) {
      stopListener();
      transferTargetName = targetName;
      transferDeadlineMillis =
          host.getNowMillis()
              + (host.isDiskSlow() ? SLOW_DISK_TRANSFER_TIMEOUT_MILLIS : TRANSFER_TIMEOUT_MILLIS);
      requestTransfer(targetName);
    }
  }

  public void runChecks() {
    String targetName = transferTargetName;
    if (targetName == null) {
      return;
    }
    if (host.getNowMillis() >= transferDeadlineMillis) {
      stepDown("its transfer has timed out");
    } else {
      requestTransfer(targetName);
    }
  }

  /** Has no effect while the core's own attempt lasts, and repeats that after its timeout. */
  private void requestTransfer(String targetName) {
    RequestResult result = core.transferLeadership(targetName);
    if (result != RequestResult.ACCEPTED) {
      stepDown("the transfer to node=%s has result=%s".formatted(targetName, result));
    }
  }

  public void stopListener() {
    if (isActive()) {
      host.stopListener();
    }
    phase = Phase.ENDING;
  }

  void stepDown(String cause) {
    stopListener();
    transferTargetName = null;
    ReplicaStatus status = core.getStatus();
    if (status.term() == getTerm() && host.getNodeName().equals(status.leaderName())) {
      host.reportStepDown(getTerm(), cause);
      core.stepDown();
    }
  }

  private boolean isOutgoing(Configuration voters) {
    List<String> finalNames =
        voters.nextVoterNames().isEmpty() ? voters.voterNames() : voters.nextVoterNames();
    return !finalNames.contains(host.getNodeName());
  }
}
