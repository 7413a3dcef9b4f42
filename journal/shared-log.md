# One log for all shards

## Problem

SOFAJRaft's stock storage is one RocksDB database, and so one fsync, for each group. With 24 shards on one disk the syncs queue behind each other.
An earlier prototype of a shared log, without recovery or deletion, roughly halved the CPU for each entry. This entry covers making it safe.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do the term and vote go? | Into the same log, repeated at the start of each segment | A file for each shard: its own fsync at each election, and a disk could be rolled back in part |
| Torn tail or corruption? | No distinction. Recovery keeps the longest valid prefix, and the marker decides whether anything acknowledged is missing. | Skipping a bad record: the result is a state that the disk never had. A prefix is just an old disk, which [the rejoin rules](rejoin.md) handle. |
| After a failed fsync? | Fail that batch, truncate to the last synced position, start a new segment | Retrying: the kernel may have dropped the pages. Exiting: a full disk would need a restart. |
| What is a snapshot? | A flush of the state store and a descriptor in the log | The library's snapshot directory, which pins obsolete files |
| How does the library get an entry's term? | `getEntry` returns an object that reads its payload on demand | The library calls `getEntry`, not `getTerm`, at every heartbeat, which would read and checksum a payload each time |

## Library behaviour that tests exposed

- After a failed append, a request for the last log ID throws on the disk thread and its caller waits forever. A random fault sequence hung in `close`.
  Each node now has its own executor for such calls, which is interrupted once the storage is closed to it.
- The fix for that made `getEntry` throw after a storage failure. If the apply thread meets that exception while it handles its shutdown event, the event is lost, and the
  replica never restarts. Configuration entries are now served from memory, and the wait for a shutdown is bounded.
- The library's generated Protobuf code predates the fix for CVE-2022-3171 (slow parsing of crafted input), and Protobuf prints a warning for each type. These parsers see
  only messages from other servers, so `LibraryOptions` sets the property that silences the warning. The code itself is unchanged.

## CPU for each entry

Three journals in one process on 2 cores that other jobs were using, Netty on loopback, delays of 40 to 80 ms, 24 shards, 8 KB entries. Single runs.

At 963 entries/s an entry cost 1,525 µs over all three replicas: 534 on the shard threads (mostly RocksDB), 302 in the log writer, 214 in Netty, 151 on the library's disk threads,
101 in the replication pool, and the rest on other library threads. There were about 43 thread wake-ups for each entry, so the cost follows the entry count and not the bytes.

| Variant, without the state store, C1 only, cores saturated | µs for each entry |
|---|---|
| As committed | 928 |
| At least 2 ms between syncs | 1,101 |
| AppendEntries handled on the I/O thread | 1,019 |

Neither variant showed a gain above the noise, so neither was kept. Fewer, larger entries are the effective remedy.

## State store

Two databases, batches of 20 pairs of a 1,000-byte history value and a 120-byte live record, 720,000 pairs. CPU in µs for each pair. Single runs, except the first row.

| Variant | Writing thread | With flush and compaction | Bytes written |
|---|---|---|---|
| Blob files for history, 32 MiB write buffers | 8.1, 8.7 | 18.5, 18.3 | 883 MB |
| **And a vector memtable for live records (kept)** | 5.4 | 16.2 | 883 MB |
| In-place updates for live records | 8.3 | 16.9 | 883 MB |
| No blob files | 8.0 | 17.4 | 1,586 MB |
| 8 MiB write buffers | 6.1 | 18.6 | 1,109 MB |

Blob files were expected to save CPU. In this short run they saved only disk writes.
