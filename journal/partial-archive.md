# Running tasks before the archive has arrived

## Problem

The **archive** is the index of finished tasks and remembered IDs: 120 GB in a region after a week at the peak. Apply reads it, so a replica with an empty disk, or one that had been away for
a few minutes, copied all of it first. That was an estimated 40 to 70 minutes in which it led no shard, and another failure left one region to carry the whole load. The target is 5 minutes.

## Options

The first two were compared by listing what each must change. Only the last was built in this tree.

| | Finished tasks as immutable files outside the replicated state | [86bc872's partial index](partial-index.md) | **The partial archive** |
|---|---|---|---|
| A repeated start, during the copy | The leader writes its lookup into the entry. A leader without the files asks a peer. | A peer's view | A peer's view |
| A late report, conflict, signal or deletion for a finished task | The entry must carry the record, which becomes live again. Each applier needs that rule. | Unchanged | Unchanged |
| Expiry | Local and by file, so off the shard's thread. A conflict or a webhook's outcome delays single tasks. | Unchanged | Unchanged |
| Lookups among a week's files | Need merged files with filters, which is a second LSM tree | RocksDB | RocksDB |
| Erasure of labels and payloads | Rewrites the files | Unchanged | Unchanged |
| Released formats | A migration of 120 GB. The old appliers stay for old entries. | Nothing | Nothing |
| A read that nobody foresaw | Replicas diverge silently | One blocked round trip | One blocked round trip |
| CPU for the copy | Little | An import of each key | An import of each key |

The files looked simpler because finished tasks look immutable. They are not, and a new leader needs the lookup on a peer in any case. What the files would gain is a cheaper copy and a cheaper expiry.
The deciding row was the unforeseen read: child tasks and updates were added on the same day, both read finished tasks in apply, and neither needed a line for this design.

## Design

**A key that no entry has written since the checkpoint has the same value at every log index from the checkpoint's to the replica's own, so a peer's view at any of those can supply it.**
That is 86bc872's invariant. These parts are simpler:

| | 86bc872 | Now |
|---|---|---|
| Starts | Every replica fetched two keys for each | A follower needs none, because the [leader's lookup](flat-state.md) is in the entry. |
| Views | The receiver opened, probed, renewed and closed them. | A request names a range of indexes, and the peer selects and renews its own views. |
| Writes | A marker for every written or fetched key | A tombstone for a deleted key that is still missing. Fetched keys are in a cache. |
| Prediction | A list of commands, with cursors of its own, on other threads | The shard's thread tries the reads on the current state, and collects what throws. Any field `task_id` counts. |
| A leader without a peer | Discarded the copy after 2 s | Stops leading after 2 s, and discards it after 30 s |

- **An entry that lacks records waits outside the shard's thread**, and its successors are fetched for meanwhile. A leader fetches when it proposes, so the round trip overlaps the commit.
- **The store counts as empty until the copy ends**: after a restart, as a source, and for the release of log entries. So no crash needs a recovery of its own.
- **An archive of up to 4 MiB is copied before the load**, by the same requests. A small cluster therefore never depends on a peer.
- **Conflicts** extend old histories. The sender used to find them while it sent the index. The receiver now scans its own copy, before it counts as a copy.

## What remains

- A restart begins the archive again, and so does an outage that is long enough for a checkpoint. Resuming needs a view that is not newer than the store.
- While a second region is down, the others retain their log until the archive is complete.
- A leader without its archive can send its snapshot to a follower that lacks earlier entries. That follower keeps its store until a peer with an archive opens a checkpoint.
- The copy imports keys, and RocksDB compacts them. At the [measured rate](#the-compactions-of-the-import) a week's archive of 120 GB takes three hours, or longer on a busy server.

## Pacing

A return from an empty disk had caused stalls for 58 s. Senders read at full speed on one thread, and each restored shard imported histories on a thread of its own while others still waited for their checkpoints.
`CopyScheduler` now counts the time of all reads and background imports against one limit, which falls by 30% every 250 ms while the server has no spare capacity, down to an eighth of a thread.
A limit on time needs no figure for the disk, the link or the payloads. The gain of the pacing alone was not measured.

## Tests

`PartialArchiveReturnTest` runs the production state machine on three journals, and compares every result and the final stores of a replica without its archive with a peer's, with and without the prediction.
`ShardFixture` checks the prediction at every entry of the core's tests. With a save before each entry, that found one omission among 548 tests: a late report for an earlier run.

## Measurements

A quarter of the peak on 2 cores a region, with 6 shards that each had a day's IDs and 30 minutes of retained tasks, in one run. Region c returned with an empty disk, and b was isolated 85 s later.

| Seconds after the start of c | |
|---|---|
| 24 | It has downloaded all checkpoints, 930 MB. |
| 32 | It leads its shards. |
| 46 | All shards apply entries. |
| 85 | No archive is complete. The return had no stall, and a peak call delay of 1,162 ms. |

The isolation had no violation, but **missed the scenario's limit of 5 s**: c needed 105% of its two cores, and its handovers caused two stalls of 0.4 s in all, 8 s after the fault.

### Full size

One run of `peak-aged` at 0c0971cd, with a day's IDs (5.4 GB) and a `retention` of 15 s. **It failed**: it had no violation, but 43,237 final statuses were not read in time.
The host took 12% of the CPU time, and the harness lagged for 14 to 17% of the run. The two runs that followed on that machine had no steal time. This one was the first, and it alone dropped
the generated files from the page cache every 15 s, so the steal time may be a result of that. The stalls began at the crash, before any copy. So the run neither shows nor refutes the pacing.

| Event | Result |
|---|---|
| Crash of c | Five stalls in 40 s, with a peak call delay of 2.8 s |
| Its return with an empty disk | The first shard applied entries after 41 s and the last after 126 s. **It led its eight shards after 136 s.** Five stalls in 139 s, with a peak of 6.2 s. |
| Isolation of b, 200 s after the return | No archive was complete, and no checkpoint had been downloaded twice. New leaders within 0.8 s, and one stall to the end of the run, with a peak of 10.9 s. |

The rate of the archive's copy at the peak is unknown. `aged-empty-disk`, `empty-disk`, `replace-server`, `kill-during-snapshot-transfer` and `corrupt-snapshot` passed once each, without a stall.

An independent test erased one server and killed the two others in turn during the copy, twice, and all 284 repeated starts and updates in that time had the right reply.
On a very slow link it found [a bug](bugs/T-archive-on-slow-link.md), which is fixed.

## The compactions of the import

Two more full-size runs at 3a95092a [passed](aged-stores.md#the-repeat). The stall of 41 s and the return's stalls did not recur, so the host had probably caused most of them.

| | Quiet host, isolation 200 s after the return | 4% steal time, isolation after 100 s |
|---|---|---|
| Last checkpoint; first shard led, s | 40; 36 | 56; 29 |
| The return's peak call delay, ms; stalls | 585; 0 | 805; 0 |
| RocksDB's threads on c, of 8 cores: before the isolation; 3 to 20 s after it | **2.14; 1.71** | 1.00; 0.35 |
| The isolation's peak call delay, ms; stalls | 2,081; 7, within 10 s | 3,133; 3, within 19 s |

No archive was complete in either. RocksDB's threads need about 0.1 cores otherwise. After the isolation c was 96% busy, and handed shards to a survivor that was 92% busy.
The import kept its limit of one thread, but **the compactions that it caused were not counted**. They also grew with time: 0.86 cores a minute after the return, and 2.14 after three.

One shard's archive of 7.4 million keys was then imported without a network, between random writes like those of apply. The import itself took 3 s of CPU, and its flushes 3 s.

| CPU seconds of the compactions, single runs | 24 shards at once: small flushes, many random keys | Few at once: full write buffers |
|---|---|---|
| Files of 64 MiB | 38 | 32 |
| Files of 4 MiB, times 4 for each level | 30 | |
| Files of 4 MiB, times 2, and a first level of 128 MiB | 19 | |
| Files of 2 MiB, times 2 | 21 | |
| **Files of 2 MiB, times 8** | 19 and 21 | **11** |

A file of 64 MiB held a whole upper level, with the imported range and the random keys together. It overlapped the whole last level, so each flush rewrote all that had been imported: 51 million keys for 7.4.
**Wrong guess:** that the order of the shards mattered most. By itself it saves a sixth. The factor 8 keeps a week's index at about 100 files for a shard.

| Change | Gain |
|---|---|
| The smaller files, and three archives at a time | A third of the compactions, as above. Archives end one after another, and older histories wait for them. |
| The index's compaction time counts against the limit of the copies | By construction one thread in all, instead of three. Not measured by itself. |
| A peer's failure sets that limit to its minimum, from which it recovers in 10 s | By reasoning only: a takeover needs the CPU before a measurement shows it. |

**Rejected without a run.** Ingesting finished SST files: apply's random keys lie in every range, so the files would enter at level 0 and be compacted as before. A low priority for all compactions:
under a long overload they would starve until RocksDB stalls every write.

The following single runs had six shards on 2 cores a region, where the limit of one thread is half of a server and the compilers fill the rest after a restart. All passed.

| Code | Load and store | Return: peak ms; stalls | Isolation: peak ms; stalls | The copy |
|---|---|---|---|---|
| Before | 5,200 calls/s, a day's IDs. Only two shards needed a checkpoint. | 718; 0 | 1,496; 2 | No archive within 118 s |
| One archive at a time | The same, with six checkpoints | 1,405; 0 | 787; 0 | The first after 103 s |
| **Three, and the minimum at a failure** | The same | 1,323; 0 | 1,235; 0 | None within 208 s, on cores that were 71 to 89% busy |
| The same | 900 calls/s, six hours' IDs | 407; 0 | 528; 0 | **11 MB/s** with about half a thread, so the round trips limit it |
| Three | 6,000 calls/s, a new store with two minutes of histories | 837; 0 | 618; 0 | All histories after 53 s. The p99.9 was 0.3 to 0.5 s between the handovers and then. |

These runs are too few and too different to show a gain in delay. The returns' peaks fall on the handovers to a server that still compiles. The price of the pacing is visible: a busy server copied at less than 40% of that rate.

With these changes `aged-empty-disk`, `empty-disk`, `replace-server`, `kill-during-snapshot-transfer`, `corrupt-snapshot` and `crash-during-move` passed once each, without a stall.
