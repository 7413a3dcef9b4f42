# Requests to the server of a task's shard

## Problem

With n servers in a region, a client's server holds one shard in n. It forwards the other reads, with their events, and keeps its own copy of their cached statuses.
A start or a signal is forwarded unless its server leads the shard, which is one in 3n.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Send writes to the leader, in any region | A request to a lost leader would wait for a hedge, of which the budget allows 5%. A server reroutes it at the election. |
| The client downloads the placement | A client's token cannot read it, and it would need refreshing. |
| Redirects | Every existing client would have to follow them. |
| **A header on forwarded requests names the region's replica** | Chosen. A client learns a shard with its first request, and again after a move. |

The client follows a hint only to a server that it was given, so its token goes nowhere else, and a load balancer's address disables the feature.
It accepts hints only from its first server and from those that this has named. Otherwise a failover would move shards to another region for good.

## Result

By count, a client that lists all servers of its region has no read forwarded instead of 1 − 1/n of them, and two thirds of its writes instead of 1 − 1/(3n).
With three servers nothing changes. **The CPU gain was not measured.** Each client now has connections to all servers of its region, which makes their batches smaller.
