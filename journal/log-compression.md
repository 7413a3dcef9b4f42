This design ships. The figures below were measured on commit 86bc872.

# Compressing log entries on the leader

## Problem

`main-job` wrote 2.5 to 2.6 bytes to each disk for a payload byte, against a target of 1.3. `benchmarks/datapath` showed 2.34, and now prints the bytes of each writer.
Its 2,050 payload bytes a call include inputs and signals. The harness counts only requests and replies, so its ratio is higher.

| Bytes written for one call | Before | With compressed entries |
|---|---|---|
| Log | About 2,320, by subtraction | 798 |
| History files, with the rewrites of mostly expired ones | The same | 2,260 |
| RocksDB flushes; compactions | The same | 109; 93 |
| For a payload byte | 2.34 | 1.59 |

## Options

2,500 recorded entries of 23 KB, or about 10 calls each, in a loop with warm caches. Times are µs for 1,000 bytes.

| Zstandard level | Size | Compression | Decompression |
|---|---|---|---|
| 1 | 27% | 3.3 | 1.4 |
| **-1** | 34% | 2.4 to 2.9 | 0.9 |
| -3 | 36% | 2.1 | 0.8 |
| -7 | 44% | 1.8 | 0.8 |

| Design | Bytes for a payload byte | Added µs a call, over three regions | Outcome |
|---|---|---|---|
| **The leader compresses each entry** | 1.59 | 10, less what the log and the links save | Chosen. Traffic between regions and a catch-up shrink to a third too. |
| Each server compresses its group commit | About 1.55 | 17, estimated | Not built. The links gain nothing, and a read of one entry decompresses all shards' entries. |
| Also LZ4 for each chunk of a history | About 1.1 | 18 more, from [these figures](retained-data.md#compression) | Not built. CPU is scarcer than the disk, and old files would compress worse. |
| Also history files that are compressed from the start, with the outlines apart | About 1.0 | 15 more, estimated, but less than today once files are old enough to be compressed | Not built. A takeover would decompress a block for each chunk of 130,000 histories. |
| Payloads only in the log | 1.34 | Less than today | [A prototype](history-files.md#choice), without erasure or checkpoints |

So the target is still missed, by choice: the uncompressed history files alone are 1.1.

## Design

- **Every limit still counts uncompressed bytes**: the windows of replication, the backlog, the snapshot interval and the retention for a peer. They bound memory and the work of a replay,
  which compression does not reduce. Counting stored bytes would have tripled the replay at a restart, and made it unbounded for repetitive payloads.
- **An entry under 4 KiB, or one that does not shrink, is stored as before.** A lightly loaded cluster pays nothing, and earlier logs need no conversion.
- **An entry mixes the payloads of several tasks**, so its length on an encrypted link depends on what they have in common.

## Results

In the replay, with cold caches and a busy machine, serializing and compressing took 10 µs a call on the leader. Parsing went from 3.1 to 5.1 µs on a follower, and the log from 5.6 to 4.8 µs on each replica,
in two runs of which the second was about 15% slower overall. The replay has no network, so the saving in TLS and TCP is not in these figures.

The journal's tests padded entries with one repeated character. One timed out, and several limits on transferred bytes would have passed without testing anything. Their padding is now random.
