package dev.baton.replica.raft;

/** A leader's log conflicts with a committed entry, which shows that a majority has lost it. */
public final class DivergedLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  DivergedLogException(String leaderName, long index) {
    super(
        "leader=%s lacks the committed entry at index=%d, so acknowledged writes are lost. This data directory may hold their only copy. Move it aside and restart the server."
            .formatted(leaderName, index));
  }
}
