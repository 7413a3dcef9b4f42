# The open calls of a slow former leader

## Problem

A slow server's shards leave it within 1.5 s, but its 2,500 open calls stay. In `overload/slow-regions` they set the takeover time for two faults.
All figures are single runs at 7,500 calls/s on 2 cores a region.

## A slow path to the providers

With 2 s more to the providers the takeover took 7.2 s, in three stalls. Each ended at a multiple of the new round trip: both ends had timed out, and their congestion windows opened once in 2 s. Replies arrived 3 s late.

The run's records gave the number of overdue tasks in the second stall, without the calls that were sent after a given time. A stall is over 101.

| Calls that the slow server sends after the fault | Overdue tasks 5 s after it |
|---|---|
| As measured: for 1.25 s | 481 |
| For about 0.3 s, until the first retransmission | 122 |
| None | 96 |

| Option | Verdict |
|---|---|
| Hold all of a pool's calls while one connection retransmits | Not built. It can reach the second row at best, which is still a stall. The remaining replies wait in the provider's socket. |
| Status queries only | Not built. The caps allow 500 a second. |
| **The successor reconciles the open calls, as after a crash** | **3.0 and 3.1 s, in one stall,** for 2,600 resends to providers that deduplicate |

The former leader names the term in its reports, and the successor expires that term's permits with a [deferred listing](inherited-permits.md). The resend rule is unchanged.
A resend can meet its original at the provider and get 409 or 503, which would have listed the effect. So an attempt's result lists nothing while an earlier attempt's listing is deferred.

The first run also listed one call. A probe needed three round trips, exceeded `connect_timeout`, and so reset a working connection. A timeout that the kernel's round trip explains now resets nothing.
That rule has no unit test, because loopback has no such round trip.

## A capped link

The successor led after 1.5 s, but results and reports of unsent calls arrived 2 to 3 s later, and the server was silent again and again for up to 1.4 s. Its request to reconcile would be as late, so the successor decides:

- If their server has been silent, it reconciles a term's calls after 750 ms without a confirmation.
- It lists them after 2 s only if their server has not answered for 2 s either, and otherwise after 8 s. The calls of a server that restarts within 2 s are therefore listed 6 s later than before.

The links of b, c and a were capped in turn at half of their use, 39 s apart:

| Rules | Takeovers, s | Listed effects |
|---|---|---|
| Neither; only b, in two runs of `slow-regions` | 4.7 and 4.8 | 0 and 0 |
| The first | 5.5, 4.1, 4.8 | 558 |
| Both | 3.9, **9.0**, **8.2** | 0 |

In these two runs the first rule also applied to servers that had never been silent. That showed no gain, and would add resends to a busy return, so it was narrowed.

**The takeover from a capped link is not reliably within 5 s.** At the second fault of the last row, b had regained only one shard, and went to twelve at once. At the third, two transfers were lost on the congested link, and were repeated after 3.7 s.

## Tests

`FormerLeaderCallsTest` has a case for each rule, and half of the simulation's handovers name their term as delayed.
