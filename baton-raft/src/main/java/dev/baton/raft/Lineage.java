package dev.baton.raft;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * The branches of a shard's log, oldest first. After a loss, terms and indexes are used again, so a
 * position identifies an entry only together with its lineage.
 *
 * <p>A shard's first leader starts a branch, and so does the first leader after any possible loss.
 * No branch is ever removed from the list.
 *
 * @param lossTerms the losses after which these branches were started
 */
public record Lineage(List<Branch> branches, LossTerms lossTerms) {
  /** The lineage of an empty log, and of a log that was written without lineages. */
  public static final Lineage EMPTY = new Lineage(List.of(), LossTerms.NONE);

  /**
   * The entries from {@code firstIndex} until the next branch.
   *
   * @param id a random value
   * @param creationMillis the leader's wall clock. It decides which of two conflicting logs is the
   *     current one.
   * @param inheritedTermStarts the first position of each term among the entries before {@code
   *     firstIndex} that the leader did not know as committed. The lost log may have committed
   *     others at those indexes.
   */
  public record Branch(
      long id, long creationMillis, long firstIndex, List<LogPosition> inheritedTermStarts) {
    public Branch {
      inheritedTermStarts = List.copyOf(inheritedTermStarts);
    }

    private boolean hasInheritedOtherTerm(LogPosition position) {
      if (position.index() < firstIndex) {
        for (LogPosition start : inheritedTermStarts.reversed()) {
          if (start.index() <= position.index()) {
            return start.term() != position.term();
          }
        }
      }
      return false;
    }
  }

  public Lineage {
    branches = List.copyOf(branches);
  }

  /** Returns whether a log with this lineage cannot hold the entry at {@code other}. */
  public boolean excludes(LineagePosition other) {
    List<Branch> otherBranches = other.lineage().branches;
    int commonCount = countCommonBranches(other.lineage());
    LogPosition position = other.position();
    for (int i = commonCount; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      if (branch.firstIndex() <= position.index() || branch.hasInheritedOtherTerm(position)) {
        return true;
      }
    }
    return commonCount < otherBranches.size()
        && otherBranches.get(commonCount).firstIndex() <= position.index();
  }

  /** Returns the first index of the last branch, or 0. */
  long getLastBranchIndex() {
    return branches.isEmpty() ? 0 : branches.getLast().firstIndex();
  }

  Lineage withBranch(Branch branch, LossTerms newLossTerms) {
    return new Lineage(
        ImmutableList.<Branch>builder().addAll(branches).add(branch).build(),
        lossTerms.mergeWith(newLossTerms));
  }

  /**
   * Returns whether this lineage has the latest of the branches that only one of the two has. The
   * times of their common branches do not count, so a clock that was wrong then has no effect.
   */
  boolean isLaterThan(Lineage other) {
    int commonCount = countCommonBranches(other);
    return findLatestMillis(commonCount) > other.findLatestMillis(commonCount);
  }

  private int countCommonBranches(Lineage other) {
    int count = Math.min(branches.size(), other.branches.size());
    while (count > 0 && branches.get(count - 1).id() != other.branches.get(count - 1).id()) {
      count--;
    }
    return count;
  }

  private long findLatestMillis(int firstBranchIndex) {
    long latestMillis = Long.MIN_VALUE;
    for (int i = firstBranchIndex; i < branches.size(); i++) {
      latestMillis = Math.max(latestMillis, branches.get(i).creationMillis());
    }
    return latestMillis;
  }
}
