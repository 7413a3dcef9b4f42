# Catching up from the log at peak

## Problem

After an outage of 60 s at peak, a restarted region led no shard 74 s later. The survivors stalled calls meanwhile, and the returned server reached 9.9 GiB.

The first guess was the sender's cost for each byte and the replicator's window. Neither was changed. These causes were found in the source and in one profile.

| Cause | Change |
|---|---|
| After a reboot the replica copies the log before it joins. Its leader knew nothing of that, and **sent the whole outage again**. Apply advanced only with that second copy. | A probe's response names the end of the follower's log, and the leader skips to it. Without this, 21 MB of a 21 MB backlog arrive again in `BacklogTest`. |
| A server got no shard until all of its replicas had caught up, and with equal shares they all finished at the end. | Two shards copy and three apply at a time, those that the server will lead first. Its status lists the shards that have caught up. |
| A copy had one request in flight, on one connection for all shards. | Six requests of 1 MiB for each copy, and four connections |
| The replicator read each entry on another thread, while it held a lock that the leader's reads and heartbeats need. | `EntryPrefetcher` |
| Each shard could hold 40 MiB of unapplied entries, 1 GB in all. | A backlog is acknowledged once it is applied, so the leader's window bounds it. |
| A server's status from before its crash became valid when it reconnected. The next status counted as a second failure, which doubled the hold-down to 20 s. | A status expires after 5 s. |

## Who decides to wait

A shard that needs the returning replica for its quorum must not wait.

| Option | Verdict, by reasoning |
|---|---|
| Each leader limits what it sends | The limit multiplies with the number of servers, and no sender knows the receiver's threads. |
| The receiver waits while it hears both peers | A peer with a stalled disk still answers. |
| **The receiver schedules, but waits only on evidence that the others commit** | Chosen. The leader marks a request as deferrable while its commit index advances. Before the join, the replica compares its peers' log positions each second. |

Removing that evidence failed four tests in `BacklogTest`. Removing the skip or the delayed acknowledgement failed one each.

## Results

Single runs on the machine of `docs/performance.md` at `ea5cedf`, at 30,000 calls/s. The changes were not measured separately.

| Commit | Outage, payloads | First shard led | All caught up | Stalls | Resident GiB, returned / others | Next takeover |
|---|---|---|---|---|---|---|
| After `93cea26`, with a profiler | 25 s, 400 bytes | 17 s | 49 s | Five, all in the returned region | 5.1 / 4.4, 4.9 | 12.3 s, 50 s after the restart |
| Before `1ee055f` | 10 s, 550 bytes | | 36 s | One | 4.9 / 4.6, 4.5 | 14.0 s |
| `bdd24f0`, which has other CPU savings too | 10 s, 500 bytes | 9 s | 29 s | One of 1.5 s, on the first shard | | 1.76 s |

Times count from the restart. In the first run the senders' log reads took 0.02 cores. **The receiver's CPU is the limit:** it used up to 7.6 of 8 cores, of which
the compiler took 1.9, apply 1.8, and clients that returned at once 1.6. The run also showed what `1ee055f` then changed:

- A backlog kept 2 MiB in its shard thread's queue. The threads lagged by 200 to 1,200 ms, which stalled the one shard that the server led. The queue now has 16 entries.
- Reads of a lagging shard waited 600 ms before they went to a peer.
- One shard gave up its admission 8 MiB before the end, fell behind again, and waited 12 s for another.
- The only flush thread used 0.76 cores.

The refusal of those reads first followed a flag that only a later request cleared. A deposed leader's late request could set it on the current leader, which then refused every read.
It now compares the applied index with a committed one.

## Open

- A second fault during the catch-up has run only in `BacklogTest`. Its takeover lasts until the returned server has received, and mostly applied, the backlog.
- A short outage still takes half a minute, probably because a cold JVM also replays each shard's own log since its last flush.
