package dev.baton.simulation;

import dev.baton.core.rejoin.PeerAnswer;
import dev.baton.core.rejoin.RejoinAction;
import dev.baton.core.rejoin.RejoinProtocol;
import dev.baton.core.rejoin.VoterAssignment;
import java.util.List;
import java.util.function.BiConsumer;

/** Carries out the actions of the real {@link RejoinProtocol} over the simulated network. */
final class Rejoiner {
  private static final int RETRY_INTERVAL_MILLIS = 50;
  private static final int COPY_TIMEOUT_MILLIS = 2_000;

  private final RejoinProtocol protocol;
  private final ServerProcess process;
  private final Disk disk;
  private final Runnable onJoined;
  private boolean hasJoined;

  Rejoiner(Scheduler scheduler, ServerProcess process, boolean isDiskCurrent, Runnable onJoined) {
    this.process = process;
    this.disk = process.disk;
    this.onJoined = onJoined;
    protocol =
        new RejoinProtocol(
            String.valueOf(process.id),
            formatNames(disk.assignment.oldIds()),
            isDiskCurrent,
            scheduler::drawLong);
    protocol.recordLocalVoters(disk.getLastIndexByVoter(), disk.log.size());
  }

  private static List<String> formatNames(List<Integer> ids) {
    return ids.stream().map(String::valueOf).toList();
  }

  void runNextAction() {
    protocol.recordAssignment(
        new VoterAssignment(formatNames(disk.assignment.oldIds()), disk.lastMovePosition));
    protocol.recordLocalCommittedIndex(disk.committedIndex);
    switch (getNextAction()) {
      case RejoinAction.QueryPeers query ->
          query.peerNames().forEach(peerName -> queryPeer(peerName, query.nonce()));
      case RejoinAction.AdoptTerm adoption -> {
        disk.term = adoption.term();
        disk.vote = process.id;
      }
      case RejoinAction.CopyLog copy -> copyLog(copy);
      case RejoinAction.SaveCommittedIndex(long index) -> disk.committedIndex = index;
      case RejoinAction.Join _ -> hasJoined = true;
    }
    if (hasJoined) {
      onJoined.run();
    } else {
      process.thread.schedule(RETRY_INTERVAL_MILLIS, this::runNextAction);
    }
  }

  private RejoinAction getNextAction() {
    return protocol.getNextAction(disk.term, disk.vote != Disk.NO_VOTE, disk.getLastPosition());
  }

  private void queryPeer(String peerName, long nonce) {
    requestDisk(
        peerName,
        (peerDisk, hasPeerJoined) ->
            protocol.recordAnswer(
                peerName,
                nonce,
                new PeerAnswer(
                    peerDisk.term,
                    peerDisk.getLastPosition(),
                    peerDisk.committedIndex,
                    peerDisk.getLastIndexByVoter(),
                    hasPeerJoined,
                    peerDisk.lastMovePosition,
                    /* recordsLost= */ false,
                    /* movingVoterNames= */ List.of())));
  }

  private void copyLog(RejoinAction.CopyLog copy) {
    process.thread.schedule(
        COPY_TIMEOUT_MILLIS,
        () -> {
          if (!hasJoined && copy.equals(getNextAction())) {
            protocol.recordCopyFailure();
          }
        });
    requestDisk(
        copy.peerName(),
        (peerDisk, _) -> {
          if (!copy.equals(getNextAction())) {
            return;
          }
          int floorIndex = (int) copy.floor().index();
          if (floorIndex <= peerDisk.log.size()
              && peerDisk.getTermAt(floorIndex) == copy.floor().term()) {
            disk.mergeEntries(0, peerDisk.log.subList(0, floorIndex));
            disk.syncLog();
          } else {
            protocol.recordCopyFailure();
          }
        });
  }

  private void requestDisk(String peerName, BiConsumer<Disk, Boolean> handler) {
    process.sendMessage(
        Integer.parseInt(peerName),
        peer -> {
          if (!peer.hasReplica) {
            return;
          }
          boolean hasPeerJoined = peer.getRaft() != null;
          Disk peerDisk = peer.disk.createCopy();
          peer.sendReply(
              process,
              () -> {
                if (!hasJoined) {
                  handler.accept(peerDisk, hasPeerJoined);
                }
              });
        });
  }
}
