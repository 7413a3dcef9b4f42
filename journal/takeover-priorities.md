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
It delays the resolution of those calls by up to 3.5 s. The resolution time stayed at 18 s, because the slowest provider reply sets it.

Lowering the priority of RocksDB's compaction threads was rejected untested: they hold the database's mutex at times, and the shard threads need it.

## Two delays at any load

- **A refused handover counted twice.** A shard refuses one until the former send lease has expired. The planner counted each attempt, took the survivors as balanced,
  and moved the last shard a second later. It now counts shards.
- **Unsent calls waited for a status query.** With `auto`, the calls of the former leader's last 300 ms are now resent at once. They had waited up to 500 ms for a
  query budget, which a new rate coordinator grants only after 2.6 s.
