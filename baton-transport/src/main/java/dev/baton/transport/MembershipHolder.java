package dev.baton.transport;

import dev.baton.protocol.Membership;

/** Supplies and receives the membership in each handshake. Methods must not block. */
public interface MembershipHolder {
  Membership getMembership();

  /** Called before the sender's name is checked, so that it can add the sender to the peers. */
  void offerMembership(Membership membership);
}
