# Membership and replica moves

## Problem

Placement was first computed from the configuration file. Adding a node to that file gave existing shards other voters, and three new
nodes could have created an empty shard among themselves. Servers must be added and removed under load, through region failures and old disks.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Edit the configuration file, and let servers converge | Files change at different times, so two servers can pull one shard in different directions. Nothing can refuse an unsafe change. |
| A separate Raft group for metadata | One more group to bootstrap, rejoin and move, for a record of a few kilobytes. |
| One record in shard 0, changed by compare-and-set | It reuses routing, snapshots and moves. Every server keeps a copy on disk, so only changes depend on shard 0. |

## Decisions

- **A new cluster needs unanimity.** A server without a saved membership starts no replica until a peer gives it one, or until every configured node proposes
  the same one. A cluster that never changes writes nothing to shard 0.
- **The leader of shard 0 plans moves; each shard's own leader ends them.** Only that leader knows whether the Raft change has begun, so only it can cancel safely.
  It reads the membership linearizably within its term before each step, and saves the outcome only against that same version.
- **Deleting a replica needs a quorum read.** A server that lost its copy of the membership could otherwise adopt an older version from a lagging peer, and delete a voter.
- **A member is removed only when it runs no replica or is unreachable.** A former leader needs its connections to deliver the results of open calls.
- **Preferred leaders are rebalanced along chains of shards.** A preference can move only among a shard's three replicas, so single swaps can stop at an uneven spread.

In `MovePlannerTest`, 24 shards grow from 3 to 6 servers in the minimum of 36 moves. Growing one server at a time to 24 ends with 3 replicas and 1 leader on each.

## Failures

- The membership threads block on routed requests, whose timeouts another thread drives. That thread was stopped first, so a shutdown could hang. They now stop before it.
- With two moves at a time for each target, and one step at a time on each leader, rebuilding a dead region moved 21 of 24 small shards in 41 s (six servers on four cores).
  `replace-region` then lost a second region, and three shards stopped. A dead server's replicas are now rebuilt eight at a time, and a leader's moves advance concurrently.
- Balancing by leader count during moves handed one shard over three times in five seconds. It now waits until no move is pending.
- The simulation's negative seeds move replicas between two machines in each region, under all its other faults. They found no safety violation, and two ways in which a shard never recovered:

| Version | Seeds that never recovered | Cause and change |
|---|---|---|
| First | 3 of 13 | After a power loss, the rejoin rule waited for a removed voter that some peer's log still named. |
| A move ends only when the reachable voters have a snapshot after it | 4 of 53 | Not enough: an unreachable voter, an old disk or a replica that copied the log from its start still names the node. |
| Also ignore a voter that was removed before any peer's snapshot | 1 of 576 | A disk from before two moves knew only replaced peers, and the replica was never told the current ones. |
| Also pass each new membership to running replicas | 0 of 1,484, that seed included | |

## Found by review

- Moves were limited for each target only, so growing from 3 to 30 servers at once moved all 24 shards together. The limit of two now holds for each source too.
- `remove-node` never returned if it polled the server that it removed. Peers disconnect from that server, so it never receives the version without it.
  The first fix waited until that server saw every peer as unreachable, as it did in the test's scripted replies. On a real cluster the command still hung:
  peers close only the connections that they dialed. It now ends when the removed server itself reports no replicas.
- A repeated `drain-node` turned a later removal back into a drain.
- The default of 24 shards gives 24 of 30 servers a leader. It was kept, because a small cluster pays for every further shard, and splitting shards would need a second kind of move.

## Handovers

A follower's move does not interrupt its shard, but each handover does, for a few round trips and a reload of its runnable tasks. A leader's move takes two:
to another region, and then to the target. These counts are from `MovePlannerTest`, for 24 shards that grow from 3 to 6 servers:

| Planner | Handovers |
|---|---|
| A source with surplus leaders moves those first | 24 |
| Followers move first, and the preferences shift afterward, one for each server and version | 18 |
| The preferences are balanced fully in one version | 12, the minimum |
