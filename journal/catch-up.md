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

## Keeping truncation behind the copy (until commit 8239217)

- The sender saves a snapshot when it opens a checkpoint. Otherwise the receiver would also copy up to 4 GiB of entries that the checkpoint already covers.
- Only four shards download at once, so each download is short.
- A sender with an open checkpoint, and a leader with a lagging follower, keep four times as much log.

## Measurement

One run at 1/24 of the peak's data, write rate and snapshot interval: three journals in one process on 2 shared cores, 24 shards, delays of 40 to 80 ms added above loopback TCP.
Each shard's checkpoint had about 11 MB, and writes continued at 2.3 MB/s. The empty node had joined every shard after 13.0 s and served reads on all after 15.7 s, with one download
for each shard and no election. A linear extrapolation gives 6 minutes at full size, but on those same 2 cores for all three servers. This run does not show the target met.

## Second version: the index is copied first

Apply reads the index of finished tasks to recognize a repeated start. A replica that lacked one ID would start the task again and diverge.
From the record layouts, the index is about 200 GB at peak with the default retentions, so a return from an empty disk then **misses the 5 minutes**.
The runs that met that target had a retention of one minute.

| Option | Verdict, by reasoning |
|---|---|
| Look up missing IDs on a peer | Nearly every start is a miss, so apply would wait for a round trip in each entry, and stop when that peer fails |
| The leader writes the result of the lookup into the entry | Followers would need no index for starts, but expiry, signals and late outcomes read it too. A replica without it still could not lead. |
| Copy only the changes since the local state | Helps an old disk but not an empty one. The changes must be derived from the expiry queues, and one omission is a silent divergence. |
| Acknowledge entries during the copy, and apply them later | Restores the quorum at once, and is the best next step. It needs a Raft node that can win an election without a state machine, and hand over. |
| **Copy it first, and make sure that the copy ends** | Chosen at first, and replaced by the row above: see [witness.md](witness.md) |

The copy did not always end. One shard's 8 GB takes about 10 minutes at a quarter of 50 MB/s, and the sender truncated the entries after the checkpoint within 140 s,
so the receiver would have started again forever. `LogReservation` postponed the sender's snapshots for twice the download time, and for at most 16 bytes of log
for each byte sent. If the sender is not the leader, a second download from the leader can follow. It never ran at that size.

One thread imported 3 million index records of 61 bytes in 5 to 8 s on a shared core.

## Staggered snapshots

All shards count the same shared log, so at peak all 24 flushed at the same instant. That was suspected of stalls of 4 to 6 s, which had another cause, and the gain of this change is unmeasured.
Each shard's intervals now have their own offset. The log then holds two intervals all the time, where it held between one and two.

## Work that the senders wasted

At peak, a returning server took CPU time from the two that carried the load. These causes were found in the library's source. Their gain at peak is unmeasured.

| Waste | Change | In a test without the change |
|---|---|---|
| A follower with 40 MiB of unapplied entries refuses entries but accepts probes. So the leader read and sent a full window after each pause of 100 ms. | The follower refuses the probe too. | 12.6 MB arrived in about 15 requests, all to be refused (`ReplicationTest`) |
| The library never moves a replicator forward. It sent the log of the whole outage to a replica that had rejoined at a later snapshot. | The follower reports its snapshot, and the leader skips to it. | All 495 KB of the missed entries arrived (`WitnessTest`) |
| Each entry that was read from the log was copied once more. | The read buffer is passed on. | |
| Four downloads could occupy four cores of one sender, and history reads filled its block cache. | One reader for every eight processors, through a view | |

## Conflicts of tasks that finished earlier

A conflict extends a finished history without changing its finish time, so the backfill missed one that was recorded during the replica's outage. That replica could never read the task.
A checkpoint now carries the history of every task that has had a conflict. The sender finds those in the index records that it sends anyway.
