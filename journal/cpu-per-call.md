# Why a call does not cost 250 µs

## Problem

A call cost 393 µs over three regions, against a target of 250 and a floor of 150. The main job should also pass on 4 cores a region without a stall. **Both are missed.** [What stands in the way](#what-stands-in-the-way) is the summary.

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
| [One deoptimization for each method](deoptimization.md#limits-of-1) | A tenth of a server at a quarter of the peak, and nothing at the peak | Rejected |
| [Longer intervals](tick-phases.md#longer-intervals-that-follow-the-load), on 4 cores a region | 27 µs for 14 ms of median call delay, or 7 µs on saturated cores | Rejected |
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

One run had the full load of `main-job` on 4 cores a region, on a quiet host, with a crash and without a return. It was an experiment: it had trap limits of 1, and [doubled intervals](tick-phases.md#longer-intervals-that-follow-the-load) for half of the time.
It passed without a refusal. The rows for 8 cores are from the run before it on the same host, with the same trap limits.

| Cores a region | Regions | Calls/s | µs a call | Cores busy | Call delay p50/p99 ms |
|---|---|---|---|---|---|
| 8 | Three | 29,898 | 398 | 44% | 72/151 |
| 4 | Three | 29,759 | 302 | 73% | 90/247 |
| 8 | Two | 30,273 | 372 | Not recorded | 99/380 |
| 4 | Two | 29,891 | 252 | 94%, by its CPU time | 188/742 |

| Three regions, usual intervals, µs a call | Shard | Worker | HTTP | Raft | Store | Gateway | Sessions | Collectors: server; worker |
|---|---|---|---|---|---|---|---|---|
| 8 cores | 106 | 60 | 56 | 45 | 44 | 40 | 12 | 15; 11 |
| 4 cores | 80 | 50 | 45 | 33 | 38 | 32 | 10 | 9; 11 |

**Two regions carried the load, but the crash stalled tasks for 8.6 s,** with a peak call delay of 4.3 s and up to 3,969 overdue tasks.

**The shipped build fails the whole job there,** in one run at 53ab22b2 on a quiet host, with no violation. Three regions completed 29,606 calls/s at 356 µs, with 88% of their cores.
Two were 99% busy and completed 25,575 calls/s at 313 µs, of which the workers' collectors took 37, in pauses of up to 358 ms. The crash stalled tasks for 42 s with a peak of 18 s, the return for 37 s and the isolation for 25 s.
83% of the starts were acknowledged within 15 s, a server grew to 7.2 GiB, and 471 final statuses stayed unread. Eight cores allow 267 µs for a call at 30,000 calls/s, which is the obstacle.
That is much worse than the experiment, whose options and admission rules differed. Which of them matters was not measured.

An earlier run of `--set cluster.cores_per_region=4` failed on a full disk: the run before it had timed out on a contended host, and had left its files.
It had the cores 83% busy on three regions and 97% on two, with worker pauses of up to 682 ms. So the shipped build may not even carry the load on two regions of a slow host.

An earlier run with half of the peak on 2 cores a region had predicted worse: 330 µs on three regions, and on two only 12,600 of 15,000 calls/s at 310 µs, with stalls until the end. It overstated the costs that do not follow the load.

## What stands in the way

**Of 250 µs.** The same code needs a fifth less CPU time on 4 cores than on 8, in every group of threads, and a third less on two saturated regions, where it reaches 252.
So much of the cost on 8 cores is that of short bursts on cores that are idle half of the time, and not of instructions. The virtual machines have no hardware counters, so cold caches are an inference, from this and from the loops above.

| Way to 250 | Measurement | Obstacle |
|---|---|---|
| Less work | In a new profile with trap limits of 1, the largest function has 3% (`itable stub`), and none of Baton's has 1%. Code that is not fully compiled has 5%. | All known deletions together leave about 320 µs. |
| Larger batches | 27 µs for 14 ms | The p99 of 148 ms is at its target of 150. |
| JIT options | 398 against 399 µs | No gain |
| Fewer threads | Part of the fifth, because thread counts follow the cores. Half the HTTP loops [gained nothing](network-cost.md#options-of-a-whole-process), and one peer loop 5 µs. Shard threads were not measured alone. | A returning server's shard threads need 2.4 cores. |
| Confining a server to fewer cores while it has little load | Up to that fifth; not built | It would lower the figure and add no capacity, and a takeover needs all cores within 100 ms. |

**Of 4 cores without a stall.** Two regions have 0.5 of their 8 cores to spare. On 8 cores a region, the first two seconds of a takeover keep 15 of the 16 surviving cores busy, of which the usual load needs 11.
The workers' collector takes 30 to 36 µs on two regions, and pauses them for a median of 159 ms about every 1.7 s. Refusing status reads during the takeover would free an estimated 1.5 cores, and was not tried.

**Of 1.3 bytes written for a payload byte.** It is 1.63 to 1.66. The uncompressed history files alone are 1.1, and [each way to shrink them](log-compression.md#options) adds 15 to 18 µs a call, or needs a new store.
