# The Raft library on virtual threads

## Problem

A server used 4.1 cores at 17,000 calls/s and 5.3 at 31,000. At the lower rate its threads were scheduled 36,000 times a second, of which
25,000 belonged to the Raft library, the peer connections and the log. A wake-up costs about 40 µs on the test machines, which are virtual. SOFAJRaft
gives each shard four queues with a thread each, so one entry passes through about 25 threads on its three replicas.

## Options

| Option | Outcome |
|---|---|
| Fewer shards | Twelve saved 9%, but the count limits growth for the life of a cluster. |
| Another library | Ratis used up to twice the CPU in a prototype, and served stale reads. |
| Poll the library's queues from Baton's own threads | Not built. Its log storage interface blocks until the sync, so one thread cannot batch several shards, and each of its blocking calls becomes a possible deadlock. |
| Shadow the library's `DisruptorBuilder` class | Not built. It depends on the order of the class path. |
| **Restart the four consumers on virtual threads with one carrier** | Chosen. Every lock and wait keeps its meaning. It reads private fields, so an upgrade that renames them fails every journal test. |

## Each change by itself

Commit `dc46c1a` has a switch for each. The figures are single runs.

Cores of one server at Zimlo's peak with 150-byte payloads:

| Threads | Before, 31,000 calls/s | Virtual threads and aligned reads, 30,000 calls/s |
|---|---|---|
| Raft library and replication | 0.59 | 0.29 to 0.36 |
| Peer I/O | 0.35 | 0.27 to 0.33 |
| Log writer | 0.34 | 0.18 to 0.26 |

`region-crash` on two cores, before the fault, eleven runs at once. The machine is saturated, so a saving shows mostly as a lower delay.

| Variant | CPU µs a call | Call delay p50/p99 ms | Kept |
|---|---|---|---|
| Platform threads | 2,471 | 219/685 | |
| Virtual threads, as in all rows below | 2,173 | 204/484 | Yes |
| Slow ReadIndex rounds start on a common tick, as in all rows below | 2,106 | 179/433 | Yes |
| Peer I/O at most once a millisecond | 2,211 | 252/650 | No |
| The log writer waits 0.3 ms for more records | 2,195 | 185/413 | No |
| Shard threads poll on a 2 ms grid | 2,113 | 239/692 | No |
| Event loops and worker frames every 2 ms | 2,410 | 226/578 | No |
| Entries every 16 ms | 2,155 | 259/630 | No |
| All five, at 2 to 8 ms, with entries every 32 ms | 2,208 | 191/466 | No |

**Wrong guess: longer intervals help a saturated machine.** It batches by itself, because its threads wait for a core: an event loop ran 76 to 200
times a second whatever its interval. With spare cores the longest intervals did save a third of the CPU at 300 calls/s, and raised the median delay from 64 to 107 ms.

## The fault that this introduced

The first peak runs stopped for 2 to 6 s at a time, on all servers at once, and lost their leaders. The first guess was the disk, whose rate
does fall from 1.4 GB/s to 250 MB/s after a burst. A new warning for slow log writes then stayed silent during a stall.

The cause was the snapshot. The library saves it in a callback, which was now a virtual thread, and RocksDB's flush blocked the only carrier in
native code. `StorageGuard.runOnPlatformThread` fixes that, and `RocksStateStore.flush` refuses a virtual thread, so that every snapshot test checks it.

## Heartbeats

Heartbeats and ReadIndex confirmations are about a third of the Raft requests at peak, by their intervals. `HeartbeatCoalescer` answers them with the acknowledgement
of the next entry. Its gain was not measured by itself.

## Collectors

| Workers | Takeover at peak | Worker cores | Longest pause |
|---|---|---|---|
| G1 | 1.8 and 2.7 s | 0.9 to 1.1 | 227 ms |
| Generational Shenandoah, with three carriers instead of eight | 13.6 s | 1.7 | 7 ms |

G1 stays, because a takeover needs the CPU more than it needs short pauses.

## What is left

At 30,000 calls/s a region uses about 5.3 cores: shard threads 1.5, worker 0.8, HTTP API 0.7, gateway 0.5, flush and compaction 0.4, Raft 0.35,
peer I/O 0.3, log 0.25, reads 0.2, collector 0.15. The target is 2.5. About 40% of the shard threads' time is the RocksDB write, and over half of
that is the search in the history's skip list. Every replica applies every command, so apply alone costs 150 µs a call.
