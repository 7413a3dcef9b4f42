# K52: a removed server stayed connected

- **Found:** Review.
- **Cause:** The sender was checked only at the handshake.
- **Fix:** Members close an inbound connection whose sender is no longer a peer. The removed server is then not ready, and reports them as unreachable.
- **Test:** The end of `MembershipChangeTest.removesServerThatCannotSaveMembershipAndDisconnectsIt`.
- **Cost:** None.

## Its certificate stayed valid

- **Cause:** Nothing related a certificate to a name, so its holder could act as any member.
- **Fix:** `RevocationFilter` closes a peer connection, in either direction, whose certificate has a removed server's name as its common name. It runs before the handshake's membership is read.
- **Rejected:** Requiring the common name to equal the sender's name. Operators' own certificates only had to name the host, so an upgrade would disconnect them.
- **Tests:** `MembershipChangeTest.refusesCertificateOfRemovedServer` and `acceptsCertificateOfRemovedServerThatAllMembersShare`.
- **Cost:** A server that reuses a removed server's certificate needs its own. A certificate with another common name is not revoked, and workers and clients know of no revocation.

## Connections were not counted during their TLS handshake

- **Cause:** Vert.x reports a connection only after the handshake, and the peer port had no limit.
- **Fix:** `ConnectionGuard` counts a channel from its acceptance. `HandshakeLimiter` bounds the peer port's unfinished handshakes.
- **Tests:** `ClientLimitsTest.countsConnectionsBeforeTheirTlsHandshakeEnds`, `HandshakeLimiterTest`.
- **Cost:** At the limit, a connection without a handshake can evict an idle one.

## The warning about CVE-2022-3171 was suppressed

- **Cause:** SOFAJRaft's generated parsers copy an embedded message each time that its field recurs, and no release has newer ones.
- **Fix:** `RpcMessages` refuses such a message before it is parsed. The warning concerns the generated code, which is unchanged, and stays off.
- **Test:** `RpcMessagesTest`.
- **Cost:** One more pass over the top-level tags of each message between replicas. It was not measured.
