This ships, with the start throttle of 0.1.0. The figures were measured on commit 86bc872.

# Wake-ups and system calls of an HTTP request

## Problem

In a profile of `peak-small-payloads`, the HTTP event loops used 55 µs a call without the workers' sockets, which is 110 µs a request.
Status reads used 18 µs more on the read threads, and the router's tick 2.7. No function stood out. Seven loops on each server woke up to 1,000 times
a second each, for less than one request at a time, and every reply had its own TLS record and `write`. Every status read woke a read thread,
although over half of them (an estimate from the Zipf distribution) find no new event.

## Changes

| Change | Reason |
|---|---|
| `FlushBatcher` defers a reply's flush behind the loop's queued tasks | Replies arrive in bursts, because commits and read rounds follow the shards' tick |
| One loop for two cores, each at most every 2 ms | A quarter of the iterations, and larger batches. A worker's round trip grows by about 1 ms. |
| A read that needs no store access runs on the shard's thread | Building its result costs less than waking a thread |
| `ReadExecutor` starts a second reader only when a read has waited 2 ms | One polling thread replaces a wake-up for each read. Behind a blocked read, another waits for the next submission or tick, about 10 ms at most. |
| The router's tick looks up each shard's leader once, in one pass | It did so twice for each open read |
| Rendered steps are flat arrays, which a document copies once; times bypass `DateTimeFormatter`; constant headers are `AsciiString`s; no streams | The cached steps were ropes, and were copied twice. These frames had about 4 µs a call. |

## Results

Profile samples in µs a call, on three regions. Each column is one 15 s window of one run. The consensus core, the worker's frames and
the store also changed between the runs, so the rows name frames. The samples [understate these threads](network-cost.md#the-unsampled-time-was-a-sampling-error).

| Work | Before | After |
|---|---|---|
| Event loops, without the workers' frames | 55 | 46 |
| Of that: writing replies | 16 | 13 |
| Of that: rendering | 7.8 | 5.9 |
| Of that: parking and selecting | 4.8 | 3.5 |
| Status reads on the read threads | 18 | 12 |
| Delivering inline reads on the shard threads | 0 | 0.7 |
| The router's tick | 2.7 | 1.0 |

The goal of half was missed. With one region down, the busiest loop used 28% of a core in two sampled windows, while starts were being refused.

The batching by itself, with 1,500 requests a second on two TLS connections to a stub router. The machine had 2 cores and a load average of about 10,
and the compiler had not finished, so these are the ranges of the last two of three alternating rounds, and only the counts are reliable.

| Variant | Thread CPU µs a request | Write calls a request |
|---|---|---|
| Two loops, 1 ms | 132 to 179 | 1.10 to 1.12 |
| The same with `FlushBatcher` | 119 to 176 | 0.26 to 0.44 |
| One loop, 2 ms, with `FlushBatcher` (chosen) | 97 to 106 | 0.21 to 0.29 |
| One loop, 4 ms, with `FlushBatcher` | 87 to 97 | 0.14 to 0.28 |

## Why `FlushConsolidationHandler` lost replies

An [earlier attempt](status-reads.md) put Netty's handler between the HTTP/2 codec and TLS. With bursts of replies of 20 to 100 KB, it stalled
a stream in 7 of 172 requests. The suspected cause was wrong: no bytes were pending, and a manual flush changed nothing. Removing the handler's own
flush of an unwritable channel did not help either.

In each inspected stall, Netty's flow controller had the connection marked as writable and the stream as unwritable, so Vert.x kept the reply in the stream's queue.
The likely sequence: the controller notifies the streams that the channel is writable, the first stream's write and flush fill the channel again because
the handler holds the bytes, and the other streams are skipped. TLS reports that change in a later task, when the channel has drained, so the controller sees none.

`FlushBatcher` is above the codec: a stream only queues its data during a notification, and the codec's own flushes pass at once. It had no stall
in 3,800 requests, over a quarter of them with a small socket buffer. `ConcurrentRepliesTest` fails with the old handler.

## Not built

The gains are estimates from the profile.

| Option | Gain, µs a call | Why not |
|---|---|---|
| A path matcher instead of Vert.x Web, which uses regular expressions and decodes the query twice | 3 | It replaces a maintained library for 0.5% of the total |
| 4 ms for loops without a worker's traffic | 4 | A second rule, and a slower sequential client |
| Each shard's leader and replicas cached between ticks | 1.5 | New requests would reach a new leader up to 25 ms later |
| Replies on Netty's codec, without Vert.x's streams and futures | Unknown | A second HTTP stack for three routes |

What remains is flat: HTTP/2 framing, HPACK, TLS and promises for each request, and for the first read of a task one index lookup and a `pread` for each chunk.
