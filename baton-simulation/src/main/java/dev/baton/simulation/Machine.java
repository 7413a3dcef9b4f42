package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A region's host: its clocks, its disk and the server process that currently runs on it. */
final class Machine {
  private static final long INITIAL_WALL_MILLIS = 1_800_000_000_000L;

  final int id;
  final int region;

  private final Cluster cluster;
  private final long nanosPerMillisecond;
  private final List<Disk> diskBackups = new ArrayList<>(List.of(new Disk()));
  private long wallOffsetMillis = INITIAL_WALL_MILLIS;
  private Disk disk = new Disk();
  private boolean isMarkerValid;
  private boolean hasLostData;
  private @Nullable ServerProcess server;

  Machine(Cluster cluster, int id, long nanosPerMillisecond) {
    this.cluster = cluster;
    this.id = id;
    region = id % Network.REGION_COUNT;
    this.nanosPerMillisecond = nanosPerMillisecond;
  }

  long getNanos() {
    return cluster.scheduler.getMillis() * nanosPerMillisecond;
  }

  Instant getWallTime() {
    return Instant.ofEpochMilli(cluster.scheduler.getMillis() + wallOffsetMillis);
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

  boolean hasLostData() {
    return hasLostData;
  }

  void startServer() {
    if (server != null && !server.thread.isStopped()) {
      return;
    }
    disk.syncLog();
    ServerProcess process = new ServerProcess(cluster, this, disk);
    server = process;
    if (cluster.mode == Simulation.Mode.MOVING_REPLICAS) {
      process.thread.repeat(cluster.scheduler.drawInt(100, 2_000), this::reconcileReplica);
    }
    if (!process.hasReplica) {
      return;
    }
    Runnable onJoined =
        () -> {
          isMarkerValid = true;
          hasLostData = false;
          process.startRaft();
        };
    process.thread.execute(
        new Rejoiner(cluster.scheduler, process, isMarkerValid, onJoined)::runNextAction);
  }

  /** Adopts the current membership. A restart stands for starting or stopping the replica. */
  private void reconcileReplica() {
    disk.assignment = cluster.mover.getAssignment();
    disk.lastMovePosition = cluster.mover.getLastMovePosition();
    boolean isAssigned = disk.assignment.listIds().contains(id);
    hasLostData &= isAssigned;
    if (isAssigned != getServer().hasReplica) {
      killServer();
      if (!isAssigned) {
        disk.deleteReplica();
        isMarkerValid = false;
      }
      startServer();
    }
  }

  void killServer() {
    getServer().thread.stop();
    getServer().gatewayThread.stop();
  }

  void cutPower() {
    killServer();
    disk.truncateLog(cluster.scheduler.drawInt(disk.syncedCount, disk.log.size()));
    isMarkerValid = false;
  }

  Disk backUpDisk() {
    diskBackups.add(disk.createCopy());
    return diskBackups.getLast();
  }

  /** Replaces the disk with an empty or an earlier one. */
  void rollBackDisk() {
    restoreDisk(cluster.scheduler.drawElement(diskBackups));
  }

  void restoreDisk(Disk backup) {
    cutPower();
    disk = backup.createCopy();
    hasLostData = true;
  }
}
