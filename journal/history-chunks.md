# Several events for each key

**Problem.** At peak a replica makes about 260,000 RocksDB mutations a second, two thirds of them puts and deletes of single events. Writes, flushes, compactions and
expiry were 16% of a server's profile.

**Guess.** The cost is mostly for each key. Chunks of a task's events of 2 s would halve the mutations and save 5 to 8%.

**Design, commit `c502182`.** The log alone decides where a chunk ends: at each expiry entry, at 16 KiB, and when the task finishes. Replicas can then still complete each
other's histories. A snapshot between those points stores the unsealed events in the task's progress record, and a 64-bit mask tells expiry which keys exist.

**Result.** Cores of one server at 30,000 calls/s with 600-byte payloads. The first two columns ran [side by side](side-by-side.md).

| Threads | Chunks | The same code, one event a chunk | The earlier code, another run |
|---|---|---|---|
| Shard | 1.48 | 1.48 | 1.46 |
| Flush and compaction | 0.40 | 0.45 | 0.37 |
| Reads | 0.26 | 0.27 | 0.30 |
| Evacuation | 0.27 | 0.30 | 0.18 |
| Gateway, which is unchanged and shows the machine's speed | 0.48 | 0.48 | 0.48 |

**Rejected.** The guess was wrong: a flush's cost follows its bytes. Probably the shard threads only exchanged cache misses in the skip list for misses on
events that had been on the heap for a second. That was not profiled.

Not built: one range deletion for each task, because a day's range tombstones would stay in memory; and a merge operator, whose operands bypass the blob files.
