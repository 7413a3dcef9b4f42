package dev.baton.raft;

/**
 * Identifies an entry across losses.
 *
 * @param lineage that of a log that holds the entry. It may include later branches.
 */
public record LineagePosition(Lineage lineage, LogPosition position) {
  public static final LineagePosition EMPTY = new LineagePosition(Lineage.EMPTY, LogPosition.EMPTY);

  /**
   * Returns whether the lineages show that no log holds both entries. If both are committed, one of
   * them was given up in a loss.
   */
  public boolean conflictsWith(LineagePosition other) {
    return (position.index() >= other.position.index() && lineage.excludes(other))
        || (other.position.index() >= position.index() && other.lineage.excludes(this));
  }

  /** Returns the lineage without the branches that start after this position. */
  Lineage getReachedLineage() {
    return lineage.getLastBranchIndex() <= position.index()
        ? lineage
        : new Lineage(
            lineage.branches().stream()
                .filter(branch -> branch.firstIndex() <= position.index())
                .toList(),
            lineage.lossTerms());
  }
}
