package dev.baton.raft;

/**
 * The last terms of the logs that may have lacked acknowledged entries, by cause. 0 means never.
 *
 * @param acceptedTerm a majority had lost records, and an operator accepted that
 * @param possibleTerm a majority could not show that their disks were current, as after a power
 *     loss or a restore of copies
 * @param confirmedTerm only an operator stated that a disk was current
 * @param rollbackTerm as {@code possibleTerm}, and that majority lacked a committed entry. So it
 *     was not only a power loss.
 */
public record LossTerms(
    long acceptedTerm, long possibleTerm, long confirmedTerm, long rollbackTerm) {
  public static final LossTerms NONE = new LossTerms(0, 0, 0);

  /** For a loss without evidence of a rollback. */
  public LossTerms(long acceptedTerm, long possibleTerm, long confirmedTerm) {
    this(acceptedTerm, possibleTerm, confirmedTerm, 0);
  }

  LossTerms mergeWith(LossTerms other) {
    return new LossTerms(
        Math.max(acceptedTerm, other.acceptedTerm),
        Math.max(possibleTerm, other.possibleTerm),
        Math.max(confirmedTerm, other.confirmedTerm),
        Math.max(rollbackTerm, other.rollbackTerm));
  }

  boolean covers(LossTerms other) {
    return equals(mergeWith(other));
  }
}
