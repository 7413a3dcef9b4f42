package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import java.util.List;

/**
 * Identifies a version of the membership across data losses, after which numbers are used again.
 *
 * @param branchIds the lineage of the log that committed it. Each possible loss adds a branch.
 */
record MembershipVersion(List<Long> branchIds, long number) {
  static MembershipVersion of(Membership membership) {
    return new MembershipVersion(membership.getBranchIdsList(), membership.getVersion());
  }

  static MembershipVersion of(NodeStatus status) {
    return new MembershipVersion(
        status.getMembershipBranchIdsList(), status.getMembershipVersion());
  }

  /** A version that follows a loss either includes {@code other} or has replaced it. */
  boolean isNewerThan(MembershipVersion other) {
    return startsWith(other)
        && (branchIds.size() > other.branchIds.size() || number > other.number);
  }

  /** Returns whether one of the two was given up, and only the membership's shard knows which. */
  boolean conflictsWith(MembershipVersion other) {
    return !startsWith(other) && !other.startsWith(this);
  }

  private boolean startsWith(MembershipVersion other) {
    return branchIds.size() >= other.branchIds.size()
        && branchIds.subList(0, other.branchIds.size()).equals(other.branchIds);
  }
}
