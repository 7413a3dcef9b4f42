This ships, on the log, the rejoin rules and the damage rules of 0.1.0. [The differences](#differences-from-86bc872) are at the end. The figures were measured on 86bc872 and the commits named.

# Histories in files of their own

## Problem

Two problems have one cause: every event was a RocksDB key, with its payload in a blob file.

**CPU.** In `benchmarks/datapath`, the store took 35 of the 52 µs that a replica spends on a call, and apply with parsing only 10. A task made 40 puts and 40 deletions,
compactions rewrote those keys several times, and a status read made one system call and one checksum for each payload that it then dropped.

**Erasure.** A payload must leave every file within an hour of its expiry. RocksDB cannot do that at 5 TB, by reasoning:

| Option | Why not |
|---|---|
| Compact everything with blob collection forced | It rewrites the whole store every 20 minutes. |
| Collect the oldest blob files | A task that runs for days is relocated into a new file, and expires there. An operator can delete a task of any age. |
| Compact the key range of the deleted tasks | A blob file holds every task that was live when it was written, and stays until all of those are relocated. |
| Payloads in table files | Each flush spans 40 minutes of keys, so each compaction rewrites them. |
| A key for each task, which is destroyed | The key has the same problem in the index and the log, and every payload costs a cipher pass. |

## Design

The store appends a task's events of one write as a chunk to the shard's newest file, and RocksDB holds one list of chunks for each task, extended by a merge.
`Keyspace.HISTORY` keeps its interface, so apply and catch-up did not change.

- **A chunk starts with its events without their payloads**, under a checksum of their own. `EventPayload` finds the payload in the serialized event without parsing it.
- **The end of the files is saved in each batch.** A listener syncs the files before every flush, also one that RocksDB starts itself, and recovery truncates to the saved end.
  A listener cannot fail a flush, so a failed sync shuts the database down. Syncing in each write was rejected because the shard's thread would wait for it.
- **A deletion adds the chunks to their file's garbage list** in the same batch. They leave the file only after a flush, and after the views that could read them have closed.
- **A rewritten file is addressed by the original offsets**, so no chunk list changes, and the rename is the only commit point.
  Sparse files need no table, but chunks of 2 KB share their blocks with garbage, and backups inflate them.
- **A file with little garbage is overwritten with zeros.** Otherwise the deletion of one task would rewrite up to 20 files.
- **Erasure takes only files that had garbage at the previous pass.** Most tasks of a file expire within 10 minutes, so little remains to be copied.
- **Queued signal values have their own column family.** A compaction of their range in the index would also rewrite the neighbouring files of every level.
- **Migration runs in the background.** Moving 5 TB at the start would stop the cluster for hours. Reads merge both layouts until it ends.

## Measurements

`benchmarks/datapath` replayed one recording: 148,898 calls, 16,624 live tasks, a retention of 15 s. All runs had the same `status_checksum`. Figures are CPU µs for one call on one replica,
in two alternating rounds on 2 busy cores. The machine was half as fast during the prototypes' second round, so the total is also given in units of parsing, which is the same work everywhere.

| | RocksDB blobs, `d594717` | History files, `758914a` | Payloads only in the log, `f287fd9` | The same, with one record for a finished task, `f287fd9` |
|---|---|---|---|---|
| Store writes | 7.4, 6.1 | 7.8, 7.4 | 5.3, 8.7 | 8.2, 13.8 |
| Flush and compaction | 26.3, 20.6 | 6.0, 4.7 | 3.3, 5.6 | 11.9, 21.3 |
| Events for status reads | 8.8, 7.8 | 5.3, 5.1 | 4.2, 9.4 | 2.2, 3.7 |
| Total | 67.0, 55.5 | 46.9, 43.0 | 37.1, 71.6 | 53.0, 91.3 |
| Total / parsing | 36, 31 | 23, 22 | 18, 17 | 23, 24 |
| Bytes written for a payload byte | 2.83 | 2.34 | 1.34 | 1.59 |
| Reading all live histories, ms | | 617, 483 | 797, 1,350 | 566, 850 |

The files save about 30% against blobs, nearly all in flushes and compactions. The status reads include `97b9051`, which reads no payloads and was not timed alone.

## Choice

**Payloads in the log are a fifth cheaper again, and alone approach the target of 1.3 bytes written.** The files were kept because that prototype leaves out what costs most:

- It never collects a segment. A segment mixes all shards and tasks, so erasure and compression would rewrite the log under Raft's readers, and compression alone adds 0.3 bytes written.
- Its references are computed outside the measured time, and a replica that installs a checkpoint has no log to refer to. It would need history files anyway.
- With one record for a finished task, which solves retention, it costs as much CPU as the files. A restart would also replay the log from the oldest live task on.

So the target for disk writes is missed, at 2.3. [Compressing the log](log-compression.md) later brought that to 1.6.
[Retained data](retained-data.md) continues with compression, repair and the index.

## Review

| Defect | Fix |
|---|---|
| One bad chunk, or a short newest file, deleted the shard's store, also the last copy. A read error of the disk restarted the replica at each read. | The chunk is repaired from a peer. |
| The range table of a rewritten file had no checksum, so a flipped bit could misdirect a rewrite or an erasure. | The header has one. |
| If a rewrite failed after its rename, the cached table described the old file, and the retry could drop live chunks. | The collector opens each file anew. |
| A view that was being opened was invisible to the collector. | Opening and listing share a lock. |
| A history that was deleted while its copy was on the way stayed until the backfill ended, which takes a day. | The import checks under the write lock that the task is retained. |
| The end of a backfill sorted all retained instances: an estimated 170 MB of heap for each shard at full size. It also read every expired payload. | A bit set, and a scan of keys alone. |
| The crash test interrupted only the history files, with the database as after a clean close. | It also cuts the power after each write and sync of RocksDB: 145 points, with lost and with torn writes, and 70 in the migration. That found no further defect. |

## Differences from 86bc872

| Subject | Now | Why |
|---|---|---|
| A checkpoint whose sender does not know the receiver's last finished task | One batch deletes all chunk lists, and makes each file garbage as a whole | Their instances may have been used again. A garbage range for each chunk would be a batch of several hundred MB at full size. Deleting the directory would not be atomic. |
| The copy of a history | In pages of 2 MiB, which the backfill and the repair share | [N45](bugs/N45.md). A repair asks only for the damaged chunk's events. |
| A known damaged chunk | The replica does not report a complete history | Otherwise a move could delete the only intact copy ([N2](bugs/N2.md)). |
| Damage in a file | The replica scans all chunk lists for the other chunks of that file | With one repair for each read that failed, `FileDamageTest` did not get a deleted file back within a minute. An index of chunks by file would cost every write. |
| The newest file after a restart | It is continued only if its header is intact and it has not been rewritten | Chunks that were appended behind a corrupt header were unreadable, and so were their repairs. |
| An event that an old store holds ahead of its state | An append deletes it | Reads preferred the old layout, so after an accepted loss they would have returned the lost event. |
| The age of the entries that are retained for a peer | The log's last index at each pass, not its position | The log copies retained entries to its end, which renews their position. |
| A peer's copy of the state | The sender saves first, and waits at most 1 s for that | The store is up to 20 s behind apply. A blocked shard thread must not prevent the copy of an older state. |
| Atomic flushes | [Checked at each open](bugs/T-partial-flush.md) | |

A store of 903 MiB that 0.1.0 had written, with 600,000 events, migrated in 7 s without the pauses between batches, and had at most 1,182 MiB meanwhile.
In a second run the process was halted four times. After each start, every event was there with its bytes.
