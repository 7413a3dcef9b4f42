The routing of [reads](#reads) and `SlowFollowerTest` ship. The rest describes the SOFAJRaft wrapper, on which the figures were measured, and [the driver](raft-driver.md#storing-is-separate-from-applying) replaced it.

# A slow follower

## Problem

A region that is slow keeps its replicas as followers. They must cost the other regions nothing. Each path was read against slow CPU, slow disks, loss, delay and capped
bandwidth, and `SlowFollowerTest` runs the first two on the real library.

| Path | Finding |
|---|---|
| Commits and the leader's ReadIndex | Held. Each follower has its own replicator, and either follower's answer completes a round. |
| The leader's memory | Held: 64 requests for each shard, 6 MiB of prefetched entries, and 32 MiB on each connection. Its log in memory does not wait for followers. |
| The follower's memory | Held for entries: 40 MiB unapplied for each shard. Not for requests: see [overload control](overload-control.md). |
| Entries for a follower whose apply lags | Failed: 293 MB were sent for 80 MiB of entries in one run, and 124 MB in another. |
| Relays | Failed. Relayed entries shared a connection with the entries that commit with the relay. |
| Reads | Failed twice, below. |

## Hold entries instead of refusing them

At 40 MiB the library refuses entries. The leader then probes, and the probe was already refused too, which looked sufficient. A trace showed otherwise: each new
proposal wakes the replicator, which sends everything from the refused entry on, whatever the probe said. A probe also succeeds as soon as one entry fits, and the rest of the
window is refused again. So the leader and the link worked hardest when the follower was slowest.

`AppendQueue` holds the requests for up to 5 s instead, so the window stays full and the leader sends nothing. Heartbeats pass them, because they carry the commit index that frees the memory.
The test now requires under 56 MiB for 62 MiB of entries.

## Relays

A link counts as down while any of its connections is being replaced, so a lossy link can be relayed. The lagging target's backlog then queued ahead of the relay's own
entries, and above 32 MiB those were refused. Relayed entries now use the snapshot connections. A fifth lane would have added four connections to every peer for a rare case.

## Reads

- Every read of a slow server waited 600 ms for the local replica before it went to the leader.
- After two refusals, a read could go to the slow follower of another region, and wait there for 10 s.

A read now moves on after 600 ms wherever it waits, with at most two attempts open besides one at a new leader. A replica that loses such a race is avoided, and the reads that wait
for it move at once. One read a second goes to it first and to the next replica one tick later, so the probe delays nobody. A latency estimate for each replica was not built: a
large history is slow everywhere, and a race compares the same read.

## Not changed

A replicator reads a lagging follower's entries under a lock that the leader's ReadIndex needs. `EntryPrefetcher` keeps the disk out of that lock, except for the first entry.
