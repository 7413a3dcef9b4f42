# What the journal assumes about SOFAJRaft and RocksDB

## SOFAJRaft 1.4.1

Checked against its source. Its own log, metadata store, snapshot files and RPC are replaced, so its `sync`, `syncMeta`, checksum and RPC timeout options have no effect.

| Assumption | Source | Result |
|---|---|---|
| An entry is acknowledged only after `LogStorage.appendEntries` has returned, and only in the same term | `LogManagerImpl.AppendBatcher`, `NodeImpl.FollowerStableClosure` | Holds, except for a resend of applied entries. `requireSyncedEntries` covers that. |
| A vote is saved before it is requested or granted | `electSelf`, `handleRequestVoteRequest` | Holds |
| A failed write of a new term stops the node | `stepDown` | No, it is only logged. `StorageGuard` covers that. |
| A proposal of an earlier term is not appended | `executeApplyingTasks` | Holds |
| `apply` and `readIndex` do not block | `ApplyTaskMode.NonBlocking`, the default | Holds. A full queue or `maxLogsInMemoryBytes` fails the proposal with `EBUSY`, and Baton ends the term. |
| A read needs a quorum's heartbeats and a commit in the current term | `readLeader`; `ReadOnlySafe` is the default | Holds, except in joint consensus. See [rejoin](rejoin.md#changing-voters). |
| A removed leader accepts nothing after its removal | `ConfigurationCtx.nextStage` | **No. Fixed**, see [rejoin](rejoin.md#a-removed-voter-is-not-asked). |
| A snapshot releases only the entries up to the previous one, after `saveMeta` has succeeded | `onSnapshotSaveDone`, `LogManagerImpl.setSnapshot` | Holds. A repeated snapshot of an idle shard releases the rest. |
| A slow new voter does not fail the change | `onCaughtUp` | Holds while it answers within the election timeout |
| The library leaves signals alone | The static initializer of `NodeImpl` | No. It takes SIGUSR2, with which HotSpot samples threads, and writes files on each signal. `bin/baton` gives HotSpot another signal. |

**CVE-2022-3171.** The library's message classes were generated by an old Protobuf compiler. Crafted input can make their parsers allocate excessively, and the runtime warns about it at each start.
`RpcMessages` refuses the input that the advisory describes, an embedded message that recurs, before those parsers see it. The warning therefore stays off.
Only the peer port reaches these parsers, and it requires a server's certificate unless the cluster is in insecure mode. A sender that gets that far can already overwrite the log.
No newer release was available, and regenerating the classes would mean maintaining a fork.

## RocksDB 11.8.1

The native source of this version was not read. The checks are the project's wiki page on atomic flush, the `OPTIONS` file of an opened store, and experiments.

| Assumption | Evidence | Result |
|---|---|---|
| Without a write-ahead log, all keyspaces recover to the same write | With `atomic_flush`, a flush is all or nothing and never splits a batch. A manual flush must name every column family, and does. `RocksStateStoreTest` | Not after [a torn MANIFEST](bugs/T-partial-flush.md). **Fixed.** |
| Damage is never returned as data | `verify_checksums` and `paranoid_checks` are on. One bit was flipped at each of 535 offsets of a table, a blob file, the manifest and `CURRENT`: 521 gave `Corruption`, and 11 had no effect. | Holds |
| A damaged store fails to open | The other 3 flips, in the manifest, silently opened the previous flush | No. `repairStore` covers that: it compares the applied index with the log's snapshot descriptor. |
| `InvalidArgument` and `NotSupported` indicate damage | No flip gave either. An intact store with an unknown column family gives the first. | **No. Fixed.** Every replica would have deleted its intact store, for example after a downgrade. |
| A Bloom filter makes the lookup of a new task ID cheap | One day at peak has an estimated 430 MB of filters, and the cache has 256 MiB. With 3 million keys and a cache of 1 MiB, a lookup read 337 KB and took 108 µs. | **No. Fixed** by partitioned filters: 2.5 KB and 27 µs, in one run each. |
| Sending a checkpoint leaves the block cache alone | `fill_cache` is on by default | **No. Fixed**; the effect was not measured. |
| `bytes_per_sync` bounds the queued writeback | Only with `strict_bytes_per_sync`, according to its comment in `options.h` | **No. Fixed**; the effect was not measured by itself. |
| A write does not block | Writes slow down at 20 level-0 files and stop at 36 | Only while compaction keeps up. The shard thread then lags, and the leader refuses starts. |

A first filter experiment showed no difference. The store had not been reopened, so the filters were probably still pinned from level 0.

## Code changed between `90e287f` and `ff7e47c`

Checked against the sources of SOFAJRaft 1.4.1, Vert.x 5.2.3 and RocksDB 11.14, which is later than the version in use. These changes add no direct call to Netty, and the distribution contains no gRPC.

| Code | Assumption | Source | Result |
|---|---|---|---|
| `PrefixTruncator` | The snapshot executor calls only `setSnapshot` and `clearBufferedLogs` | `SnapshotExecutorImpl` | Holds |
| | `setSnapshot` at an index below the real snapshot only truncates, and keeps that index's term and voters | `LogManagerImpl.setSnapshot`, `ConfigurationManager.get` | Holds. Only a differing term resets the log. |
| | Entries leave memory without a snapshot | `LogManagerImpl.setAppliedId` | Holds, once they are applied and synced |
| `LogRetention` | The library reads no entry before its first index | `LogManagerImpl.getEntry` | It checks before the read, but reads without its lock. The log's delayed release covers that. |
| `EntryPrefetcher` | The replicator reads in order, under the lock that heartbeats need | `Replicator.prepareEntry`, `sendHeartbeat` | Holds |
| `BacklogThrottle` | Delayed responses limit the bytes in flight | `getNextSendIndex`, `prepareEntry` | Holds: 65 requests, each under 64 KiB plus one entry |
| | A refusal is retried, and does not end replication | `onAppendEntriesReturned`, `block` | Holds: a probe follows after one heartbeat interval, without a limit |
| `ApplyProgress` | `onApply` gets no configuration entry | `FSMCallerImpl.doCommitted` | Holds |
| `Replicators` | Responses to requests before a skip are ignored | `resetInflights`, `onRpcReturned` | Holds |
| `AlignedScheduler` (older code) | Scheduled tasks do not block | `NodeImpl.stepDown` cancels a transfer's timer only after it has synced the term | **No. Fixed**, see [elections](elections.md#slow-disks). |
| `BlobCollectionPolicy` | Garbage is counted, and empty blob files are deleted, while collection is off | `compaction_job.cc`, `AddBlobFileIfNeeded` | Holds, once no table links to the file |
| | `live-blob-file-size` includes the garbage | `GetBlobStats` | Holds |
| | `setOptions` does not stop writes | `DBImpl::SetOptions`, `WriteOptionsFile` | Holds. It writes an `OPTIONS` file without the mutex, and a failure of that fails the flush. |
| `StoreResources` | The age cutoff is a share of the files | `compaction_iterator.cc` | Holds. It is rounded down, so nothing is relocated below 7 to 11 files. |
| | All stores share one flush pool, which opening a store does not shrink | `db_impl_open.cc` | Holds |
| `FrameWriter` | `Buffer.slice` does not copy | `BufferImpl` | Holds |
| `WorkerConnection` | `writeQueueFull` is true at the configured 1 MiB | `VertxConnection`, `MessagePassingQueue` | **No. Fixed** by counting unwritten bytes, up to 2 MiB. Vert.x accepts 16 more messages of any size, and 9 MiB were pending in a test. With the kernel's 3.5 MiB, that would delay a ping by 1.3 s at 10 MB/s, and a worker's lease is 1.5 s. The effect on throughput was not measured. |
