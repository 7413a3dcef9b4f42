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
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a replica, between the Raft core and its process's thread. The server's own {@link
 * Leadership} decides when the shard leads, and what it knows about its election.
 */
final class HostedReplica implements ReplicaApplication, Leadership.Host {
  private static final int CHECK_INTERVAL_MILLIS = 50;
  private static final int SNAPSHOT_INTERVAL_MILLIS = 2_500;

  private final Cluster cluster;
  private final ServerProcess process;
  private final SimulatedReplica replica;
  private final SimulatedServer server;
  private final LiveLeaders liveLeaders;

  private @Nullable Leadership leadership;

  /** The state that the process's thread has yet to load. */
  private @Nullable SavedState pendingState;

  HostedReplica(Cluster cluster, ServerProcess process, SimulatedReplica replica) {
    this.cluster = cluster;
    this.process = process;
    this.replica = replica;
    server = replica.server;
    liveLeaders = new LiveLeaders(server::isAlive);
    repeatInput(CHECK_INTERVAL_MILLIS, this::runChecks);
    repeatInput(
        SNAPSHOT_INTERVAL_MILLIS,
        () -> {
          replica.releaseEntries();
          replica.saveSnapshot();
        });
  }

  /** Runs {@code input} on the Raft thread, unless this replica has stopped by then. */
  void runInput(Consumer<SimulatedReplica> input) {
    replica.runInput(() -> input.accept(replica));
  }

  void transferLeadership(String targetName) {
    submitToLeadership(current -> current.startTransfer(targetName));
  }

  @Override
  public void loadState(SavedState state) {
    pendingState = state;
    process.thread.execute(
        () -> {
          process.loadState(state);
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
    process.thread.execute(() -> process.applyEntry(entry));
  }

  @Override
  public SavedState saveState(long deliveredIndex) {
    return pendingState == null ? process.saveState() : pendingState;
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
  public boolean isDiskSlow() {
    return false;
  }

  @Override
  public long getDeliveredIndex() {
    return replica.getDeliveredIndex();
  }

  @Override
  public void startListener(Election election) {
    process.thread.execute(() -> process.shard.startLeading(this::proposeEntry, election));
  }

  @Override
  public void stopListener() {
    process.thread.execute(process.shard::stopLeading);
  }

  @Override
  public void reportStepDown(long term, String cause) {
    cluster.raft.trace(server, "ends term=%d, because %s".formatted(term, cause));
  }

  @Override
  public String toString() {
    return replica.replica.getStatus().toString();
  }

  private void proposeEntry(long term, LogEntry entry) {
    if (!cluster.hasClockFaults) {
      cluster.committedLog.recordClockOffset(
          term, entry.getTimeMillis() - cluster.scheduler.getNowMillis());
    }
    var payload = new TaskEntry(cluster.convertEntry(entry));
    submitToLeadership(current -> current.proposeEntry(term, payload));
  }

  private void submitToLeadership(Consumer<Leadership> input) {
    replica.runInput(() -> Optional.ofNullable(leadership).ifPresent(input));
  }

  private void runChecks() {
    liveLeaders.updateLiveness();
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
    cluster.scheduler.scheduleTask(
        intervalMillis,
        () ->
            replica.runInput(
                () -> {
                  input.run();
                  repeatInput(intervalMillis, input);
                }));
  }
}
