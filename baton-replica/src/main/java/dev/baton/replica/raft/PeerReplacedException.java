package dev.baton.replica.raft;

/** A rejoin may hold an answer of a peer's replaced disk, so the replica starts again. */
public final class PeerReplacedException extends Exception {
  private static final long serialVersionUID = 1L;

  PeerReplacedException() {
    super("A peer's marker has a new generation");
  }
}
