package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Replica;
import java.util.List;

/** Keeps the membership record, and asks each shard's leader to carry out its pending move. */
public final class MoveController {
  public int finishedMoveCount;

  private final SimulatedCluster cluster;
  private final ShardRecord[] records;
  private final boolean[] isCancelled;

  MoveController(SimulatedCluster cluster) {
    this.cluster = cluster;
    records = cluster.initialRecords.clone();
    isCancelled = new boolean[records.length];
  }

  public ShardRecord getRecord(int shard) {
    return records[shard];
  }

  public boolean isMoving(int shard) {
    return records[shard].targetNames() != null;
  }

  public void startMove(int shard, List<String> targetNames) {
    if (!isMoving(shard)) {
      ShardRecord record = records[shard];
      records[shard] =
          new ShardRecord(
              record.version() + 1,
              record.assignment(),
              new Configuration(targetNames).voterNames());
      isCancelled[shard] = false;
    }
  }

  public void cancelMove(int shard) {
    isCancelled[shard] = true;
  }

  /** Replaces the record with one from a restored disk. */
  void restoreRecord(int shard, ShardRecord record) {
    records[shard] =
        new ShardRecord(records[shard].version() + 1, record.assignment(), record.targetNames());
    isCancelled[shard] = false;
  }

  /** A lost assignment is saved again, with a position of the current log. */
  void requestChange(Replica leader) {
    Assignment assignment = records[leader.getShard()].assignment();
    if (assignment.getLineagePosition().conflictsWith(leader.getStatus().committed())) {
      startMove(leader.getShard(), assignment.voterNames());
    }
    if (isMoving(leader.getShard())) {
      leader.changeVoters(getExpectedVoters(leader.getShard()));
    }
  }

  /** The old replicas are kept until each new voter has its state. */
  void finishMove(int shard, Assignment assignment) {
    if (isMoving(shard)
        && !cluster.checkers.get(shard).isRecovering()
        && assignment.voterNames().equals(getExpectedVoters(shard))
        && assignment.voterNames().stream().allMatch(name -> hasState(name, shard))) {
      cluster.checkers.get(shard).checkAssignment(assignment);
      records[shard] = new ShardRecord(records[shard].version() + 1, assignment, null);
      finishedMoveCount++;
    }
  }

  private boolean hasState(String name, int shard) {
    ShardImage image = cluster.getServer(name).disk.images[shard];
    return image != null && image.hasState() && !image.hardState.hasLostRecords();
  }

  private List<String> getExpectedVoters(int shard) {
    return isCancelled[shard]
        ? records[shard].assignment().voterNames()
        : requireNonNull(records[shard].targetNames());
  }
}
