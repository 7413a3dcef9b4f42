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
[Performance](../docs/performance.md) compare whole builds.

## What write-behind broke

- **A finished task's last events.** Reads found its archive record among the unsaved changes, and then missed its events in the store. Such a task now stays on the heap until the write.
- **Expiry** scans the store, so replicas with different unsaved changes would diverge. An entry with an expiry saves first. The simulation compares replicas with a state that saves every entry.
- **A stopped replica** must not save into a store that is importing a checkpoint. `GuardedStore` refuses that.

## Blob files

- **Garbage collection without garbage.** Compactions used up to 1.3 cores in `zimlo.yaml`. RocksDB relocates the oldest 5% of the blob files whatever they hold, so with the default
  retention it would rewrite retained payloads all day. `BlobCollectionPolicy` enables that only above 20% garbage. A test shows the rewrite and its absence; the CPU gain was not measured.
- **`long-outage` failed** with a disk growth of 13% against 10%. While a peer lags, snapshots are four times as rare, and a smaller log had made them rarer still. Expired payloads leave the disk
  only after several flushes. Stores now flush at the ordinary interval in an outage too: 2 to 4% growth, and a peak of 76 MiB instead of 98.
  [disk-use.md](disk-use.md) replaced that flush.
