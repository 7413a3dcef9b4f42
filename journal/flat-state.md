# The live state in flat records

## Problem

At full size the shard threads cost 133 µs a call over three regions, the store's threads 21 and the servers' collector 22, whose pauses reached 240 ms.
A prototype with flat records and binary commands applied the same load for 6 µs. It had no histories, effect keys, request IDs, signals or expiry.

Figures marked *cluster* are from async-profiler on the three servers of `main-job` at a fifth of its size: 6,000 calls/s, 80,000 live tasks, 6 shards, 2 cores a region, 45 s, one run each.
They are µs a call over three regions. Figures marked *replay* are µs a call on one replica in `benchmarks/datapath`, from simultaneous runs on a saturated machine. The cores were Intel's, and shared.

| Shard threads before, cluster | Share of 109 µs |
|---|---|
| Commands and their state | 33% |
| Decompressing and parsing entries | 11% |
| Writing history files; saving the state | 8%; 7% |
| Looking up the IDs of starts; expiry | 6%; 4% |
| The leader's logic | 24% |
| Parking, the loop and the rest | 7% |

**The cluster figures miss the shards' ticks.** The profiler samples on the kernel's tick of 4 ms, and a shard's tick of 8 ms starts just after one. They are also about a fifth below the threads' counters. So they compare builds, but understate the shard threads.

## Design

- **A task is a record of 112 bytes in a page**, addressed by number. Its header, the rarely used fields of its progress and each open step are blobs that hold their stored Protobuf bytes.
  So a new field needs no code, a save is a copy, and a load parses little. Timers are records in a wheel of two levels.
- **`Task` and `OpenStep` are views.** The leader retains them across commits, and record numbers are reused, so each access compares the instance. An old view shows an expired task.
- **The log format is unchanged.** Protobuf's wire format is binary enough: updates, reports and timers are read in place, and an event is written as a few fields around the entry's bytes.
  Every other command is parsed as before. The stored bytes are the same too, which `FormatUpgradeTest` checks by hash.
- **Writes run on another thread.** A read sees them: a lookup of the index finds the pending mutations, and a scan waits.
- **Only the leader looks up the ID of a start**, on a read thread. The command says that no task up to a certain instance has the ID.
  A replica that has archived no later instance needs only its live tasks, and any other reads its store, so the field changes no result.
  This replaces the prefetch of starts, which decoded every entry a second time once the index had 32 MiB.
- **Live tasks have no sorted index.** A listing scans the hash table for its next hashes, and a search by effect key probes it.

## Each step

| Replay, `status_checksum` equal | Before | Flat records and views | Cheaper per-task commands |
|---|---|---|---|
| Decompressing and decoding | 4.6 | 3.3 | 3.2 |
| Apply | 10.5 | 9.2 | 6.9 |
| Collector | 2.3 | 0.8 | 0.9 |
| Bytes allocated by the first two | 12,500 | 4,800 | 3,900 |
| Heap for a live task, with the event buffer and chunk lists | 1,140 | 777 | 775 |

| Cluster | Before | Flat records, views and background writes | Also per-task commands, the leader's lookup and flat chunk lists |
|---|---|---|---|
| Shard threads | 109 | 97 | 75 |
| Of those, lookups of starts | 6 | 6.5 | 0.9, and about 2 on read threads |
| Background writes | 0 | 15 | 16 |
| Collector | 24 | 13 | 16 |
| Pauses, median and longest | 37, 110 ms | 20, 52 ms | 16, 60 ms |
| Call delay, p50/p99 | 64/171 ms | 61/140 ms | 62/152 ms |
| Peer I/O and log, unchanged in the first two | 56 | 60 | 49 |

The builds also differ by other work, and the second ran on a busier machine. A later change addresses a blob by its page instead of its size class: apply 6.1 to 5.8 in the replay.

At full size, by the threads' own counters, **the sum has fallen by only a tenth**. These are single runs on other machines, and the later builds include pacing, prefetch notifications and admission on the shard threads.

| `main-job` before its crash | `ff51a2f6`; `32743c48` | `c9cf6dc2`, the second build; two runs | `dd939b7b`, the third | `ea19ee46`, the final one |
|---|---|---|---|---|
| Shard threads | 133; 142 | 125; 137 | 115 | 104 |
| Store | 21; 23 | 36; 38 | 44 | 42 |
| Collector | 22; 22 | 16; 14 | 12 | 12 |
| Sum | 176; 187 | 177; 189 | 171 | 158 |
| A server's resident memory with faults, MiB | 4,899 in the second | 3,933; 4,600 | 4,015 | 4,053 |

One run of `dd939b7b` without a fault, on the machine of the profiles, had 2,860 MiB resident, and pauses with a median of 25 ms and a maximum of 48.

| 500,000 sleeping tasks, `benchmarks/datapath/run sleep` | Before | After |
|---|---|---|
| Heap bytes for a task: running; after a restart | 1,208; 990 | 423; 334 |
| A full collection | 740 ms | 28 to 51 ms |
| CPU µs to load a task | 5.3 | 2.5 |

## Wrong guesses

- **That Protobuf objects were most of apply.** Removing them from the three frequent commands saved an eighth. Half of apply was in commands that a task has once or twice: its start, signals, end and expiry.
  They run with cold code, and the first flat version made them slower, because each changed field cost a parse and a serialization of the progress. Editing single fields in the blob,
  a hash table instead of a tree for unsaved index keys, and flags that spare a completion the decoding of its step saved 2.3 µs of apply, against 1.3 for the layout.
- **That the write of a batch waits for cache misses, which a prefetch would overlap.** The prefetch took 9% of the writer's time, and the writer's total did not fall. It was removed.
- **That flat chunk lists would shorten the pauses further.** No gain was visible. They stayed because they remove the last two objects of each live task.
- **That a longer polling interval keeps the leader's code warm.** In one run the three servers' shard threads polled every 1, 2 and 4 ms. Each server's CPU fell by 0.06, 0.04 and 0.03 cores against the run before, so the interval stays at 1 ms.
- **That a faster compression level pays.** Level -5 instead of -1 saves 0.9 µs on the leader and 0.2 on each follower, and adds 13% to the log's bytes. It was not changed.

## What stands in the way

The three parts together were to reach 60 µs. They are at 158 at full size. One more cluster run of the final build had a tick of 8.13 ms, which removes the profiler's bias.
The totals below are from its threads' counters, 150 µs in all, and the shard threads' 106 are divided by their samples. No such run exists of the build before.

| Part | µs | What it is |
|---|---|---|
| The leader's logic | 35 | Validating a request by building it, reserving capacity, encoding notifications, timers, and lookups with cold caches. No item exceeds 3. |
| Updates, reports and timers | 26 | About 3 for a command on a replica, with its decoding, event and SHA-256. The prototype needed 0.7 for a few array accesses. |
| Starts, signals, ends, expiries and saves | 17 | Expiry still reads RocksDB on the shard's thread. So do a repeated start, a queued signal's value and a retried call's request. |
| Serializing, compressing and decompressing entries | 4; 7; 4 | Commands are serialized at the tick, when they have left the cache. |
| Queries; parking and the rest | 4; 9 | |
| Background writes | 14 | 60% is the history files, which receive every payload a second time. Only [payloads that stay in the log](history-files.md#choice) would remove that. |
| Read threads; flushes and compactions | 16; 6 | Statuses, and the lookups of starts |
| Collector's pauses | 7 | About 13 MB survive each. The most numerous live objects are now cached statuses and unsaved mutations of the index. |

No single part is large any more. What was not tried: serializing a command when it is queued, a tick of 16 ms under load, and an expiry record that spares the read of its task.

The JVM options of [deoptimization.md](deoptimization.md) cost apply 15% in the replay, 6.35 against 5.5, and the rendering of statuses 30%. `InlineSmallCode` costs apply nothing.
Pages are never returned to the heap, so a shard keeps the memory of its peak until a restart.

## Replaced tests

| Test | Replacement |
|---|---|
| `ReplicationTest.deliversProposedObjectToLeader` | `deliversProposedEntryToLeader`, and `EntryCompressionTest.givesTheLeaderItsUncompressedBytesOnce` |
| `IndexPrefetchTest.readsEachKeyThatStartReads` | `StartLookupTest` |
| `HistoryStoreTest.readsIdOfStartInBackgroundIfIndexIsLarge` | `readsNextExpiryInBackgroundIfIndexIsLarge` |
| `TaskIndexTest`, `TimerQueueTest` | Rewritten for the new classes, with the listing order and both levels of the wheel |
