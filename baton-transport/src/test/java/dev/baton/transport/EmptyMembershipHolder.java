package dev.baton.transport;

import dev.baton.protocol.Membership;

final class EmptyMembershipHolder implements MembershipHolder {
  @Override
  public Membership getMembership() {
    return Membership.getDefaultInstance();
  }

  @Override
  public void offerMembership(Membership membership) {}
}
