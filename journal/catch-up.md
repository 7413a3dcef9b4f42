# Copying state to a replica that is far behind

## Problem

A server with an empty disk must be redundant again within 5 minutes at peak load: about 6 GB of live history, while 60 MB/s of writes continue.
The library copies one chunk for each round trip, which gave 1.6 MB/s for each group by default and 21 MB/s when tuned.

## First version: RocksDB checkpoint files (commit 07626e1)

The replica stops its Raft node, downloads a hard-linked checkpoint with 16 chunks of 512 KiB in flight, swaps directories and starts a new node. Stopping the node lets one code
path serve an old disk, a corrupt store and a truncated log, and bypasses the library's installer. That part remains.

The files, however, include all retained history: 5 TB a day at peak, or 200 GB for each shard. The peers keep at most 8 GiB of log, about 140 s. After the first hour or so,
a copy could never finish before the entries that follow it were gone. A replica that had been down for three minutes would also discard terabytes of valid history.

## Options for copying less

| Option | Verdict |
|---|---|
| Copy table files and recent blob files first | Compaction would meet missing files, and the sender would hold the checkpoint for hours |
| Copy history from the oldest live task on | One 40-minute task makes that 144 GB |
| Replace the store, then copy the history again | Unsafe: if the sender is itself still copying, the receiver deletes one of the last copies |
| **Copy keys and values, keep the local history, and complete it afterward** | Chosen |

The index already lists every finished task with its event count, in finish order. So a replica can tell by itself which histories it lacks, take each from any peer that has all of it,
and resume at the time of its own old state. Sending values also means that the sender verifies their checksums, so corruption does not spread.

Before this change, a task with missing events was reported as not found. Now the read fails and is retried on another replica.

## Keeping truncation behind the copy

- The sender saves a snapshot when it opens a checkpoint. Otherwise the receiver would also copy up to 4 GiB of entries that the checkpoint already covers.
- Only four shards download at once, so each download is short.
- A sender with an open checkpoint, and a leader with a lagging follower, keep four times as much log.

## Measurement

One run at 1/24 of the peak's data, write rate and snapshot interval: three journals in one process on 2 shared cores, 24 shards, delays of 40 to 80 ms added above loopback TCP.
Each shard's checkpoint had about 11 MB, and writes continued at 2.3 MB/s. The empty node had joined every shard after 13.0 s and served reads on all after 15.7 s, with one download
for each shard and no election. A linear extrapolation gives 6 minutes at full size, but on those same 2 cores for all three servers. This run does not show the target met.

## Remaining limit

Apply reads the index of finished tasks, so the index is copied before the replica joins. At an estimated 400 bytes for each task, that is about 70 GB for each day
of retention at peak, which would exceed the 5 minutes. Deferring it needs apply to work without old task IDs, or the index to be copied incrementally.
