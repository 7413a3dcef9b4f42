package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Entry;
import dev.baton.raft.Message;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.RequestResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Injects several faults into shard 0 in an order that random faults almost never produce. The seed
 * still decides the cluster, its options, each server's role and all delays.
 *
 * <p>A sequence asserts nothing, and continues after a step that times out. It damages at most one
 * disk, or records a loss with the checkers, so every invariant must hold whichever steps take
 * effect.
 */
final class FaultSequence {
  private static final int STEP_TIMEOUT_MILLIS = 5_000;
  private static final int DELIVERY_MILLIS = 400;

  private static final List<Consumer<FaultSequence>> SEQUENCES =
      List.of(
          FaultSequence::delaySnapshotUntilAfterRejoin,
          FaultSequence::delayDiskReadUntilAfterTruncation,
          FaultSequence::delayCopyUntilNextRejoin,
          FaultSequence::delayAnswersUntilAfterMove,
          FaultSequence::delayOneAnswerUntilAfterCommit,
          FaultSequence::delayForwardingUntilAfterTruncation,
          FaultSequence::loseDiskAfterAnnouncement,
          FaultSequence::restoreVotersFromBeforeMove,
          FaultSequence::forwardEntriesBetweenVoteRequests,
          FaultSequence::readThroughDeposedLeader,
          FaultSequence::returnDiskBeforeBranch,
          FaultSequence::returnDiskBeforeBranch,
          FaultSequence::acceptLossAfterUnrecordedMove,
          FaultSequence::restoreVotersOfUnrecordedMove,
          FaultSequence::returnMajorityOfDisks,
          FaultSequence::returnDiskAfterFirstCommand,
          FaultSequence::partitionVotersOfUnrecordedMove,
          FaultSequence::acceptLossBesideDeposedLeader,
          FaultSequence::confirmDiskThatLostAcknowledgement,
          FaultSequence::deposeReturnedDiskBeforeItsBranchArrives,
          FaultSequence::returnUncommittedEntriesDuringOutage);

  private final SimulatedCluster cluster;
  private final SimulatedServer leader;
  private final List<SimulatedServer> followers = new ArrayList<>();
  private final List<SimulatedServer> nonVoters;
  private final SimulatedServer first;
  private final SimulatedServer second;
  private final List<Runnable> repairs = new ArrayList<>();

  /** Requires that every voter of shard 0 has joined and follows its leader. */
  FaultSequence(SimulatedCluster cluster) {
    this.cluster = cluster;
    leader = cluster.findLeader(0);
    nonVoters = new ArrayList<>(cluster.servers);
    getVoterNames().forEach(name -> followers.add(cluster.getServer(name)));
    nonVoters.removeAll(followers);
    followers.remove(leader);
    Collections.shuffle(followers, cluster.random);
    first = followers.get(0);
    second = followers.get(1);
  }

  static int getSequenceCount() {
    return SEQUENCES.size();
  }

  /** Runs one sequence, and then ends its faults. */
  void runSequence(int sequenceIndex) {
    cluster.trace("sequence", String.valueOf(sequenceIndex));
    double gossipProbability = cluster.gossipProbability;
    cluster.gossipProbability = 1;
    commitCommands(leader);
    SEQUENCES.get(sequenceIndex).accept(this);
    awaitDelivery();
    List.copyOf(repairs).forEach(Runnable::run);
    cluster.gossipProbability = gossipProbability;
  }

  /** The snapshot arrives when the log holds later entries that are not known as committed. */
  private void delaySnapshotUntilAfterRejoin() {
    saveSnapshot(first);
    first.crashProcess();
    commitCommands(leader);
    second.runInput(second.replicas[0]::saveSnapshot);
    saveSnapshot(leader);
    leader.runInput(leader.replicas[0]::releaseEntries);
    commitCommands(leader);
    Runnable releaseSnapshot = holdMessages(leader, Message.InstallSnapshot.class);
    holdMessages(leader, Message.CopiedSnapshot.class);
    first.startProcess();
    awaitDelivery();
    restartServer(first, SimulatedDisk::clearMarkers);
    awaitCondition(() -> first.disk.images[0].hasMarker);
    dropMessages(leader, Message.Append.class);
    restartServer(first, _ -> {});
    releaseSnapshot.run();
  }

  /** A leader reads an entry, loses it to another leader, and gets the result in its next term. */
  private void delayDiskReadUntilAfterTruncation() {
    preventPreVotes();
    appendUnreplicatedEntries(1, 1);
    Runnable releaseReads = addRepair(leader.disk.holdReads());
    electServer(leader);
    awaitDelivery();
    dropMessages(
        second, (recipient, body) -> recipient.equals(first) && body instanceof Message.Append);
    electServer(second);
    commitCommands(second);
    electServer(leader);
    awaitDelivery();
    releaseReads.run();
  }

  /** The copy of an entry that was never committed arrives during the next process's copy. */
  private void delayCopyUntilNextRejoin() {
    preventPreVotes();
    Runnable resumeSyncs = addRepair(leader.disk.stallSyncs());
    Runnable resumeAppends = dropMessages(leader, Message.Append.class);
    cluster.proposeCommand(leader, 0, 1);
    Runnable releaseCopy = holdMessages(leader, Message.CopiedEntries.class);
    restartServer(first, SimulatedDisk::clearMarkers);
    awaitDelivery();
    restartServer(leader, _ -> {});
    resumeSyncs.run();
    resumeAppends.run();
    awaitCondition(() -> first.disk.images[0].hasMarker);
    electServer(second);
    commitCommands(second);
    saveSnapshot(first);
    first.crashProcess();
    commitCommands(second);
    followers.forEach(follower -> holdMessages(follower, Message.CopiedEntries.class));
    restartServer(first, SimulatedDisk::clearMarkers);
    awaitDelivery();
    releaseCopy.run();
  }

  /** A former leader with a long uncommitted suffix receives a later record before old answers. */
  private void delayAnswersUntilAfterMove() {
    preventPreVotes();
    appendUnreplicatedEntries(10, 1);
    List<Runnable> releases =
        followers.stream()
            .map(follower -> holdMessages(follower, Message.PositionAnswer.class))
            .toList();
    restartServer(leader, SimulatedDisk::clearMarkers);
    awaitDelivery();
    followers.forEach(follower -> dropMessages(follower, Message.PositionAnswer.class));
    electServer(first);
    moveShard(getVoterNames());
    releases.forEach(Runnable::run);
  }

  /** One answer reports the commit of an entry that the target's log lacks (figure 3.7). */
  private void delayOneAnswerUntilAfterCommit() {
    preventPreVotes();
    // The entry fills the window, so a follower can learn of its commit without the next one.
    appendUnreplicatedEntries(1, (int) cluster.options.maxInflightBytes());
    long index = getStatus(leader).lastPosition().index();
    leader.runInput(leader.getReplica(0)::stepDown);
    dropMessages(first, Message.Append.class);
    electServer(first);
    awaitDelivery();
    Runnable resumeAnswers = dropMessages(second, Message.PositionAnswer.class);
    restartServer(first, SimulatedDisk::clearMarkers);
    awaitDelivery();
    cluster.servers.stream()
        .filter(server -> !server.equals(second))
        .forEach(server -> dropMessages(server, Message.PositionAnswer.class));
    dropMessages(second, Message.AppendResponse.class);
    electServer(leader);
    awaitCondition(() -> getStatus(second).commitIndex() >= index);
    resumeAnswers.run();
  }

  /** Forwarded entries arrive after a new leader has replaced the entry that they follow. */
  private void delayForwardingUntilAfterTruncation() {
    List<Runnable> resumptions = preventPreVotes();
    SimulatedServer successor = followers.getLast();
    dropMessages(
        leader, (recipient, body) -> !recipient.equals(second) && body instanceof Message.Append);
    cluster.proposeCommand(leader, 0, 1);
    awaitDelivery();
    dropMessages(leader, Message.Append.class);
    cluster.proposeCommand(leader, 0, 1);
    awaitDelivery();
    Runnable resumeAppends = dropMessages(successor, Message.Append.class);
    electServer(successor);
    Runnable releaseEntries = holdMessages(leader, Message.ForwardedEntries.class);
    distrustServer(first, successor);
    resumptions.get(first.id).run();
    awaitDelivery();
    resumeAppends.run();
    awaitDelivery();
    releaseEntries.run();
  }

  /**
   * Only the leader knows that the announcement is committed. It or the new voter loses its disk.
   */
  private void loseDiskAfterAnnouncement() {
    if (nonVoters.isEmpty()) {
      return;
    }
    preventPreVotes();
    long index = getStatus(leader).lastPosition().index() + 1;
    dropMessages(
        leader,
        (_, body) -> body instanceof Message.Append append && append.commitIndex() >= index);
    cluster.moves.startMove(0, replaceVoter(first, nonVoters.getFirst()));
    awaitCondition(() -> cluster.getCommitIndex(0) >= index);
    var servers = new ArrayList<>(List.of(leader, nonVoters.getFirst()));
    Collections.shuffle(servers, cluster.random);
    dropMessages(servers.getFirst(), Message.PositionAnswer.class);
    restartServer(servers.getLast(), SimulatedDisk::eraseData);
    awaitDelivery();
  }

  /** One voter misses a move, one is rolled back, and the removed one returns with an empty log. */
  private void restoreVotersFromBeforeMove() {
    if (nonVoters.isEmpty()) {
      return;
    }
    List<String> oldNames = getVoterNames();
    leader.disk.saveBackup();
    first.crashProcess();
    moveShard(replaceVoter(second, nonVoters.getFirst()));
    cluster.moves.startMove(0, oldNames);
    awaitCondition(() -> second.replicas[0] != null);
    cluster.gossipProbability = 0;
    addRepair(cluster.network.isolateServer(nonVoters.getFirst()));
    restartServer(leader, disk -> disk.restoreBackup(/* isDetected= */ false));
    first.startProcess();
    awaitDelivery();
  }

  /** A vote is lost, and the repeated request finds forwarded entries that are not synced. */
  private void forwardEntriesBetweenVoteRequests() {
    List<Runnable> resumptions = preventPreVotes();
    dropMessages(
        leader, (recipient, body) -> recipient.equals(first) && body instanceof Message.Append);
    commitCommands(leader);
    dropMessages(second, (recipient, _) -> !recipient.equals(first));
    Runnable resumeVotes = dropMessages(first, Message.VoteResponse.class);
    second.runInput(second.getReplica(0)::startElection);
    awaitDelivery();
    addRepair(first.disk.stallSyncs());
    distrustServer(first, second);
    resumptions.get(first.id).run();
    awaitDelivery();
    resumeVotes.run();
  }

  /** Among five voters, a leader and one follower can both miss a later term. */
  private void readThroughDeposedLeader() {
    preventPreVotes();
    for (SimulatedServer follower : followers.subList(1, followers.size())) {
      dropMessages(follower, (recipient, _) -> recipient.equals(leader) || recipient.equals(first));
    }
    electServer(second);
    commitCommands(second);
    first.runInput(first.replicas[0]::requestRead);
  }

  /** The lost log and the restored ones have uncommitted entries with equal terms and indexes. */
  private void returnDiskBeforeBranch() {
    DiskCopy lostCopy = restoreCluster();
    List<Runnable> resumptions = preventPreVotes();
    List<Runnable> appendResumptions =
        cluster.servers.stream().map(server -> dropMessages(server, Message.Append.class)).toList();
    cluster.servers.forEach(SimulatedServer::startProcess);
    awaitVoters();
    Entry lostEntry =
        requireNonNull(lostCopy.images().getFirst())
            .findEntry(getStatus(first).lastPosition().index() + 1);
    skipTerms(first, lostEntry == null ? 0 : lostEntry.term() - getStatus(first).term() - 1);
    if (cluster.random.nextInt(4) > 0) {
      electServer(first);
    }
    restartServer(leader, disk -> disk.installCopies(lostCopy, lostCopy, /* isDetected= */ false));
    awaitVoters();
    if (cluster.random.nextInt(4) == 0) {
      // The copy continues from a source that has another entry at the target's position.
      Runnable resumeCopies =
          dropMessages(
              second,
              (recipient, body) -> recipient.equals(leader) && body instanceof Message.CopyRequest);
      restartServer(second, SimulatedDisk::clearMarkers);
      awaitVoters();
      resumeCopies.run();
      awaitVoters();
    }
    List<SimulatedServer> voters = List.of(leader, first, second);
    electRandomServers(cluster.random.nextBoolean() ? voters : List.of(first), 2);
    if (cluster.random.nextBoolean()) {
      resumptions.forEach(Runnable::run);
      voters.forEach(server -> server.runInput(server.getReplica(0)::stepDown));
      awaitDelivery();
    }
    if (cluster.random.nextBoolean()) {
      Runnable reconnect =
          cluster.random.nextBoolean()
              ? addRepair(cluster.network.isolateServer(leader))
              : dropMessages(leader, (_, _) -> true);
      appendResumptions.forEach(Runnable::run);
      electServer(first);
      awaitDelivery();
      commitCommands(first);
      dropMessages(first, Message.Append.class);
      reconnect.run();
      electServer(leader);
    }
  }

  /** The membership names only voters that have lost their disks, while the new one has it all. */
  private void acceptLossAfterUnrecordedMove() {
    if (nonVoters.isEmpty() || cluster.shardCount > 1) {
      return;
    }
    SimulatedServer target = nonVoters.getFirst();
    List<String> oldNames = getVoterNames();
    if (!moveWithoutRecord(target)) {
      return;
    }
    AppliedEntries survivors =
        cluster.checkers.getFirst().findSurvivingEntries(target.disk.images[0]);
    oldNames.forEach(name -> cluster.getServer(name).crashProcess());
    List.copyOf(repairs).forEach(Runnable::run);
    awaitDelivery();
    cluster.recordLoss(
        0, new ShardChecker.Loss(survivors, /* isReported= */ true, /* needsAcceptance= */ true));
    oldNames.forEach(name -> restartServer(cluster.getServer(name), SimulatedDisk::eraseData));
    cluster.scheduler.runFor(STEP_TIMEOUT_MILLIS);
    dropMessages(target, (_, body) -> !(body instanceof Message.RejoinBody));
    cluster.acceptLoss(0);
    awaitCondition(() -> cluster.findLeader(0) != null);
    awaitDelivery();
    Optional.ofNullable(cluster.findLeader(0)).ifPresent(this::commitCommands);
  }

  /** The new voter misses the last entries, and campaigns only after the others have rejoined. */
  private void restoreVotersOfUnrecordedMove() {
    if (restoreOldVoters()) {
      SimulatedServer target = nonVoters.getFirst();
      skipTerms(target, 3);
      electServer(target);
      awaitDelivery();
      commitCommands(target);
    }
  }

  /** The old and the new voters each have a quorum on their side of a partition. */
  private void partitionVotersOfUnrecordedMove() {
    // Among three voters, the leader and the target could finish the move alone.
    nonVoters.forEach(this::dropResponsesAfterReplacement);
    if (!restoreOldVoters()) {
      return;
    }
    SimulatedServer target = nonVoters.getFirst();
    var newSide = new ArrayList<>(followers.subList(1, followers.size() / 2 + 1));
    newSide.add(target);
    boolean dropsVoteRequests = cluster.random.nextBoolean();
    awaitDelivery();
    for (SimulatedServer server : cluster.servers) {
      dropMessages(
          server,
          (recipient, body) ->
              newSide.contains(server) != newSide.contains(recipient)
                  && (dropsVoteRequests
                      || !(body instanceof Message.VoteRequest
                          || body instanceof Message.VoteResponse)));
    }
    for (SimulatedServer server : List.of(target, leader)) {
      electServer(server);
      awaitDelivery();
      commitCommands(server);
    }
  }

  /** Erased voters join with the first membership, which does not name the paused leader. */
  private void acceptLossBesideDeposedLeader() {
    if (nonVoters.isEmpty() || cluster.shardCount > 1) {
      return;
    }
    SimulatedServer survivor = nonVoters.getFirst();
    List<SimulatedServer> oldVoters = getVoterNames().stream().map(cluster::getServer).toList();
    moveShard(replaceVoter(first, survivor));
    if (cluster.moves.isMoving(0)) {
      return;
    }
    preventPreVotes();
    electRandomServers(List.of(leader), 2);
    electServer(survivor);
    commitCommands(survivor);
    survivor.setPaused(true);
    Runnable reconnection = addRepair(cluster.network.isolateServer(survivor));
    electServer(leader);
    commitCommands(leader);
    oldVoters.forEach(SimulatedServer::crashProcess);
    awaitDelivery();
    // The operator accepts the loss without the survivor, so the empty logs may win too.
    cluster.recordLoss(
        0,
        new ShardChecker.Loss(
            AppliedEntries.EMPTY, /* isReported= */ true, /* needsAcceptance= */ true));
    cluster.gossipProbability = 0;
    oldVoters.forEach(server -> restartServer(server, SimulatedDisk::eraseData));
    awaitCondition(() -> oldVoters.stream().allMatch(server -> server.disk.images[0].hasMarker));
    cluster.gossipProbability = 1;
    awaitDelivery();
    reconnection.run();
    survivor.setPaused(false);
    commitCommands(survivor);
  }

  /** A lagging voter campaigns with the votes of old disks that an operator has confirmed. */
  private void confirmDiskThatLostAcknowledgement() {
    if (cluster.shardCount > 1) {
      return;
    }
    followers.forEach(server -> server.disk.saveBackup());
    commitCommands(leader);
    saveSnapshot(leader);
    AppliedEntries survivors = leader.disk.images[0].storedEntries;
    cluster.servers.forEach(SimulatedServer::crashProcess);
    awaitDelivery();
    cluster.recordLoss(
        0, new ShardChecker.Loss(survivors, /* isReported= */ false, /* needsAcceptance= */ false));
    preventPreVotes();
    cluster.servers.stream()
        .filter(server -> !followers.contains(server))
        .forEach(SimulatedServer::startProcess);
    for (SimulatedServer server : followers) {
      server.disk.restoreBackup(/* isDetected= */ false);
      server.disk.setMarkers(_ -> true);
      server.startProcess();
      server.getReplica(0).recordDiskConfirmation();
    }
    awaitDelivery();
    dropMessages(leader, (_, _) -> true);
    electServer(first);
    awaitDelivery();
    commitCommands(first);
  }

  /**
   * Restores the old voters to before an unrecorded move, lets them rejoin, and starts the new one.
   * Returns false if the cluster has no such move.
   */
  private boolean restoreOldVoters() {
    if (nonVoters.isEmpty() || cluster.shardCount > 1) {
      return false;
    }
    SimulatedServer target = nonVoters.getFirst();
    List<SimulatedServer> oldVoters = getVoterNames().stream().map(cluster::getServer).toList();
    oldVoters.forEach(server -> server.disk.saveBackup());
    electServer(leader);
    commitCommands(leader);
    if (!moveWithoutRecord(target)) {
      return false;
    }
    ShardRecord pendingRecord = cluster.moves.getRecord(0);
    cluster.gossipProbability = 0;
    target.crashProcess();
    List.copyOf(repairs).forEach(Runnable::run);
    commitCommands(leader);
    oldVoters.forEach(SimulatedServer::crashProcess);
    awaitDelivery();
    cluster.recordLoss(
        0,
        new ShardChecker.Loss(
            AppliedEntries.EMPTY, /* isReported= */ true, /* needsAcceptance= */ false));
    cluster.moves.restoreRecord(0, pendingRecord);
    preventPreVotes();
    oldVoters.forEach(
        server -> restartServer(server, disk -> disk.restoreBackup(/* isDetected= */ false)));
    awaitVoters();
    target.startProcess();
    return true;
  }

  /**
   * Returns whether {@code target} has replaced {@link #first} in the logs, but not in the record.
   */
  private boolean moveWithoutRecord(SimulatedServer target) {
    followers.forEach(this::dropResponsesAfterReplacement);
    cluster.moves.startMove(0, replaceVoter(first, target));
    awaitCondition(this::isFirstReplaced);
    awaitDelivery();
    return cluster.moves.isMoving(0) && target.replicas[0] != null && target.replicas[0].hasState;
  }

  private void dropResponsesAfterReplacement(SimulatedServer server) {
    dropMessages(server, (_, body) -> body instanceof Message.AppendResponse && isFirstReplaced());
  }

  private boolean isFirstReplaced() {
    return !getStatus(leader).configuration().containsVoter(first.name);
  }

  /**
   * A minority with the current entries faces a majority of lost disks, until those are removed.
   */
  private void returnMajorityOfDisks() {
    if (cluster.shardCount > 1) {
      return;
    }
    restoreCluster();
    cluster.servers.forEach(SimulatedServer::startProcess);
    awaitVoters();
    electServer(leader);
    awaitDelivery();
    commitCommands(leader);
    if (cluster.checkers.getFirst().isRecovering()) {
      return;
    }
    preventPreVotes();
    List<SimulatedServer> majority = followers.subList(0, followers.size() / 2 + 1);
    majority.forEach(SimulatedServer::crashProcess);
    List<DiskCopy> currentCopies =
        majority.stream().map(server -> server.disk.createCopy()).toList();
    boolean isDetected = cluster.random.nextInt(3) == 0;
    for (SimulatedServer server : majority) {
      DiskCopy copy = server.disk.lostCopies.getLast();
      server.disk.installCopies(copy, copy, isDetected);
      // With markers, only a lineage without a branch of its own shows which side is the lost one.
      server.disk.setMarkers(
          _ -> server.disk.images[0].getConfiguration().lineage().branches().size() == 1);
      server.startProcess();
    }
    if (cluster.random.nextBoolean()) {
      restartServer(leader, SimulatedDisk::clearMarkers);
    }
    cluster.scheduler.runFor(2L * DELIVERY_MILLIS);
    majority.forEach(SimulatedServer::crashProcess);
    for (int i = 0; i < majority.size(); i++) {
      DiskCopy copy = currentCopies.get(i);
      restartServer(
          majority.get(i), disk -> disk.installCopies(copy, copy, /* isDetected= */ false));
    }
  }

  /** The leader's disk is replaced before it can tell anyone of its first commit. */
  private void returnDiskAfterFirstCommand() {
    DiskCopy lostCopy = restoreCluster();
    preventPreVotes();
    cluster.servers.forEach(SimulatedServer::startProcess);
    awaitVoters();
    electServer(leader);
    awaitCondition(() -> cluster.proposeCommand(leader, 0, 1) == RequestResult.ACCEPTED);
    long index = getStatus(leader).lastPosition().index();
    dropMessages(
        leader,
        (_, body) -> body instanceof Message.Append append && append.previous().index() >= index);
    awaitCondition(() -> !cluster.checkers.getFirst().isRecovering());
    restartServer(leader, disk -> disk.installCopies(lostCopy, lostCopy, /* isDetected= */ false));
    awaitVoters();
  }

  /** The followers receive only the lost log's own branch, which seems to answer their loss. */
  private void deposeReturnedDiskBeforeItsBranchArrives() {
    DiskCopy lostCopy = restoreCluster();
    preventPreVotes();
    cluster.servers.forEach(SimulatedServer::startProcess);
    awaitVoters();
    restartServer(leader, disk -> disk.installCopies(lostCopy, lostCopy, /* isDetected= */ false));
    awaitVoters();
    long lastIndex = getStatus(leader).lastPosition().index();
    dropMessages(
        leader,
        (_, body) ->
            body instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.index() > lastIndex));
    electServer(leader);
    awaitDelivery();
    addRepair(cluster.network.isolateServer(leader));
    electServer(first);
    awaitDelivery();
    commitCommands(first);
  }

  /** A needed voter returns with its marker, and with uncommitted lost entries of a later term. */
  private void returnUncommittedEntriesDuringOutage() {
    // The real log accepts no marker that it has not written.
    if (cluster.shardCount > 1 || cluster.hasLogFiles) {
      return;
    }
    cluster.servers.forEach(server -> server.disk.saveBackup());
    skipTerms(leader, 10);
    electServer(leader);
    commitCommands(leader);
    DiskCopy lostCopy = first.disk.createCopy();
    cluster.servers.forEach(SimulatedServer::crashProcess);
    awaitDelivery();
    cluster.recordLoss(
        0,
        new ShardChecker.Loss(
            AppliedEntries.EMPTY, /* isReported= */ true, /* needsAcceptance= */ false));
    cluster.servers.forEach(
        server -> restartServer(server, disk -> disk.restoreBackup(/* isDetected= */ false)));
    awaitVoters();
    electServer(leader);
    awaitDelivery();
    commitCommands(leader);
    if (cluster.checkers.getFirst().isRecovering()) {
      return;
    }
    var stoppedServers =
        new ArrayList<>(followers.subList(followers.size() / 2 + 1, followers.size()));
    stoppedServers.add(leader);
    for (SimulatedServer server : stoppedServers) {
      server.crashProcess();
      addRepair(server::startProcess);
    }
    restartServer(
        first,
        disk -> {
          disk.installCopies(lostCopy, lostCopy, /* isDetected= */ false);
          disk.setMarkers(_ -> true);
        });
    if (!cluster.scheduler.runUntil(
        () -> cluster.findLeader(0) != null, 2L * STEP_TIMEOUT_MILLIS)) {
      throw new InvariantViolation(
          "MajorityLiveness", "shard=0 has no leader: " + getStatus(first));
    }
  }

  /**
   * Commits further entries, stops all servers, and restores their disks from before. Returns a
   * copy of the leader's disk that holds some of the lost entries.
   */
  private DiskCopy restoreCluster() {
    List<Runnable> resumptions = preventPreVotes();
    List<DiskCopy> backups =
        cluster.servers.stream().map(server -> server.disk.createCopy()).toList();
    if (cluster.random.nextInt(3) == 0) {
      cluster.servers.forEach(server -> restartServer(server, SimulatedDisk::clearMarkers));
      awaitVoters();
    }
    skipTerms(leader, cluster.random.nextInt(4));
    electServer(leader);
    awaitDelivery();
    if (cluster.random.nextBoolean()) {
      electRandomServers(List.of(leader), 2);
      commitCommands(leader);
    }
    if (cluster.random.nextInt(4) == 0) {
      saveSnapshot(leader);
    }
    DiskCopy lostCopy = leader.disk.createCopy();
    commitCommands(leader);
    followers.forEach(this::saveSnapshot);
    cluster.servers.forEach(SimulatedServer::crashProcess);
    resumptions.forEach(Runnable::run);
    awaitDelivery();
    for (SimulatedServer server : cluster.servers) {
      server.disk.lostCopies.add(server.disk.createCopy());
      server.disk.installCopies(
          backups.get(server.id), backups.get(server.id), /* isDetected= */ false);
    }
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.recordLoss(
          shard,
          new ShardChecker.Loss(
              AppliedEntries.EMPTY, /* isReported= */ true, /* needsAcceptance= */ false));
    }
    return lostCopy;
  }

  private void skipTerms(SimulatedServer server, long termCount) {
    for (long i = 0; i < termCount; i++) {
      server.runInput(server.getReplica(0)::stepDown);
      server.runInput(server.getReplica(0)::startElection);
      server.runInput(server.getReplica(0)::stepDown);
    }
  }

  private void electRandomServers(List<SimulatedServer> servers, int maxCount) {
    for (int count = cluster.random.nextInt(maxCount + 1); count > 0; count--) {
      electServer(cluster.scheduler.drawElement(servers));
    }
  }

  private void awaitVoters() {
    awaitCondition(
        () ->
            getVoterNames().stream()
                .allMatch(name -> cluster.getServer(name).disk.images[0].hasMarker));
  }

  private List<String> getVoterNames() {
    return cluster.moves.getRecord(0).assignment().voterNames();
  }

  private List<String> replaceVoter(SimulatedServer oldVoter, SimulatedServer newVoter) {
    return getVoterNames().stream()
        .map(name -> name.equals(oldVoter.name) ? newVoter.name : name)
        .toList();
  }

  private static ReplicaStatus getStatus(SimulatedServer server) {
    return server.getStatus(0);
  }

  private void moveShard(List<String> voterNames) {
    cluster.moves.startMove(0, voterNames);
    awaitCondition(() -> !cluster.moves.isMoving(0));
    awaitDelivery();
  }

  private void electServer(SimulatedServer server) {
    server.runInput(server.getReplica(0)::stepDown);
    server.runInput(server.getReplica(0)::startElection);
    awaitCondition(() -> server.name.equals(getStatus(server).leaderName()));
  }

  private void commitCommands(SimulatedServer server) {
    for (int count = cluster.random.nextInt(1, 4); count > 0; count--) {
      cluster.proposeCommand(server, 0, 1);
    }
    awaitDelivery();
  }

  /** The caller must end the leadership next, or the entries are replicated after all. */
  private void appendUnreplicatedEntries(int entryCount, int sizeBytes) {
    Runnable resumeAppends = dropMessages(leader, Message.Append.class);
    for (int i = 0; i < entryCount; i++) {
      cluster.proposeCommand(leader, 0, sizeBytes);
    }
    awaitDelivery();
    resumeAppends.run();
  }

  private void saveSnapshot(SimulatedServer server) {
    server.runInput(server.replicas[0]::saveSnapshot);
    awaitDelivery();
  }

  private static void restartServer(SimulatedServer server, Consumer<SimulatedDisk> damage) {
    server.crashProcess();
    damage.accept(server.disk);
    server.startProcess();
  }

  /** Leaves all elections to {@link #electServer}, and returns the repair of each server. */
  private List<Runnable> preventPreVotes() {
    return cluster.servers.stream()
        .map(server -> dropMessages(server, Message.Suspicion.class))
        .toList();
  }

  private void distrustServer(SimulatedServer server, SimulatedServer peer) {
    server.setDistrusted(peer, true);
    addRepair(() -> server.setDistrusted(peer, false));
  }

  private Runnable holdMessages(SimulatedServer sender, Class<? extends Message.Body> type) {
    return addRepair(
        cluster.network.holdMessages(
            sender, (_, message) -> message.shard() == 0 && type.isInstance(message.body())));
  }

  private Runnable dropMessages(SimulatedServer sender, Class<? extends Message.Body> type) {
    return dropMessages(sender, (_, body) -> type.isInstance(body));
  }

  private Runnable dropMessages(
      SimulatedServer sender, BiPredicate<SimulatedServer, Message.Body> filter) {
    return addRepair(
        cluster.network.dropMessages(
            sender,
            (recipient, message) ->
                message.shard() == 0 && filter.test(recipient, message.body())));
  }

  /** Returns an action that runs {@code repair} before the end of the sequence. */
  private Runnable addRepair(Runnable repair) {
    repairs.add(repair);
    return () -> {
      if (repairs.remove(repair)) {
        repair.run();
      }
    };
  }

  private void awaitCondition(BooleanSupplier condition) {
    cluster.scheduler.runUntil(condition, STEP_TIMEOUT_MILLIS);
  }

  private void awaitDelivery() {
    cluster.scheduler.runFor(DELIVERY_MILLIS);
  }
}
