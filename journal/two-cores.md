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
