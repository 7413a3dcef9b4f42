# Disk use with a short retention

## Problem

With `retention: 1m` at peak, a server held 27 to 29 GB, and three filled the test machine's disk. Open checkpoints were suspected of pinning blob files, but that run
needs none. The log accounts for up to 8.6 GB, and the store for the rest.

## The log

The library truncates its log at each snapshot. To keep entries for an absent peer, snapshots were four times as rare, so the log held four to eight intervals
whatever that peer lacked. An extra flush made up for the missing snapshots.

`PrefixTruncator` now takes the truncation away from the library's snapshots, and `LogRetention` decides from the peers' log positions. An outage retains its own entries, and
nothing once they exceed eight intervals. Followers retain the same entries, because a rebooted replica may copy from either peer.
At peak a 60 s outage still needs an estimated 6 to 7 GB, because the last shard's entries stay until its turn.

Releasing up to the peer's position alone would be wrong on a leader. A rebooted peer has copied entries that the leader's replicator has yet to skip. The replicator would find
its next entry gone, and make the peer restart to install a snapshot.

## Blob files

A model wrote one shard's history to RocksDB for 900 simulated seconds, at 6% of its peak rate, with tasks of 120 s plus an exponential 80 s. Sizes are scaled to a server, and are
means over the second half. The live data was 14.1 GB. Writes are relative to the new data. CPU time was not measured.

| Oldest files collected in a compaction | Flushes for each compaction | Store GB | Relocated payloads | All compaction writes |
|---|---|---|---|---|
| 5%, as before | 3 | 26.0 | 0.04 | 0.66 |
| 10% | 2 | 20.6 | 0.60 | 1.52 |
| 10% | 3 | 20.7 | 0.34 | 0.96 |
| 10% | 4 | 22.5 | 0.15 | 0.61 |
| 12.5% | 2 of twice the size | 20.7 | 0.35 | 0.82 |
| 20% | 3 | 19.3 | 0.85 | 1.47 |
| The garbage ratio | 3 | 18.9 | 0.87 | 1.50 |

At 5%, a compaction collected fewer files than its flushes had added, until the store had nearly doubled. About 3% for each flush was chosen: beyond it, each further GB costs
a third of all payloads in rewrites. Shards now compact after 3 to 5 flushes instead of 2 to 4, which offsets part of the relocation.
With the default retention the garbage should stay under 20%, and then nothing is relocated.
