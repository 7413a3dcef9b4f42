# The kernel bounds retransmission

## Problem

A call could arrive for as long as the kernel retransmitted it ([K46](bugs/K46.md)), so no wait made `not_applied` safe. Only PINGs showed a lost HTTP/2 connection, and servers limit them ([K28](bugs/K28.md)).
A connection without a PING left was therefore avoided, with exceptions for a full pool and for a provider that refuses connections ([T-provider-connection-limit](bugs/T-provider-connection-limit.md)).

## Decision

Netty's epoll transport offers what the JDK lacks. Provider sockets have `TCP_USER_TIMEOUT` of 10 s, with keep-alive. Every 100 ms, `TCP_INFO` shows whether an HTTP/2 connection retransmits, and it then takes no call.
Whether a PING is left no longer decides where a call goes, and both exceptions are deleted.

One byte was written on loopback to a socket that dropped its packets, and the sender closed its socket at once. Each cell is one run.

| The loss ends after | Arrival without the timeout | With it |
|---|---|---|
| 5 s | 6.7 s | 6.7 s |
| 8 s | 13.6 s | Never |
| 11 s | 13.6 s | Never |
| 20 s | 27.2 s | Never |

10 s is the value with which the retransmission at about 6.5 s still happens. A shorter one would make more calls unknown in a brief outage.

## What stays

**Wrong guess: that the timeout replaces all PINGs and the budget of resets.**

| Mechanism | Why the kernel does not replace it |
|---|---|
| Two PINGs between replies, and probe handshakes | A TCP proxy acknowledges the packets of a path that is dead behind it. An egress proxy and many load balancers are such proxies, and `ConnectionFailureTest` has two such cases. |
| One stream reset for eight replies | It frees the provider's stream slots ([T-abandoned-streams](bugs/T-abandoned-streams.md)), on a connection that works. |
| `SO_LINGER=0` | It discards a killed server's calls at once, where the timeout would allow 10 s. |

## Cost

- A provider that leaves its receive buffer full for 10 s loses the connection, although `request_timeout` is longer.
- If a connection is lost behind a TCP proxy after its second PING, and others work, it takes calls until one times out, at most 128 that cannot be resent. Before, that needed a full pool.
  [An empty SETTINGS frame](bugs/T-provider-connection-limit.md) has since closed that gap.
- Keep-alive ends a lost idle connection after 10 s, instead of 6 s on HTTP/2 and 12 s on HTTP/1.1.

## Tests

`LossyRelay` drops packets with `IP_MINTTL`, which needs no privilege. `LateDeliveryTest.endsRetransmissionBeforeRequestTimeout`, `SlowCallTest.opensNoFurtherConnectionsForSlowCalls`
and `writesNoCallToLostConnectionWithoutPingLeft` at the connection limit failed before.
