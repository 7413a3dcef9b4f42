# What a new leader does first

## Problem

At peak, the elections end 0.7 s after a fault and the last handover to the other survivor after 1.2 s, but calls stayed overdue for 3 to 5 s. The survivors have about
three spare cores. The backlog needs about 10 core-seconds, and 10,000 open calls were reconciled in the same second.

## Attempts

Isolation of region b, which leaves the 80 ms link, with 450-byte payloads unless stated. One run each.

| Change | Takeover s | Kept |
|---|---|---|
| None, 200-byte payloads, with a profiler. The worker paused for 1.3 s of the first 3 s, in six mixed collections. | 5.1 | |
| The worker's cache in insertion order, so that a notification relinks no old objects | 3.3 | Yes |
| A fixed heap and young generation, and promotion at the first collection | 3.4 | No |
| Calls that the former leader had sent are reconciled at a growing rate | 1.7 | Yes |

The last run also had a faster machine, with 374 against 496 µs a call before the fault, so the change's own gain is smaller than it looks.
It delayed the resolution of those calls by up to 3.5 s, until the rate [was raised](exposed-calls.md). The resolution time stayed at 18 s, because the slowest provider reply sets it.

Lowering the priority of RocksDB's compaction threads was rejected untested: they hold the database's mutex at times, and the shard threads need it.

## Three delays at any load

- **A refused handover counted twice.** A shard refuses one until the former send lease has expired. The planner counted each attempt, took the survivors as balanced,
  and moved the last shard a second later. It now counts shards.
- **Unsent calls waited for a status query.** With `auto`, the calls of the former leader's last 300 ms are now resent at once. They had waited up to 500 ms for a
  query budget, which a new rate coordinator grants only after 2.6 s.
- **A handover before the first tick** left the failed leader's permits open, and the successor waited 2 s for that leader to confirm them. Two of six light runs took
  3.4 and 3.7 s instead of 1.8 s, and one of them had handed over a shard 4 ms after its election. The permits now expire before the handover.

## With full-size payloads

| Finding | Change | Evidence |
|---|---|---|
| `zimlo.yaml` never recovered from its first crash. A survivor's tasks exceeded the worker's cache limit of 2 GiB, by its own estimate. | The limit is half of the heap | The next runs took 2.2 and 2.0 s. Evictions were not counted, so the cause is inferred. |
| The failed region's clients all move to one survivor. Two of their six connections shared an event loop, which was 94% busy. | Seven event loops instead of four | At a lower load the loops use 22% of a server's CPU instead of 20%. The gain was not measured alone. |
| Workers pause for 140 to 300 ms. | `MaxGCPauseMillis=80` with `G1ReservePercent=25` | Rejected. The pauses were no shorter, their sum rose from 5 to 13 s, and the takeover from 4 to 18 s. |

**What remains is capacity.** Two regions run at 6.5 to 7.5 of their 8 cores, so a second fault, a catch-up or a slow host turns a takeover of 2 s into tens of seconds.
The profile is flat: no function has 5%, and apply is bound by cache misses. A worker that falls behind also causes no refusal of starts, because only the servers' own delays do.

## The second fault

That conclusion was wrong for a region that had just restarted. Temporary counters for each stage of a call, printed every second, showed its commits at 150 ms and
half a core idle, while notifications waited 1 to 3 s behind 30 to 55 MB of histories. The worker's one socket thread parsed every event, and the socket's receive queue was full.

One run each, with 400 to 550 bytes and `retention: 15s`. The second fault follows the restart by 40 or 50 s.

| Build, each with the changes above it | First fault s | Last stall after the restart ends s | Second fault s |
|---|---|---|---|
| `e304927`, with a profiler | 94, overloaded | | |
| [Waiting plans without threads](worker-cost.md), and [catch-up by shard](log-catch-up.md) | 2.21 | 22.6 | 14.0 |
| Smaller loads that notifications overtake, a worker warm-up, shorter apply queues, the [AOT cache](start-up.md) | 1.82 | 12.9 | 1.76 |
| The first shard waits until the shard threads respond; a worker's pause goal of 50 ms | 1.40 | No stall | 6.13 |

In the last run the pause goal shrank the young generation to 80 MB, and the worker was paused for a third to a half of the takeover. The next run compared settings side by side.
The host was oversubscribed, so all its takeovers were long, but a fixed minimum of 512 MB cut the paused share from 13–20% to 7–16%. Three collector threads instead of eight
lengthened the pauses. The default is now a minimum of 30% of the heap, which also suits small heaps.

**Result at `bad5d15`.** Twelve faults with 150-byte payloads took 1.63, 1.71, 1.59, 8.47, 2.24, 2.80, 2.18, 1.61, 1.04, 9.08, 2.20 and 5.50 s. The three above 3 s were isolations
50 s after another region's restart. In two of them the restarted region sent most of the late calls, mostly after sleeps and signals, which need a load.

The restarted region led too few shards at those faults; see [leader-balancing.md](leader-balancing.md#the-hold-down-made-the-next-takeover-slow).
