# K52: a removed server stayed connected (partly fixed)

- **Found:** Review.
- **Cause:** The sender was checked only at the handshake.
- **Fix:** Members close an inbound connection whose sender is no longer a peer. The removed server is then not ready, and reports them as unreachable.
- **Test:** The end of `MembershipChangeTest.removesServerThatCannotSaveMembershipAndDisconnectsIt`.
- **Cost:** None.

**Open.** A certificate is not bound to the name in the handshake, so that of a removed server stays valid: `MembershipChangeTest.refusesCertificateOfRemovedServer` is expected to fail. The count of connections during a TLS handshake and the suppressed warning were not addressed here. For the former, `ClientLimitsTest.countsConnectionsBeforeTheirTlsHandshakeEnds` is expected to fail.
