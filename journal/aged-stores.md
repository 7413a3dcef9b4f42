# Old stores and millions of waiting tasks

## Problem

No full-size run had more than a minute of history or 400,000 live tasks. [One comparison](partial-index.md#an-aged-cluster-against-a-new-one) had given an aged store 12% more CPU and a 43% higher p99.

## The generator measured a backlog

The first aged run here refused nine of ten starts, and the servers spent their time in expiry and compaction. A cluster's first leader sets the shard clock to the wall clock, and the generated
records had times from 0 on, so all of them were due. The earlier comparison may have had the same flaw. The generator now ends its records at the current time.

That accident is what a shorter `retention` does to a real cluster, so it was fixed too. An expiry command deleted up to 4,096 IDs, and the next followed at once.
Now it deletes up to 512, and without spare capacity the next follows after 32 starts or 2 s. `RememberedIdTest` covers the pace. No cluster run repeated the backlog.

Apply needs about an hour on 32 cores for a week's IDs, so the generator imports their records directly. An ID then takes 37 bytes in one level.
**A week's store was not reached**: after 330 s it had 49 GB with compactions pending, and the three servers filled the remaining 32 GB of the disk before the first fault.

## Changes

| Change | Why | Gain |
|---|---|---|
| The index's first level has 8 MiB instead of 256 | A flush has under 1 MiB of random keys, and every few flushes rewrite that whole level. | By reasoning only |
| The same for live tasks, with 16 MiB | Each flush spans all keys, so every compaction rewrote the sleeping tasks. | See below |
| An expiry's prefetch reads no chunk list, and attachments only if the task may have some | It cost as much as the compactions. | 0.047 to 0.027 cores on a server at a quarter of the peak |

## An aged store at a quarter of the peak

Six shards on 2 cores a region, each with two days' IDs and two hours' tasks: 570 MB of index, which was dropped from the page cache every 15 s. The new cluster had the same retentions, so it expired nothing.
These are consecutive single runs on a busy machine, whose other threads differed by 7% in the other direction.

| | New | Aged |
|---|---|---|
| CPU µs a call | 504 | 490 |
| Of those, the store's threads | 39 | 61 |
| Call delay p50/p99, ms | 66/208 | 63/152 |
| Resident memory of a server, MiB | 1,752 | 2,013 |

So age costs about 22 µs a call, half in the prefetch of expiries and half in compactions. The retained tasks have three events each, which understates the deletion of histories.

## Full size

Single runs of `main-job` at 69a8c350, before the change for live tasks. The sleeping tasks are generated, and of a type that no worker offers.

| | 400,000 live tasks | And 12.1 million that sleep |
|---|---|---|
| CPU µs a call; the store's threads | 360; 36 | 393; 61 |
| Call delay p50/p99, ms | 68/138 | 69/141 |
| Peak call delay after a crash, ms | 959 | 1,078 |
| Resident MiB: a server; a worker | 3,398; 3,350 | 9,766; 3,401 |
| A restart after 20 s: all shards loaded; led | | 16 s; 30 s, without a stall |

A sleeping task therefore costs a server about 550 resident bytes. Its memory is reused, but still not returned before a restart: the heap has to hold the peak anyway, and moving records would
invalidate the views that the leader retains.

Three single runs at 0c0971cd followed each other on one machine. The tasks of `peak-long-tasks` last 21 minutes on average and are run by the workers, with payloads of 300 bytes instead of 1,000.

| | `main-job`, first 30 s | 2.5 million live and 10 million sleeping | A day's IDs, not in the page cache |
|---|---|---|---|
| Steal time | 0 | 0 | **12%** |
| CPU µs a call; the store's threads | 378; 41 | 365; 36 | 472; 55 |
| Call delay p50/p99, ms | 70/140 | 66/145 | 90/234 |
| Peak call delay after a crash, ms | 875 | 875 | 2,767 |
| Resident MiB: a server; a worker | 3,131; 3,352 | 8,708; 3,590 | 5,144; 3,578 |

The store's threads no longer cost more with sleeping tasks, although smaller payloads explain a part of that. The servers' collector rose from 15 to 34 µs, with more frequent pauses of at most 31 ms.
`OwnerChangeTest` and `HistoryLoadTest` cover the load of a task before its timer. How many loads came in time was not counted.

**The aged run misses the target of 10%**, by 25% more CPU and a 67% higher p99. Threads that never read the store were about 25 to 40% slower too, so most of that is the [host](partial-archive.md#full-size). The next section repeats it.

## The repeat

Three consecutive single runs at 3a95092a on one machine, each for the 30 s before its first fault. All passed.

| | New, with the same retentions | A day's IDs | The same, dropped from the page cache every 15 s |
|---|---|---|---|
| Steal time | 0 | 0 | **4%** |
| CPU µs a call | 406 | 392 | 461 |
| Of those: RocksDB; read threads; prefetch | 10; 16; 1 | 7; 16; 5 | 9; 19; 6 |
| HTTP, gateway and sessions, which read no store | 111 | 109 | 132 |
| Call delay p50/p99, ms | 72/148 | 71/143 | 79/168 |
| Peak call delay after a crash, ms | 1,005 | 1,127 | 1,562 |

**With a day's IDs in the page cache the target is met**, so nothing was changed for it. The third run misses it by 14% in CPU and p99. The store's threads explain 7 of its 55 µs, and the others slowed down alike.
Both runs that dropped the cache had steal time and the four beside them had none, so the reads probably cost the virtual machine's host. A store that exceeds the page cache is therefore still unmeasured on a quiet host.

## What 80 GiB of disk forbid

- A week's IDs: 49 GB with pending compactions, and a returning server needs a second copy.
- A day's retained tasks with their histories: 3 TB in each region. Generated tasks have three events each.
- Full payloads without an expiry during the run: an estimated 65 GB besides the generated stores. `peak-aged` therefore retains tasks for 15 s, and `peak-aged-histories` for an hour with 300-byte payloads.

`peak-aged` had also moved its second fault from 95 to 200 s after the return, and the runs above still had that form. Both scenarios now have 95 s.

## On the final code

One run of `peak-aged` at 53ab22b2 passed without a stall. The virtual CPUs waited 32 s, and the machine had no run of a new cluster for comparison.

| Phase | Result |
|---|---|
| Before a fault | 405 µs a call and a p99 of 159 ms, against 379 µs and 135 ms in the [main job](main-job.md#the-final-code-beside-release-010) on another machine |
| Crash with the loss of the disk | Peak call delay 0.93 s |
| Return | Peak 0.69 s. Half, 90% and all of its shards were led after 58, 75 and 75 s. |
| Isolation of another region, 95 s after the return | Peak 1.59 s, against 2.1 and 3.1 s with stalls before the archive's compactions were paced |
