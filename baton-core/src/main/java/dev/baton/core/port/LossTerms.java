package dev.baton.core.port;

/**
 * The latest terms after whose entries acknowledged writes may be missing, or 0.
 *
 * @param acceptedTerm two voters had lost records, and an operator accepted the loss
 * @param possibleTerm fewer than two voters could show that their disks were current, as after a
 *     power loss or a restore of copies
 * @param rollbackTerm as {@code possibleTerm}, and at least one of those disks was rolled back
 */
public record LossTerms(long acceptedTerm, long possibleTerm, long rollbackTerm) {
  public static final LossTerms NONE = new LossTerms(0, 0);

  /** For a loss without evidence of a rollback. */
  public LossTerms(long acceptedTerm, long possibleTerm) {
    this(acceptedTerm, possibleTerm, 0);
  }
}
