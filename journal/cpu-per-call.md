# Why a call does not cost 250 µs

## Problem

A call cost 393 µs over three regions, against a target of 250 and a floor of 150. The main job should also pass on 4 cores a region. **Both are missed.**

## Method

`overload/base` has a quarter of the peak on a quarter of the cores. One build cost 430 and 532 µs there in runs ten minutes apart, so every comparison is [between the regions of one run](side-by-side.md).

async-profiler with `event=cpu-clock,alluser` works in the harness's user namespace, and samples on a high-resolution timer. It therefore lacks the [bias of the kernel's tick](network-cost.md#the-unsampled-time-was-a-sampling-error):
it found 109 of the shard threads' 121 µs. It omits the kernel, which `perf record` on the same cores put at 79 of 485 µs, mostly costs that do not grow with the load.

## Where the time goes

The profile is flat. The largest single function has 2% (`itable stub`), and the largest item of Baton's own is compression.

| Work | µs a call, in user space, at a quarter of the peak |
|---|---|
| Apply and decoding: two followers; the leader, with its callbacks | 30; 27 |
| Serializing, compressing and decompressing entries | 5; 7; 4 |
| The leader's updates, results, timers and queries | 8; 7; 6; 4 |
| HTTP/2, TLS and Vert.x for 0.43 requests | About 30 |
| Reading and rendering statuses; parsing starts and signals | 12; 5 |
| Gateway: HTTP/2 and TLS; its own logic; TLS handshakes | About 31; 10; 3 |
| History files; saves; lookups of starts | 6; 5; 2 |
| Worker: Jackson; dispatch; frames and TLS; the rest of the tasks | 24; 7; 11; 22 |

The same code is about twice as fast in a loop: compressing a call's bytes takes 2.6 µs there. Small structures of a shard, such as its ownership groups, miss the cache at each pass. A server allocates 72 KB for a call, over three regions.

## Changes

| Change, each by itself | Gain | Verdict |
|---|---|---|
| [Threads at fixed phases of the tick](tick-phases.md) | About 20 µs at a quarter of the peak, and an estimated 12 at the peak | Kept |
| [One deoptimization for each method](deoptimization.md#limits-of-1) | A tenth of a server, and up to a fifth of a worker | See there |
| A count of answered exchanges instead of a stream over them | 0.9 µs in the profile | Kept |
| The serializer of instants applies to properties. Jackson had replaced it. | 0.3 µs in the profile | Kept |
| Netty without bounds checks and leak detection, with its pooled allocator; Vert.x without context timings | None: 126.6 against 129.5 µs for a server, where regions differ by as much | Rejected |
| `InlineSmallCode=2500` without compact object headers | None on the shard, HTTP and gateway threads | Rejected |

## Work that could be deleted

The gains are from the profile. None exceeds 3% of a call, and together they would leave about 320 µs.

| Option | µs | Why it was not built |
|---|---|---|
| Statuses from a summary in memory | Up to 10 | The store and the first rendering are only a fifth of a read. Finished tasks would still be read, and [the summary is large](api-cost.md#not-built). |
| No confirmation of a speculative result | 6 | Eviction, adoption, `awaitAny` and local steps depend on it. |
| One buffer and promise for all frames of an HTTP/2 flush | 3.5 | It changes writability below the codec, which [has stalled streams](http-cost.md#why-flushconsolidationhandler-lost-replies). |
| A worker's update enters the entry as bytes | 2.5 | The leader validates and edits the parsed message. |
| No index of runnable tasks on followers | 2 | A new leader would scan for each group. |
| The leader passes the request that it has validated to the gateway | 1.5 | It lacks the effect key, which apply derives. |
| Payloads only in the log | 6, and the files' kernel time | [Erasure and checkpoints](history-files.md#choice) |
| Fewer commands for a task | 0 | A call has one update and one report, and a sleep or a signal one more pair. |
| Clients send to the shard's own server | 0 | With one server in a region, it holds every shard. |

## At full size

Three runs of `main-job` with the phases, on one contended host, with different JVM options. They show no gain of the phases: a quiet run without them, on the same day, had 360 µs.

| Options | Seconds that virtual CPUs waited | Result | µs a call: three; two regions | Call delay p50/p99 ms: three; two regions | Peak delay: crash; return; isolation |
|---|---|---|---|---|---|
| Trap limits of 1, `GCTimeRatio=4`, a worker's `NewRatio=11` | 792 | **Failed**: 28,487 calls/s, and 805 final statuses unread | 442; 457 | 93/503; 297/873 | 6.9; 4.7; 1.7 s |
| Those before | 378 | Passed | 421; 437 | 76/179; 141/530 | 1.2; 1.3; 4.5 s |
| Trap limits of 1, `GCTimeRatio=4` | 100 | Passed | 354; 388 | 70/141; 102/664 | 1.3; 5.0; 1.3 s |

The last run had shard 95, worker 51, HTTP 45, Raft 42, store 40, gateway 36, collector 19, sessions 11 and the workers' collector 10 µs.

## On half the cores

This did not run at full size. One run had half of the peak on 2 cores a region, with heaps to match. That overstates the costs that do not follow the load, and the harness's own 2 cores lagged 10 to 18% of the time.

| Phase | Calls/s | µs a call | Cores busy | Call delay p50/p99 ms | Stalls |
|---|---|---|---|---|---|
| Three regions | 15,105 | 330 | 80% | 121/537 | None |
| After a region's crash | About 12,600 | About 310 | 97% in the takeover | 455/2,202 for the whole run | 13, until the end. 38,658 requests were refused. |

**Three regions carry the load, and two do not.** Two regions of 4 cores have 266 µs for a call, with no room for a takeover. Busier threads are cheaper by themselves: the shard threads took 79 µs instead of about 100.
With two collector threads, the workers' pauses had a median of 171 ms, and 224 after the crash.
