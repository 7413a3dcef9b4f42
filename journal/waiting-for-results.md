# Waiting for a task's result

## Problem

`awaitResult` and `baton task wait` polled, at intervals of up to a second. A result was up to 0.6 s late, and 100,000 waiting clients would have needed
100,000 linearizable reads a second, 12 times the peak's. `awaitResult` also waited out its timeout for a suspended task.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each wait is a query that a replica holds | A forwarded query times out after 10 s and is hedged after 0.6 s. Each would occupy the router, the peer connection and the replica, and be repeated at every takeover. |
| A listener on the local replica | A server holds only some shards in a larger cluster. |
| **One held query for each shard, for the stops after a log index** | Chosen. Its cost does not depend on the number of waits, the router already moves it between replicas, and a takeover does not concern it. |

A wait subscribes, then reads the task's summary linearizably, and reads it again when its ID's hash appears. So a hash collision or a repeated stop costs only a read.
A replica that lacks some stops, after a restart or over 4,096 of them, reports a gap. All waits of the shard then read again, at 200 a second.
Once a second the query needs a quorum, so that an isolated server ends its waits.

The reply needs two linearizable reads after the stop: the summary, and the status. One would do, if a rare early reply with `running` were acceptable.

## The client

**The first version collapsed at 3,000 waits.** The JDK's `HttpClient` opens a connection for every request until a first HTTP/2 handshake has ended, and again whenever its connection is full.
The handshakes timed out, and each failed wait then opened an HTTP/1.1 connection to poll. Now at most 1,000 waits share one `HttpClient`, later ones follow its first readiness check,
a failed wait moves to the next server, and at most 128 of the surrounding reads are open.

A lost machine closes no connection, so the waits of a connection share a readiness check every 2 s.

## Results

`benchmarks/features/run --groups waits --waits 100000`, one run. Three servers, a worker and the client shared 8 cores, on loopback.

| | Duration | Servers' and worker's CPU |
|---|---|---|
| 100,000 clients wait for 30 s, and each repeats its wait once | | 56 s |
| From a signal to the result, median of 30 | 47 ms | |
| A server is killed, and all tasks are signalled, until the last result | 23 s, without a failure | 62 s |

0.56 ms for each repeated wait is more than its two reads should cost. It was not profiled. The heap of a waiting request was not measured either; the limit assumes 4 KiB.

## Replaced tests

`BatonClientTest.waitsForTheResult` waited through `suspended`, and now waits through `running`. `reportsWhyATaskHasNotCompleted` covers the new rule for `suspended`.
