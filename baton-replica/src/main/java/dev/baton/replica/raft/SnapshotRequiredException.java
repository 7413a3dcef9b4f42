package dev.baton.replica.raft;

import dev.baton.core.rejoin.LogPosition;

/** The leader no longer has the entries that it would have to send to this replica. */
public final class SnapshotRequiredException extends Exception {
  private static final long serialVersionUID = 1L;

  private final String leaderName;
  private final transient LogPosition snapshotPosition;

  SnapshotRequiredException(String leaderName, LogPosition snapshotPosition) {
    super(
        "The log ends before the snapshot of leader=%s at %s"
            .formatted(leaderName, snapshotPosition));
    this.leaderName = leaderName;
    this.snapshotPosition = snapshotPosition;
  }

  public String getLeaderName() {
    return leaderName;
  }

  public LogPosition getSnapshotPosition() {
    return snapshotPosition;
  }
}
