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

  /** Returns the creation time of the last branch that starts at or before this position, or 0. */
  long getCommittedBranchMillis() {
    for (int i = lineage.branches().size() - 1; i >= 0; i--) {
      Lineage.Branch branch = lineage.branches().get(i);
      if (branch.firstIndex() <= position.index()) {
        return branch.creationMillis();
      }
    }
    return 0;
  }
}
