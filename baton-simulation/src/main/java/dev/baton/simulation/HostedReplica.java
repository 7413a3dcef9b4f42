package dev.baton.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.Election;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.replica.raft.Leadership;
import dev.baton.replica.raft.LiveLeaders;
import dev.baton.simulation.raft.ReplicaApplication;
import dev.baton.simulation.raft.SavedState;
import dev.baton.simulation.raft.SimulatedReplica;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a replica, between the Raft core and its host's thread. The server's own {@link
 * Leadership} decides when the shard leads, and what it knows about its election.
 */
final class HostedReplica implements ReplicaApplication, Leadership.Host {
  private static final int CHECK_INTERVAL_MILLIS = 50;

  private final SimulatedShard shard;
  private final SimulatedHost host;
  private final SimulatedReplica replica;
  private final SimulatedServer server;
  private final LiveLeaders liveLeaders;
  private final Set<String> suspendedNames = new HashSet<>();
  private @Nullable Leadership leadership;

  /** The state that the host's thread has yet to load. */
  private @Nullable SavedState pendingState;

  HostedReplica(SimulatedShard shard, SimulatedHost host, SimulatedReplica replica) {
    this.shard = shard;
    this.host = host;
    this.replica = replica;
    server = replica.server;
    liveLeaders = new LiveLeaders(server::isAlive, this::getNowMillis);
    repeatInput(CHECK_INTERVAL_MILLIS, this::runChecks);
    repeatInput(
        shard.snapshotIntervalMillis,
        () -> {
          replica.releaseEntries();
          replica.saveSnapshot();
        });
  }

  /** Runs {@code input} on the Raft thread, unless this replica has stopped by then. */
  void runInput(Consumer<SimulatedReplica> input) {
    replica.runInput(() -> input.accept(replica));
  }

  void setSuspended(String followerName, boolean isSuspended) {
    if (isSuspended ? suspendedNames.add(followerName) : suspendedNames.remove(followerName)) {
      replica.runInput(() -> replica.replica.setSuspended(followerName, isSuspended));
    }
  }

  void transferLeadership(String targetName) {
    submitToLeadership(current -> current.startTransfer(targetName));
  }

  @Override
  public void loadState(SavedState state) {
    pendingState = state;
    host.thread.execute(
        () -> {
          host.loadState(state);
          if (state.equals(pendingState)) {
            pendingState = null;
          }
        });
  }

  @Override
  public void unloadState() {
    endLeadership();
  }

  @Override
  public void applyEntry(Entry entry) {
    host.thread.execute(() -> host.applyEntry(entry));
  }

  @Override
  public SavedState saveState(long deliveredIndex) {
    return pendingState == null ? host.saveState() : pendingState;
  }

  @Override
  public void handleEvent(Event event) {
    switch (event) {
      case Event.EntriesCommitted _ -> startLeadershipIfReady();
      case Event.Elected election -> leadership = new Leadership(this, replica.replica, election);
      case Event.LeaderChanged change -> {
        endLeadership();
        if (change.leaderName() != null) {
          liveLeaders.recordLeader(change.term(), change.leaderName());
        }
      }
      default -> {}
    }
  }

  @Override
  public boolean canChangeVoters() {
    return leadership != null && leadership.isActive();
  }

  @Override
  public String getNodeName() {
    return server.name;
  }

  @Override
  public long getNowMillis() {
    return NANOSECONDS.toMillis(server.getNanos());
  }

  @Override
  public void advanceTime() {
    server.advanceTime();
  }

  @Override
  public boolean areAllVotersAlive() {
    return replica.replica.getStatus().configuration().listAllVoters().stream()
        .allMatch(server::isAlive);
  }

  @Override
  public long getDeliveredIndex() {
    return replica.getDeliveredIndex();
  }

  @Override
  public void startListener(Election election) {
    host.thread.execute(() -> host.core.startLeading(this::proposeEntry, election));
  }

  @Override
  public void stopListener() {
    host.thread.execute(host.core::stopLeading);
  }

  @Override
  public void reportStepDown(long term, String cause) {
    shard.cluster.raft.trace(
        server, "ends term=%d of shard=%d, because %s".formatted(term, shard.index, cause));
  }

  @Override
  public String toString() {
    return replica.replica.getStatus().toString();
  }

  private void proposeEntry(long term, LogEntry entry) {
    var payload = new TaskEntry(entry, shard.scheduler.getNowMillis());
    submitToLeadership(current -> current.proposeEntry(term, payload));
  }

  private void submitToLeadership(Consumer<Leadership> input) {
    replica.runInput(() -> Optional.ofNullable(leadership).ifPresent(input));
  }

  private void runChecks() {
    liveLeaders.removeSilentLeaders();
    startLeadershipIfReady();
    if (leadership != null) {
      leadership.runChecks();
    }
  }

  private void startLeadershipIfReady() {
    if (leadership != null) {
      leadership.startIfReady(liveLeaders);
    }
  }

  private void endLeadership() {
    if (leadership != null) {
      leadership.stopListener();
      leadership = null;
    }
  }

  private void repeatInput(int intervalMillis, Runnable input) {
    shard.scheduler.scheduleTask(
        intervalMillis,
        () ->
            replica.runInput(
                () -> {
                  input.run();
                  repeatInput(intervalMillis, input);
                }));
  }
}
