package dev.baton.replica.catchup;

import com.google.common.collect.ImmutableSet;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.StoreDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Detects from peers' answers that the local disk holds writes that were given up. */
final class DiskVerifier {
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(200);

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final Set<String> conflictingJoinedNames = new TreeSet<>();
  private final Map<String, String> objectionsByPeer = new TreeMap<>();
  // Bounded by the queries of one position timeout, because each round empties it.
  private final BlockingQueue<Map.Entry<String, PositionResponse>> answers =
      new LinkedBlockingQueue<>();

  DiskVerifier(ReplicaContext context, StoreDirectory storeDirectory) {
    this.context = context;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
  }

  /**
   * Returns if the local disk and that of {@code peerName} can belong to one log.
   *
   * @throws CatchUpException if either of the two holds writes that were given up
   */
  void verifyAnswer(String peerName, PositionResponse answer)
      throws RefusedDiskException, OutdatedCopyException, CatchUpException {
    checkDiskCoversAcceptedLoss(answer);
    conflictingJoinedNames.remove(peerName);
    // What remains from before an accepted loss, such as a removed replica's snapshot, is
    // discarded.
    if (answer.getRecoveryStatus().getAcceptedLossTerm() > log.getLossTerms().acceptedTerm()
        || !CommitEvidence.readLocalDisk(log, storeDirectory.getStore())
            .conflictsWith(CommitEvidence.parseAnswer(answer))) {
      return;
    }
    // One peer is no proof, because its own disk may be the one that has returned.
    if (answer.getJoined() && answer.getLastIndexByVoterMap().containsKey(peerName)) {
      conflictingJoinedNames.add(peerName);
    }
    if (conflictingJoinedNames.size() > 1) {
      throw new RefusedDiskException(
          "The local disk holds writes that nodes=%s have given up."
              .formatted(conflictingJoinedNames));
    }
    throw new CatchUpException(
        "Its disk and the local one have committed different entries, so one holds writes that were given up. Erase the disk that was put back last.");
  }

  /**
   * Runs one round of queries for a disk that has a marker, which shows nothing about the time in
   * which another disk took its place. One peer suffices, and the replica needs one for a quorum.
   *
   * @return null once a peer has confirmed the disk, and otherwise the reason to repeat the call
   */
  @Nullable String findMissingConfirmation(List<String> assignedNames) throws IOException {
    Set<String> peerNames =
        ImmutableSet.<String>builder()
            .addAll(context.getCurrentVoterNames())
            .addAll(assignedNames)
            // A voter that was added while this replica lagged may be the only one that runs.
            .addAll(context.channel().getUnservedSenderNames())
            .build();
    for (String name : peerNames) {
      if (!name.equals(context.nodeName())) {
        objectionsByPeer.putIfAbsent(name, "It has not answered.");
        var _ =
            context
                .queryPosition(name, 0)
                .thenAccept(answer -> answers.add(Map.entry(name, answer)));
      }
    }
    long deadlineNanos = System.nanoTime() + QUERY_INTERVAL.toNanos();
    for (Map.Entry<String, PositionResponse> answer;
        (answer = pollAnswer(deadlineNanos)) != null; ) {
      try {
        verifyAnswer(answer.getKey(), answer.getValue());
        checkPeerCanConfirm(answer.getValue());
        return null;
      } catch (CatchUpException e) {
        objectionsByPeer.put(answer.getKey(), String.valueOf(e.getMessage()));
      }
    }
    return objectionsByPeer.toString();
  }

  private Map.@Nullable Entry<String, PositionResponse> pollAnswer(long deadlineNanos)
      throws IOException {
    try {
      return answers.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while waiting for the answer of a peer", e);
    }
  }

  private void checkPeerCanConfirm(PositionResponse answer) throws CatchUpException {
    if (answer.getRecoveryStatus().getRecordsLost()) {
      throw new CatchUpException("It has lost records.");
    }
    long acceptedTerm = answer.getRecoveryStatus().getAcceptedLossTerm();
    if (acceptedTerm > log.getLossTerms().acceptedTerm()
        && answer.getLastLogTerm() <= acceptedTerm) {
      throw new CatchUpException("It records an accepted data loss that the local disk lacks.");
    }
  }

  /**
   * Refuses the local disk if it may hold writes that the peer has given up. Every voter saves an
   * accepted loss before the next election, so a disk without it has been put back since. A move's
   * target is not told, so its copy is discarded instead.
   */
  private void checkDiskCoversAcceptedLoss(PositionResponse answer)
      throws RefusedDiskException, OutdatedCopyException {
    long acceptedTerm = answer.getRecoveryStatus().getAcceptedLossTerm();
    if (acceptedTerm <= log.getLossTerms().acceptedTerm()
        || answer.getLastLogTerm() <= acceptedTerm) {
      return;
    }
    boolean hasEntries = log.getFirstIndex() <= log.getLastIndex();
    // discardStoreWithLostWrites deletes a store whose log is empty.
    boolean retainsStore =
        log.getLastIndex() > 0 && storeDirectory.getStore().getAppliedIndex() != 0;
    if (hasEntries || retainsStore) {
      if (!context.getCurrentVoterNames().contains(context.nodeName())) {
        throw new OutdatedCopyException(acceptedTerm);
      }
      throw new RefusedDiskException(
          "The local disk predates the data loss that was accepted in term=%d."
              .formatted(acceptedTerm));
    }
  }
}
