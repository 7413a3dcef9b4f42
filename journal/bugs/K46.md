# K46: a call can arrive long after its last check (partly open)

[Operator decisions](../operator-decisions.md) has since replaced the refusal of the table's last row by a journaled deadline, which was rejected below while retransmission had no bound.

- **Found by:** the history checker, in a fault scenario.
- **Symptom:** a call reached the provider 13.7 s after a takeover. After an operator's `not_applied`, such a call is a second booking.

| Cause | Fix | Test |
|---|---|---|
| The kernel retransmitted from the socket of a killed server, which was the observed case. | A provider socket has `SO_LINGER=0` while a request is unanswered, so any close discards its data. [T-early-success](T-early-success.md) has the exception. | `LateDeliveryTest.resetsConnectionWithOpenCallWhenTheGatewayEnds` |
| An HTTP/2 connection was closed with a FIN after a request's timeout, and the kernel kept retransmitting. | Only a connection whose requests were all answered gets a FIN. | `resetsHttp2ConnectionWithTimedOutCall` |
| A full pool kept using a lost HTTP/2 connection that had no PING left. | A timeout without a read since the write retires the connection. | `retiresHttp2ConnectionThatIsSilentForTheRequestTimeout` |
| `not_applied` was saved while a former leader, alive or back in the cluster, still had the call open. | The leader refuses it with 429 while that server holds the permit, and for 2 s after each report of open calls in that term. A success that arrives meanwhile stands. | `EffectListingTest.refusesNotAppliedWhileAReturnedFormerLeaderHasOpenCalls`, `refusesOnlyNotAppliedWhileALiveFormerLeaderHoldsThePermit` |

These tests failed before. The first three observe connections on loopback, and lose no packets. A running server that is cut off now stops retransmitting after at most three times `request_timeout`.

**Cost.** Providers see a reset instead of a FIN when a server ends during a call. After a change of leader, `not_applied` can be refused for about `request_timeout`.
A client that repeats it without a new lookup can still miss an attempt that arrived and was not answered. The current leader's own open call does not prevent it.

**What no sender can prevent.** The check and the write are two steps, and a process can be frozen between them for any time. A proxy can also
hold a request. To the other servers, a frozen sender looks exactly like a destroyed one. They must either refuse `not_applied` for ever,
which leaves a destroyed machine's effects unresolvable, or accept it while the call can still arrive. Only the provider can refuse that call, by `Baton-Owner-Epoch`.
If the sender survives, its report lists the effect as conflicted. 

**Also open.** These tests in `LateDeliveryTest` are expected to fail:

- `discardsUnacknowledgedRequestWhenItsPermitIsRevoked`: a server that is cut off retransmits until [the kernel's timeout](../kernel-timeout.md) of 10 s. The first rejected change below would end that sooner.
- `resetsConnectionWithOpenCallAfterLargeSuccess`: `SO_LINGER` applies to the whole socket, so a reset that discards the open call can also discard the end of the confirmed one.

**Rejected.**

- Resetting all connections when the send lease lapses. The JDK does not tell acknowledged requests from others, so a short isolation would lose every open reply.
- A fixed delay before `not_applied` is accepted. It would follow every lost region and cover no pause, and the operator's lookup can precede it.
- Closing the connection after each success with a body over 8 KiB. Each such call would need a handshake and leave a port in `TIME_WAIT`, and an HTTP/2 connection can already have other open calls.
