# From a 35 s takeover to 3 s at peak load

**Setting.** One 32-core virtual machine (AMD EPYC, one shared disk), 8 cores a region. 400,000 live
tasks, 30,000 calls/s and 8,000 reads/s, with requests and replies shrunk to 150 bytes each to fit the
disk. Region a crashes. Each row is a single run with a profiler attached, so small differences mean nothing.

| Run | Change from the row above | Takeover s | Call delay p50/p99 ms | CPU µs a call |
|---|---|---|---|---|
| 1 | The first run | 34.8 | 141/645 | 649 |
| 2 | Vector memtable for live state, huge pages | 18.9 | 140/1114 | 601 |
| 3 | Data in memory instead of on disk, `MaxTenuringThreshold=1` | 14.7 | 78/452 | 665 |
| 4 | On disk again, with the four changes below and a harness on ZGC | 3.4 | 66/525 | 581 |
| 5 | 12 shards instead of 24 | 2.6 | 61/296 | 527 |
| 6 | ZGC for servers and workers | Timed out in the warm-up, with 81,000 starts refused | | |

Run 1 also failed the checker: 19 tasks had been idle for over 10 s at their final read. Sleeps that
the 20 s delays had started late would explain that, but the records were not kept. Runs 2 to 5 had none.

**The election was never the problem.** Overdue tasks kept growing for ten seconds after it. The first
guess was disk reads, but a wall-clock profile showed the read threads 70% idle.

**The four changes of run 4.** They were measured only together, because a run takes 140 s of a large machine.

1. *Loads bounded by bytes.* A worker kept 256 history loads outstanding. Each waited in a busy shard
   thread's queue, so by the profile about 1,000 tasks a second were loaded while 3,000 woke. The window
   is now 64 MiB, which is up to 4,096 loads.
2. *Both survivors take over.* The nearer survivor has the longer logs and won all eight shards. Ten
   seconds later the balancer moved four, whose tasks were loaded a second time. They now move at once.
3. *Fewer wake-ups.* Shard threads used 36% of a core but were busy 82% of the time, much of it in the
   system calls that wake other threads. Under load, shard threads and event loops now run at most once a millisecond.
4. *One record of live state for each task and entry*, instead of four for each call.

**Shard count.** Twelve shards saved 9% of the CPU. The default stays 24, because only leaders send calls
and the count is fixed for the life of a cluster.

**Entry pacing** came afterward, for small machines, where a server used over half a core at 150
calls/s: nearly every command had its own entry. `EntryPacer` spaces entries by half of the commit
latency in excess of its minimum, so it does nothing on a healthy cluster.

**What is left** in run 5, as shares of a server's profile: apply and the RocksDB write 32%, HTTP API,
gateway and peer I/O 30%, flush and compaction 14%, status reads 6%, garbage collection 5%, the log 4%.
No single function exceeds 9% (the history memtable's skip list).

## The worst cases

Commit 3fe8d63, same machine type and payloads, 24 shards, huge pages, one run each. All three miss
their targets, because two regions have almost no CPU to spare at 30,000 calls/s. None had a duplicate,
a loss or a stale call.

| Scenario | Result |
|---|---|
| `peak-storm` | 130,115 signalled tasks had reached a provider or were listed after 43 s. The load generator lagged 55% of the time, and few signals took effect in the first 20 s, so this is an upper bound |
| `peak-backlog`, `query` | 31,463 unknown outcomes resolved in 95 s at 395 queries/s (79% of the cap), with no 429. No outcome was resolved for one period of 8 s or more, whose cause was not found. Takeover time 96 s |
| `peak-empty-disk` | The returning server had the live state of all shards after 27 s and their history after 40 s, and the cluster then survived the isolation of another region. Calls were overdue throughout: 11 s after the crash, 114 s after the return, 24 s after the isolation. The run failed, because two tasks were 11 s late at their final read; both went on afterward |

The backlog's takeover time probably has a second cause. A call that the failed region was about to
send cannot be told from one that it sent, so with `query` it waits in the query queue, and counts as overdue.

## Most of the CPU does not depend on the load

A server uses 4.7 cores at 10,000 calls/s with full payloads, and 5 to 7 at 30,000. The sampling profiles above had hidden this: they
accounted for only 55 to 80% of the process's CPU time. The scheduler's own accounting, at 10,000 calls/s:

| Threads | Cores | Wake-ups a second |
|---|---|---|
| Shard threads | 1.08 | 3,300 |
| The Raft library and replication | 0.90 | 16,000 |
| HTTP API | 0.54 | 2,100 |
| Peer I/O | 0.48 | 4,000 |
| Gateway | 0.42 | 3,100 |
| Log writer | 0.39 | 2,300 |
| Status reads | 0.24 | 800 |
| RocksDB flushes | 0.23 | 40 |

Replication, peer I/O and the log take 1.8 cores for at most 3,000 entries a second, and the machine spends 27% of its time in the
kernel against 36% outside. So the number of entries, and the thread handoffs for each, are the next thing to cut.

## Successive faults

Commit `d97432b`, 150-byte payloads. A region fails for 10 s once a minute. The run had no violation. An attempt with all twelve faults was stopped, because it would have filled the disk.

| Fault | Takeover s | Calls were late from |
|---|---|---|
| Crash of a | 1.36 | Both survivors |
| Isolation of b | 8.65 | a, which had restarted; the stall began 5 s before the fault |
| Crash of c | 1.28 | Both survivors |
| Isolation of a | 22.7 | c, which had restarted |

So the restarted server is the problem, not the isolation. Server c used 7.7 cores to catch up, got its first shard 44 s after its start, and had twelve four seconds later.
It then used 4.5 to 5.5 cores and its new worker 2, twice as much as a warm one. Shards return at one a second whatever the successor's state.
The next thing to try is to hand over a shard only when the successor has no backlog of runnable tasks.
