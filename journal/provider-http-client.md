# The provider HTTP client

## Problem

The send permit must be checked after all queueing and connecting, directly before the write. "Not sent" must be
certain, because it permits a resend at a provider that does not deduplicate. One server has tens of thousands of calls
in flight and about 40 µs of CPU for each.

## Options

| Option | Finding |
|---|---|
| `java.net.http`, OkHttp, Apache HttpClient | Not built. Each resends in some cases by default, and queues internally after the caller's last check. |
| The Vert.x client | An earlier prototype took 47 µs a call at 10,000 calls/s, and 198 µs on a single connection. Its pool chooses the connection, so the caller cannot prefer one that answers PINGs and has a flow-control window. |
| Netty's codecs under a pool of our own | Chosen. |

`GatewayBenchmark` counts the gateway's threads only, so garbage collection is left out and the figures are not
comparable with the prototype's. Single runs on 2 shared cores, with the server in the same process:

| Load | CPU for each call |
|---|---|
| HTTP/2, 10,000 calls/s, 10,000 in flight | 37 µs |
| The same while the machine was overloaded, 30,000 to 46,000 open | 22 to 50 µs |
| HTTP/2, 300 calls/s | 738 µs, falling to 163 µs after 30 s |
| HTTP/1.1, 2,000 calls/s | 54 to 61 µs |

Those runs had one provider. A real server, with four providers on four threads, took 127 µs a call at 3,300 calls/s. The
benchmark with that load reproduces it (the last three rounds of single runs, on a busy machine):

| Threads | Shortest interval between iterations | CPU for each call |
|---|---|---|
| 4 | 1 ms | 142, 123, 101 µs |
| 1 | 1 ms | 92, 80, 75 µs |
| 1 | 4 ms | 70, 68, 72 µs |

Eight cores now get two threads. One would be cheaper, but has little slack for 15,000 calls/s with TLS after a region is lost.
The longer interval gains little, and delays both the reply and the next call.

## What the tests found

- **HTTP/1.1 cannot avoid unknown outcomes.** Through nginx with a 40 ms keep-alive timeout, 25 requests a connection
  and five reloads, 18 of 800 effects were unknown on HTTP/1.1. On HTTP/2 none was: 370 streams were refused and resent,
  with no second arrival. Hence the default `idle_timeout` of 1 s, which closes a connection before common servers do.
- **A pause discarded replies that had arrived.** After the gateway's thread had stalled past the request timeout, the
  timer ran before the sockets were read. A tick that is late now enforces no timeout.
- **Wrong guess: a saturation flag bounds the queue.** The flag is set by the event loop, and a burst is reserved before
  that. The HTTP/1.1 benchmark had 11,029 open calls on at most 4,000 connections, and a crash would have made all of them
  unknown. Reservations are now bounded by what the connections can carry.

When a region is cut off from its providers silently, every call written before the gateway notices becomes unknown.
With a limit of 2 s of silence, `provider-cut.yaml` left 128 effects for an operator at about 500 calls/s. The limit is
now 1 s; a false alarm only opens another connection. The gain has not been measured.

## A region without providers

`provider-cut` had a takeover of 10.7 s, which was a chain of timeouts:

| Seconds after the cut | Before | Now |
|---|---|---|
| The provider counts as unreachable | 4: silence, then a connect timeout | 2.5: no connection answers a PING, and a probe has not connected |
| The handover starts | 6 | 4.5 |
| Open calls become unknown | 6.5: the PING timeout | 4, at the connect timeout, if the provider deduplicates |
| The resend | 10.7: its status query waited for the new rate coordinator | At most 0.5 s of waiting, with `auto` |

One run at 100 calls/s with 6 shards on two saturated cores took 5.9 s. That run still failed, on stalls up to 14.6 s after the
heal; its median call delay was 282 ms even before the fault.

A shorter PING timeout was rejected: without deduplication, it would turn a pause of the provider into work for an operator.
A slow provider still answers PINGs, a late tick judges nothing, and a false alarm ends with the next byte that is read.

## Coupling between providers

In `provider-faults` a healthy provider's p99 was just over 250 ms. Reading the code found no queue, limit or connection that
providers share. They share CPU, namely the gateway's and the shards' threads, and a provider's recovery releases most live tasks
at once. Whether that burst was the cause has not been measured.

## The circuit breaker

A plain failure ratio fails in two ways under this workload; both were reasoned out first and are now in
`CircuitBreakerTest`. Failures return in a millisecond and successes in a second, so the first results of a takeover's
burst are all failures: they are therefore compared with the starts as well. Timeouts arrive 30 s after an outage has
ended: a failure is therefore ignored once a later request has succeeded.

Latency alone does not open the breaker, because some providers normally take a minute.
