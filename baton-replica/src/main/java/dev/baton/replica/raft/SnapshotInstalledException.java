package dev.baton.replica.raft;

import dev.baton.raft.Snapshot;

/** A peer's snapshot has replaced the log, so the replica starts again as a witness. */
public final class SnapshotInstalledException extends Exception {
  private static final long serialVersionUID = 1L;

  SnapshotInstalledException(Snapshot snapshot) {
    super("The log was replaced by the snapshot at " + snapshot.position());
  }
}
