# Threads that run at fixed phases of the tick

## Problem

A provider's reply passes four threads before its task's next step is proposed: the gateway, a shard thread, the session's loop in each direction, and the shard thread again.
Each batched on its own schedule, every 1 to 2 ms, so each added a wait, and the reply then waited for the tick of 8 ms anyway.

A pass is expensive on these virtual machines, mostly because its code and data have left the caches: the kernel has only 79 of 485 µs a call. From the first table below, a wake-up costs about 33 µs on a shard thread and 100 on the gateway,
and a frame to a worker with its answer 180.

**Method.** `overload/base` with equal shares of clients: 7,500 calls/s, 2 cores a region. The regions of one run have different builds or options ([side by side](side-by-side.md)), so the figures are µs a call for one region,
from the scheduler's counters. A shard thread and an HTTP loop have the same load as at full size. The gateway's thread has half of it, and the session a quarter, so their gains are smaller at full size.

## Options

| One run | Shard | Gateway | HTTP | Session | Worker's sockets | Worker's tasks | Added wait, calculated |
|---|---|---|---|---|---|---|---|
| Before | 31.7 | 14.7 | 13.6 | 6.8 | 8.9 | 13.4 | |
| Every interval at 4 to 8 ms, unaligned | 28.3 | 11.1 | 12.2 | 4.6 | 6.3 | 12.2 | About 12 ms |

| Another run | Shard | Gateway | HTTP | Session | Worker's sockets | Worker's tasks | Added wait, calculated |
|---|---|---|---|---|---|---|---|
| Before | 36.3 | 16.1 | 14.8 | 7.2 | 9.3 | 14.5 | |
| **Fixed phases**, in two regions | 34.9, 33.5 | 15.2, 14.9 | 15.8, 15.0 | 6.0, 5.8 | 7.8, 7.7 | 13.5, 13.6 | About 1 ms |

**Chosen:** `TickPhase`. Busy socket loops run 1 ms before each half tick. The shard threads poll every 2 ms, at the half tick and in between. A frame leaves 0.5 ms after the half tick, and the worker's answer is read at once.
So a batch waits once, for the gateway, and the worker has 3.5 ms before a tick. An idle thread still starts at once. The phases save about 20 µs a call at this scale, and the median call delay of that run was 66 ms, against 65 to 69 in four runs without them.

A thread that is late waits for its successor's next instant, so a saturated server adds up to 4 ms for each thread.

| Not built | Why |
|---|---|
| One cycle in each tick | The batch of 8 ms needs about 6 ms through all threads, and on two regions more than the tick. |
| Each thread wakes the next at the end of its pass | It needs a hook at the end of a Netty iteration, and one wake-up for each pair of threads. |
| Shard threads every 4 ms, woken for a commit | The wake-ups for commits would replace the saved polls. |

## Longer intervals that follow the load

**Method.** All servers changed their intervals together every 2 s, by the monotonic clock of their common machine. So one run gives the CPU time and the call delay of each setting, 8 to 11 times in turn.
The CPU time is that of the threads that batch: shard, HTTP, sessions, Raft, gateway and worker. Delays are the medians of the half seconds' p50 and p99. The runs had trap limits of 1.
*Phases doubled* means sockets and frames every 8 ms, shard threads every 4 ms, and a Raft pass every 2 to 4 ms.

| `overload/base` | Three regions: µs a call | Delay ms | Two regions: µs a call | Delay ms |
|---|---|---|---|---|
| As shipped | 336 | 61/127 | 257 | 85/172 |
| Phases doubled | 295 | 75/140 | 229 | 97/194 |
| A tick of 16 ms | 315 | 68/147 | 240 | 90/177 |
| Both | 279 | 80/157 | 219 | 102/191 |

| `main-job` on 4 cores a region | Three regions, 73% busy: µs a call | Delay ms | Two regions, 94% busy: µs a call | Delay ms |
|---|---|---|---|---|
| As shipped | 250 | 80/185 | 177 | 200/509 |
| Both | 223 | 94/216 | 170 | 178/430 |

**Not kept.** With spare cores, a millisecond of median delay buys about 2 µs at full size, and the p99 of 150 ms has no room for it. On saturated cores the longer intervals do lower the delay, but they free only 7 µs, or 3% of a call:
threads that wait for a core batch by themselves, and `EntryPacer` already makes entries rarer. A rule that doubles the intervals above 85% of CPU use would gain that much, with a mode that five kinds of threads share
and that lengthens the delays from which admission reads its pressure. It would not prevent the takeover's stall, which [lacks several cores](cpu-per-call.md#on-half-the-cores).
