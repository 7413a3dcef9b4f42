# Requests that arrive faster than they can be refused

## Problem

With [the controller](admission-control.md), on one core a region, 24 times the starts or 5,000 signals/s left the running tasks prompt, but the HTTP threads were delayed by 2 to 8 s and did not recover after the flood.
Every reply came after its client's timeout of 2 s, and each timeout was repeated.

A refusal takes 35 µs of the event loop when its code is compiled, a fifth of that in Baton's code, and about 80 µs in a server whose compiler shares one core. The loop got 12 to 20% of that core.
So no cheaper refusal could have prevented this. In the congested state a third of the loop's time went to streams that their client had reset.

## Options

One event loop with TLS was throttled to a twentieth of a core, which refuses about 1,700 requests/s. The harness's client offered 3,600 attempts/s for 12 s, and repeated each request until it had three refusals in time.
A second client sent ten requests a second. These are single runs on shared cores; the first two rows had twice the capacity and twice the load.

| Option | Flooding client's replies in time, 6 s and more into the flood | Second client's | After the flood |
|---|---|---|---|
| None | 0 to 1,200/s, then none | 0 to 66%, then mostly none | The loop's delay grew to 23 s |
| Close a connection after 256 refusals during congestion | None | Mostly none | No recovery. Three quarters of the time went to `onConnectionError`. |
| `WriteFailureFilter` alone | Mostly none | 0 to 70% | Delays up to 10 s |
| The filter, and closing | Under 200/s, once 470 | 30 to 100% | No recovery: a handshake needs several short iterations, and each close repeats a whole backlog. |
| **The filter, and reading only one flooding connection** | 270 to 1,500/s | 56 to 100%, mostly over 85% | The client's backlog drains |
| The same from 300 ms and 64 refusals | 320 to 1,050/s | The same | Drains more slowly |

**Failed in the cluster:** lowering a flooding connection's `MAX_CONCURRENT_STREAMS` to 64. The client then queued requests in its pool, sent each just before its timeout, and reset it at once. It also opened new connections.

## The quadratic close

When a connection is lost, each pending write fails, and Vert.x reports each failure to every open stream. With 1,024 of both that blocked the loop for seconds, in which other clients timed out and closed their connections too.
It may explain [K54](bugs/K54.md)'s servers that answered no request for 20 s. Only the first failure now reaches the codec.

## Limits

- A client whose own pool queues requests for longer than its timeout gets no reply in time, whatever the server does.
- A flood of new connections, each with few requests, is limited only by the connection count. It was not measured.
- A proxy's connection that is closed takes its admitted requests with it. Their clients must repeat them, as after any lost connection.

## One event loop on saturated cores

The scheduler divides a saturated core equally among runnable threads, so a single loop got a fifth of it. That was too little even for the repeats of the usual load, and the limiter's closed connections did not end the congestion.
A server now has at least two loops, which changes nothing from four cores on. These are single runs on one core a region, with the [timers' deferral](capacity-loss.md#deferring-timers-which-was-removed).

| Case | One loop | Two loops |
|---|---|---|
| A third of the CPU for 75 s: the loops' mean delay | 0.5 to 2.5 s | Under 0.1 s |
| The same: refused writes | 135,141 | 77,492 |
| The same: finished tasks whose status is read each second, after 40 s | About 40 | About 110 |
| `overload/steps`: the loops' highest mean delay; connections closed | 370 ms; yes | 171 ms; none |

The shard thread's part of the core falls in return, which is the likely cause of [a regression](bugs/T-deep-overload.md) where the running tasks far exceed the capacity.
