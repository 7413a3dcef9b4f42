# Lock convoys of virtual threads in a takeover

**Problem.** A [trace of each call's stages](takeover-phases.md) showed a few replays that started 130 to 750 ms after their history had arrived, while the median was 9 to 33 ms.
Those few were the takeover's slowest calls. A collector's pause explains up to 140 ms of the shorter waits, and none of the longest. In the same runs an update needed up to 240 ms from the task's thread to an idle shard thread.

**Cause, by reading.** Each replay entered the monitor of its session's `HistoryLoader`, and each update that of its `Outbox`. Since Java 24 a virtual thread that waits for a monitor leaves its carrier.
A release wakes one waiter, which goes to the end of the scheduler's queue, and only its own release wakes the next. So N waiters need N passes of a queue that takes tens of milliseconds in a takeover, while later threads find the monitor free.
The socket's reader and writer wait in the same line. One preempted holder starts such a convoy.

| Option | Verdict |
|---|---|
| `ReentrantLock` | It also wakes one waiter at a time. Not measured. |
| A spin lock | The holder is preempted just when the cores are saturated. Not measured. |
| **A lock-free queue of encoded messages, and one caller that releases the window's bytes for all** | Chosen. It costs one allocation and copy for each message. |

Two isolations in each run, at 7,000 calls/s on 2 cores a region. Times are in ms.

| | From history to replay: the slowest calls; the median of their half second | Peak call delay |
|---|---|---|
| Monitors | 84 and 126; 22 to 48 | 1,319; 994 |
| Monitors, with later reconciliation | 182 and 221; 6 to 11 | 1,073; 1,240 |
| Monitors, with a higher priority for the server's threads | 746; 16 to 33 | 1,318; 1,583 |
| No locks | 77 and 124; 37 to 162 | 1,247; 1,053 |
| No locks, with ticks ahead of the shard thread's queue | Not read | 1,113; 1,152 |

The slowest replays now start about as late as the others. **The peak call delay shows no gain beyond the noise:** saturated cores still set it.
Four crashes at full size had 1,420 to 1,589 ms with this change, all on contended hosts. Such hosts had 1,220 to 1,706 ms without it, and quiet ones 900 to 1,090 ms, so neither a gain nor a loss is established there.
`HistoryLoadTest.startsAllReplaysButOneWhileTheLoaderIsLocked` failed first.
