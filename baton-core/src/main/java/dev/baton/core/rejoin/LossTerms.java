package dev.baton.core.rejoin;

/**
 * The latest terms after whose entries acknowledged writes may be missing, or 0. Every voter saves
 * them before a replica with such a log joins, so the first leader of a later term knows them.
 *
 * @param acceptedTerm two voters had lost records, and an operator accepted the loss
 * @param possibleTerm fewer than two voters could show that their disks were current, as after a
 *     power loss or a restore of copies
 */
public record LossTerms(long acceptedTerm, long possibleTerm) {
  public static final LossTerms NONE = new LossTerms(0, 0);

  public LossTerms mergeWith(LossTerms other) {
    return new LossTerms(
        Math.max(acceptedTerm, other.acceptedTerm), Math.max(possibleTerm, other.possibleTerm));
  }

  public boolean covers(LossTerms other) {
    return equals(mergeWith(other));
  }
}
