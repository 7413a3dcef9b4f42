package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Changes the cluster's membership. */
@FunctionalInterface
public interface MembershipUpdater {
  /**
   * Applies {@code change} to the current version, again after each concurrent change, and yields
   * the saved result. Fails with {@link MembershipUnavailableException} or with what {@code change}
   * throws. Does not block.
   */
  CompletableFuture<Membership> updateMembership(UnaryOperator<Membership> change);
}
