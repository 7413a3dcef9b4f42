# Writing the state behind apply, and a plan's bodies once

## Problem

Every replica applies every command. At peak, the RocksDB write was 40% of the shard threads' time, two thirds of it cache misses in the history's skip list.
Three regions also wrote 540 MB/s to their shared disk for 180 MB/s of requests and replies: a plan's input holds every request body a second time, and each
byte goes to the log and then to a blob file.

## Options

| Option | Outcome |
|---|---|
| The log as the payload store, with positions in RocksDB | Not built. By the profile it saves 7 to 10% of the CPU and half of the disk traffic. It needs its own garbage collection of segments, and a log that is cut at a corrupt record would take every shard's history with it. |
| An append-only history file with a chain of pointers for each task | Not built. Estimated at 22 to 30% of a server's CPU, but it is a storage engine of our own, with its own crash consistency and catch-up. |
| A hashed memtable | Not built. The flush builds the skip list anyway, and each scan across tasks would copy the memtable. |
| **One write for a second of entries, in key order** | Chosen. A task that changes several times is stored once, and neighbouring inserts share their path. |
| **A range of the input instead of a request body** | Chosen. It removes a third of the bytes from the log, the links and the store. Only `plan` gains. |

## Results

Cores of one region at 30,000 calls/s with 500-byte payloads, one run each, three minutes apart. The second had a profiler attached.
The changes act on different threads, but were not run separately.

| Threads | Before | After | Cause |
|---|---|---|---|
| Shard threads | 1.53 | 1.29 | Write-behind, although entries are now parsed here |
| Raft library | 0.37 | 0.31 | That parsing |
| Flushes | 0.42 | 0.25 | Both changes |
| The worker's carrier threads | 0.40 | 0.28 | Three carriers instead of eight, and unparking outside the monitor |
| HTTP API | 0.78 | 0.83 | A canonical form without a string for each token showed no gain at this payload size |

The machine's own speed varies more than that. Within ten minutes, nearly the same code used 496 and 374 µs a call. Only the alternating runs in
`docs/performance.md` at `ea5cedf` compare whole builds.

## What write-behind broke

- **A finished task's last events.** Reads found its archive record among the unsaved changes, and then missed its events in the store. Such a task now stays on the heap until the write.
- **Expiry** scans the store, so replicas with different unsaved changes would diverge. An entry with an expiry saved first, until scans merged those changes. The simulation compares replicas with a state that saves every entry.
- **A stopped replica** must not save into a store that is importing a checkpoint. `GuardedStore` refuses that.

## Blob files

- **Garbage collection without garbage.** Compactions used up to 1.3 cores in `zimlo.yaml`. RocksDB relocates the oldest 5% of the blob files whatever they hold, so with the default
  retention it would rewrite retained payloads all day. `BlobCollectionPolicy` enables that only above 20% garbage. A test shows the rewrite and its absence; the CPU gain was not measured.
- **`long-outage` failed** with a disk growth of 13% against 10%. While a peer lags, snapshots are four times as rare, and a smaller log had made them rarer still. Expired payloads leave the disk
  only after several flushes. Stores now flush at the ordinary interval in an outage too: 2 to 4% growth, and a peak of 76 MiB instead of 98.
  [disk-use.md](disk-use.md) replaced that flush.

## Saving only with a snapshot

The figures of this section were measured on the commits that it names, which precede 86bc872.

With [history files](history-files.md), saves were still 38 to 51 of the shard threads' 122 to 140 µs a call over three regions. A task changes in about five bursts, but was stored about twelve times.
Each expiry forced a save, so a longer interval alone would have changed nothing.

| Change | Why |
|---|---|
| The state is saved with each snapshot, or after 20 s or 25,000 records. | The store is durable only from a snapshot on, so earlier writes bought nothing. A checkpoint or a listing saves first. |
| Scans of the index merge the unsaved changes. | An expiry needs no save. |
| Events go to the files every 4 MiB, without the database. The heap holds the chunk lists of live tasks. | Payloads cannot wait for a snapshot. A status read no longer merges a list from several table files. |
| Unsaved events share one reused array. | The collector copied up to 2 s of payloads in each pause. A reader that finds the array reused reads the store instead, so it holds no copy while it waits. |
| A history is deleted by one mutation. | It took one for each event. |
| A task's progress holds hashes of its first 8 signals, and the keys of its first 32 other records. | Each signal read the index (5.6 µs a call), and each expiry scanned it (7.8). |

**Events can now be ahead of the applied index.** The end of the files is saved by other writers too, and a chunk before that end that no list names would never be erased.
Recording such chunks as garbage after a crash was the first design, but a repair can list one of them meanwhile. Now the lists are written before any such end.
A replay appends those events again, the later chunk takes precedence, and the task's deletion removes both. The test that cuts the power at each write and sync covers both states.

CPU µs for one call on one replica in `benchmarks/datapath`, one run each, with the same `status_checksum`. Parsing, which is unchanged, took 3.1 in both. The changes were not timed separately.

| | `278dc6c` | `f78d4da` |
|---|---|---|
| Store writes | 12.2 | 7.0 |
| Store reads of apply | 5.2 | 3.4 |
| Apply itself | 17.4 | 16.2 |
| Flush and compaction | 8.6 | 6.5 |
| Events for status reads | 8.4 | 5.3 |
| Garbage collection | 3.6 | 4.2 |
| Total | 68.9 | 55.2 |
| Allocated bytes | 15,354 | 12,397 |
| Heap for a live task, with the array and the lists | 783 | 1,128 |

### Apply itself

What remains is mostly cache misses: a task is touched every few seconds, among 400,000.

| Change | Gain |
|---|---|
| Timers wait in unsorted buckets, live tasks are sorted only for a listing, and an effect key is hashed in one call (`d4082ce`). | Not timed alone. The two trees were 4% of the replay's profile, and keys 1.6%. |
| A hash table without nodes, and a pass that loads all tasks of an entry before its first command (`16236ee`). | Apply took 17.7 µs against 19.9 in two simultaneous runs, whose unchanged parts differed by 4%. |

Flat records addressed by number were not built. An instance number can repeat after a loss of data, so the ID must be compared anyway, and the prefetch overlaps the same misses without a second form of each record.
Followers still parse each entry, without copying payloads. A start and an expiry still read the index on the shard's thread.

### At peak

CPU µs a call over three regions, from the operating system's counters for each thread. **These runs were not alternated**, and the later ones had other aims ([network-cost.md](network-cost.md)).
The counters are higher than the profiles above, which understate these threads.

| Threads | `278dc6c`, 300-byte payloads, a profiler, four windows of one run | `d4082ce` with [compression](log-compression.md), 400-byte payloads, three runs |
|---|---|---|
| Shards | 183 to 196 | 139 to 159 |
| Reads | 23 to 29 | 9 to 11 |
| RocksDB flushes | 12 to 13 | 3 to 4 |
| Log writer | 19 to 20 | 18 to 20 |
| Garbage collection | 27 to 45 | 32 to 49 |

**The collector gained nothing, against expectation.** The old generation grew by about 12 MB/s instead of 6, probably because index mutations now wait on the heap for a snapshot, and chunk lists were replaced at each append.
`16236ee` gives those lists spare capacity. Index mutations in a reused array have not been tried.

With 300-byte payloads a server's peak resident memory was 4.3 to 4.6 GiB at `278dc6c`, and 3.7 to 3.8 GiB at `f85ce9c` in a shorter run with other faults. Most of it is heap that G1 has added because of its pauses:
at `278dc6c`, up to 3.6 GB for less than 1 GB of live objects.
