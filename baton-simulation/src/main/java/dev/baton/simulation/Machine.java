package dev.baton.simulation;

import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedServer;
import java.time.Instant;

/** A server with its region and its wall clock. It outlives the server's processes. */
final class Machine {
  private static final long INITIAL_WALL_MILLIS = 1_800_000_000_000L;

  final SimulatedServer server;
  final int region;

  /** Stands for the verdict of the slowness detector. */
  boolean isReportedSlow;

  private final Scheduler scheduler;
  private long wallClockErrorMillis;

  Machine(Scheduler scheduler, SimulatedServer server) {
    this.scheduler = scheduler;
    this.server = server;
    region = server.id % Cluster.REGION_COUNT;
  }

  Instant readWallClock() {
    return Instant.ofEpochMilli(
        INITIAL_WALL_MILLIS + scheduler.getNowMillis() + wallClockErrorMillis);
  }

  void setWallClockError(long errorMillis) {
    wallClockErrorMillis = errorMillis;
  }
}
