Not shipped: this describes the code of commit 86bc872. [A simpler form](partial-archive.md) ships. The fixes that were taken from it have their own files, named by bug ID.

# Running tasks before the index has arrived

## Problem

Apply reads the index of finished tasks and remembered IDs, and a replica that lacked one ID would start that task again. With the default retentions the index has about 120 GB in each region.
A server with an empty disk, or one that had been away for a few minutes at peak, would therefore run no task for an estimated 40 minutes. The target is 5.

## Options

Only the last was built. The verdicts on the others are by reasoning.

| Option | Verdict |
|---|---|
| Copy table files | Saves processor time, but the link still needs half an hour |
| Copy a Bloom filter of the IDs first | The sender must scan its index or maintain the filter, and expiry and late outcomes still need the records |
| The leader writes each lookup's result into the entry | Changes the log format and every command that can name a finished task. A leader without the index must ask a peer anyway. |
| **The store reads missing records from a peer's view** | Apply and the log format stay as they are, and one invariant covers every read |

[Catch-up](catch-up.md) had rejected lookups on a peer, because apply would wait in each entry and stop when that peer failed. The second and third points below answer that.

## Design

A checkpoint whose index exceeds 4 MiB holds only the live tasks' part of it. The receiver marks each key that an entry writes afterward. **An unmarked key has the same value at every log index
from the checkpoint's to the store's own, so a view of any peer at any of those indexes can supply it.** A fetch imports the unmarked keys of a range, and the read itself is always local.

- **The background copy is the same import**, of the first missing range. Imports are idempotent, so they need no order.
- **Reads are fetched when an entry is appended**, which overlaps its commit. The entry waits outside the shard's thread. The prediction affects only speed: a read that it misses blocks for a round trip.
- **Both peers hold a view, and each lookup goes to both.** The first answer counts, so the failure of one costs nothing.
- **Views are renewed every 20 s** and cannot read histories, so they do not stop the peers' erasure.
- **A query never waits.** If it needs a missing record, another replica answers it.
- **The store counts as empty until the copy ends**: after a restart, as a source of checkpoints, and for the release of log entries. So no crash needs a recovery of its own.

The price is that a restart begins the copy again, as it did before. So does the loss of both views: after 30 s without contact, or 2 s on a leader that waits for a lookup.

The first version stopped a leader whose entry had waited for 2 s. In a test on a busy machine that discarded a healthy copy, so the rule now looks at whether a peer answers.

## Measurements

`benchmarks/datapath/run generate` wrote the stores through apply: 50 million tasks in 24 shards, of which a seventh are retained. That is 7 hours at peak, a 24th of the defaults, with 2.8 GB of index.
It took 125 s on 32 cores. The tasks have no labels and three events each. All figures are single runs on one 32-core machine whose page cache held every file.

### The return

`peak-aged.yaml` with a snapshot interval of 256 MiB, at 21,000 to 31,000 calls/s and about 370,000 live tasks:

| Seconds after the empty server's start | Event |
|---|---|
| 24 | All 24 shards apply entries, after 1.9 GB of checkpoints |
| 34 | It leads a shard |
| 58 | It leads its 8 shards, none of which has its whole index |
| 78 | **The machine's disk was full, which ended the run without a verdict** |

At most 333 tasks had an overdue call after the return. The servers refused starts for lack of disk space from 29 s on, so the new leaders looked up few IDs.
The run reached neither the second region's failure nor the end of the copy, so **the target is not shown at peak**, and the copy's rate there is unknown.

`aged-empty-disk.yaml`, with 315,000 tasks in 3 shards and 80 calls/s, passed every check. Its shards ran 2 s after the start, and had their 6 MB of index each 1.7 s later.
`LargeIndexReturnTest` covers a leader without the index after either peer has failed.

### An aged cluster against a new one

Both ran at once for 20 s, on 16 cores each, at 6,000 calls/s with the tasks of `peak-small-payloads.yaml`. The aged stores had 10 million tasks.

| | New | Aged | Change |
|---|---|---|---|
| CPU µs a call | 1,244 | 1,398 | +12% |
| Call delay p50, ms | 86 | 93 | +8% |
| Call delay p99, ms | 190 | 271 | +43% |
| Bytes written for a payload byte | 3.5 | 4.8 | +38% |
| Resident memory of a server, GiB | 1.6 to 1.7 | 2.0 to 2.4 | |

That misses the target of 10%. The comparison is unfavourable in one way: the aged cluster expired 2,000 tasks and 2,000 IDs a second, five times its start rate, and the new one none.
It is favourable in another: a week's index is 120 times as large, and does not fit into memory.
