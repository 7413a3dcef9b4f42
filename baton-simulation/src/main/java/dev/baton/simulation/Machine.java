package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.simulation.raft.SimulatedServer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A region's host: its wall clock, its Raft server and the process that currently runs on it. */
final class Machine {
  private static final long INITIAL_WALL_MILLIS = 1_800_000_000_000L;

  final int id;
  final int region;
  final SimulatedServer raftServer;

  private final Cluster cluster;
  private long wallOffsetMillis = INITIAL_WALL_MILLIS;
  private @Nullable ServerProcess server;

  Machine(Cluster cluster, SimulatedServer raftServer) {
    this.cluster = cluster;
    this.raftServer = raftServer;
    id = raftServer.id;
    region = id % Network.REGION_COUNT;
  }

  Instant getWallTime() {
    return Instant.ofEpochMilli(cluster.scheduler.getNowMillis() + wallOffsetMillis);
  }

  long getClockErrorMillis() {
    return Math.abs(wallOffsetMillis - INITIAL_WALL_MILLIS);
  }

  void shiftWallClock(long shiftMillis) {
    wallOffsetMillis += shiftMillis;
  }

  /** Returns the latest server process, which may have ended. */
  ServerProcess getServer() {
    return requireNonNull(server);
  }

  void startServer() {
    server = new ServerProcess(cluster, this);
  }

  void killServer() {
    getServer().thread.stop();
    getServer().gatewayThread.stop();
  }
}
