package dev.baton.core.port;

/**
 * A server's evidence that its disk has not been rolled back.
 *
 * @param markerId a random number that stays the same for as long as the server's marker matches
 *     its log. 0 means unknown.
 * @param confirmed whether the disk was known to be current when {@code markerId} was chosen, or
 *     has been confirmed by an operator since
 */
public record DiskProof(long markerId, boolean confirmed) {
  public static final DiskProof NONE = new DiskProof(0, false);

  /** Returns whether the disk holds every write since its marker had {@code earlierMarkerId}. */
  public boolean isCurrentSince(long earlierMarkerId) {
    return confirmed || (markerId != 0 && markerId == earlierMarkerId);
  }
}
