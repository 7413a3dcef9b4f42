# A whole cluster on two cores

## Problem

`region-crash` and `region-partition` should pass at 600 calls/s with nine JVMs on two cores. With under 1,000 live tasks, one call that
is a second late counts as a stall, so the machine needs spare capacity. The target is not met.

All figures are single runs at 660 calls/s on two pinned cores of a 32-core virtual machine, with 10 to 12 such runs at once, unless
noted. The machine's speed differed between rounds.

## Rounds

| Round | Variants | Result |
|---|---|---|
| Full load on cold JVMs, no entry pacing | Default; `nice`; `SCHED_BATCH`; no bytecode verification; `-Xbatch`; the optimizing compiler; 6 shards | None reached a steady state in 90 s. The first call came after 7 to 20 s, and after 43 s with the optimizing compiler. |
| Ramped load, paced entries, batched wake-ups | See the next table | All held the rate. |
| The chosen options and 6 shards, each region | | 2 of 6 passed. Two had late stalls, and two listed effects during the warm-up. |
| The same on an idle 2-core machine, region a | | Crash: 12.2 s at 646 calls/s. Partition: 22.1 s at 582 calls/s. Both failed. |
| The same with 20 status reads/s instead of 176, and 100-byte requests | | Crash: 4.8 s. Partition: 1.7 s. Both failed, on effects listed during the warm-up. This workload was not adopted. |

| Variant of the second round | Warm-up s | Takeover s |
|---|---|---|
| Unaligned heartbeats | 55 | 13.6 |
| Aligned heartbeats, as in all rows below | 69 | did not finish in time |
| Packets forwarded on a 4 ms grid | 54 | 16.5 |
| `SCHED_BATCH` | 54 | 6.8 |
| No bytecode verification, no leak detection, huge pages | 47 | 4.9 |
| The last three together | 39 | 19.5 |
| 6 shards | 43 | 6.2 |
| 3 shards | 40 | 3.9 |
| 6 shards and those three | 38 | 4.2 |

The JVM options were kept. Six shards were kept at first and then reverted, because they made the scenarios lighter than the default of 24.

## Wrong guesses

- Heartbeats seemed to explain why a server used 0.77 cores at 150 calls/s. Aligning them took an almost idle server from 0.35 to 0.32 cores.
- There is no hot spot. In a server's profile the shard thread has 22%, the HTTP event loop 18%, peer I/O 12% and the gateway 9%. The
  largest single function is `fdatasync`, with 4%.
- More cores do not leave the CPU per call unchanged: it was 2.3 ms on two cores and 3.9 ms on four, presumably because batches get smaller.

## Handovers

Most other scenario failures were stalls of one to three seconds, long after the fault, when leaders were balanced again.

| Cause | Change |
|---|---|
| A draining server gave all 8 shards to one successor, whose reported count lagged, and which passed 4 on. | The planner counts its own recent handovers. |
| Shards moved by count, and then again to their preferred leader. | They wait for a preferred leader that is healthy. |
| A handover through a relay took 570 ms instead of about 300. | There is none. |
| A new worker loaded about 1,000 classes, over 3 s, on its first task. | It loads the JSON classes before it connects. |

## The suite on four cores

With 24 shards, four cores for each scenario and eight scenarios at once, 29 of 38 passed in one run. None violated P1 to P5. That build also
refused starts while commits were 250 ms slower than their minimum. This did not help `overload`, and was not kept.

| Scenario | Failure |
|---|---|
| `overload` | Stopped without a verdict. In an earlier run the load generator lagged 92% of the time under its own retries, and tasks changed owners. |
| `provider-cut` | Takeover 10.7 s. A call written into the cut was listed after 7 s and resent 3.7 s later. |
| `rolling-restart` | One stall, with a delay of 1.35 s, at a handover to a server that had just started. Before the handover changes there were 22. |
| `old-disk-without-witness` | Delays of 1.1 s, 17 s after the heal, when shards returned to the restarted server. |
| `provider-faults` | A healthy provider's p99 was just over 250 ms. |
| `server-loss`, `crash-during-move`, `grow-and-shrink` | Effects were listed without a fault, and the last two had late stalls. They run six servers on the four cores. |
| `replace-region` | Takeover 18.1 s after the removal. |

## Later attempts on two idle cores

| Change | `region-partition` |
|---|---|
| Gentler ramp, and a live former leader's calls stay pending (`228a41e`) | Failed: 642 calls/s and no violation, but takeover 18.9 s. The first stall ended after 4.7 s, and four more followed |
| Event loops and shard threads every 4 ms, entries every 32 ms | Stopped by a timeout before its report. Tasks were overdue for 13 s after the fault, so it was not kept |

## The suite after the fixes

These runs follow the [virtual threads](thread-wake-ups.md), [overload control](overload-control.md) and the [start of sleeps](sleep-start.md). All have 24 shards
again. Most have four cores, as before. `rolling-restart` and the five scenarios with extra servers have eight, and were not repeated on four.

| Build and seed | Result |
|---|---|
| `df7ff92`, seed 1 | 38 of 39 passed. `long-outage` exceeded its new limit of 10% disk growth. |
| `8f789a9`, seed 1 | `long-outage` passed. |
| `593a3df`, seed 2, without the two `region-*` scenarios | 33 of 37 passed, and none had a violation. |

- **Disk growth.** Expired payloads are freed at a compaction, so disk use is a sawtooth, whose peaks level off only after two periods. Compaction triggers of
  3 to 5 files made that worse (14% against 10.3%), and 2 to 4 passed.
- **`host-pause`** with seed 2 found a [defect in balancing](leader-balancing.md#a-survivor-that-is-not-stable-yet), and passed after its fix.
- **`corrupt-log`, `long-outage` and `random-faults`** with seed 2 are open. Calls were 1 to 2 s late, 10 to 41 s after a restart. Most of those stalls coincide with the time
  when shards return to the new JVM. Loading the leader's and the gateway's classes before the server reports ready is the next thing to try.
  `random-faults` also cut the power of a 10 s after b's restart, and stalled for 25 s until a was back. Probably b had not rejoined yet; its log was not checked.

## Two cores after the fixes

Takeover in seconds, limit 10. Every run was free of violations. The slow machine took 2.4 times as long as the fast one for a fixed loop.

| Two cores of | Build | Crash of a, b, c | Partition of a, b, c |
|---|---|---|---|
| The fast machine | `8f789a9` | 1.9, 2.7, 1.8 | 3.3, **16.0**, 3.7 |
| The fast machine | `593a3df` | 2.3, **10.2**, 2.8 | 3.8, 3.9, 5.8 |
| The slow machine | `e1c24f8` | **13.3** with a profiler, 2.6, not run | **24.7**, **20.0**, 2.8 |

In both failures on the fast machine the stall of the takeover ended within 3.1 s. One to five later calls were up to 1.4 s late.
The failures on the slow machine also completed under 600 calls/s.

The bottleneck is code from the first compiler tier, which is 63% of all CPU time and has no hot spot. The kernel has 21%. These did not help:

| Attempt | Result |
|---|---|
| Entry interval equal to the excess latency, instead of half | Median delay 300 ms instead of 205 |
| Entry interval of at most 0, 16 or 33 ms instead of 67 | No better; without pacing, the p99 was about twice as long |
| A young generation of 16 or 256 MiB | 16 was slower, and 256 paused workers for over a second |
| More inlining | A lower delay in two runs, but five times the compilation time |

## The suite with witnesses

At `0f1d208`, 38 of 39 passed. `corrupt-log` missed its 10 s limit after the return by 10 ms, and had passed in five runs of earlier commits. Each survivor sent one call after a sleep
over a second late, 8 and 10 s after the return and before any handover. The restarting JVMs share four cores with the survivors, which is the likely cause. `0f1d208` also lets a change
of leader delay a timer by one commit latency, which may have contributed.
