package dev.baton.core.port;

/**
 * The latest terms after whose entries acknowledged writes may be missing, or 0.
 *
 * @param acceptedTerm two voters had lost records, and an operator accepted the loss
 * @param possibleTerm fewer than two voters could show that their disks were current, as after a
 *     power loss or a restore of copies
 */
public record LossTerms(long acceptedTerm, long possibleTerm) {
  public static final LossTerms NONE = new LossTerms(0, 0);
}
