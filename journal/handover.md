# A planned handover

**Problem.** A region's return had a peak call delay of 1.5 to 2.0 s at full size, with a stall at the first handover. Later handovers, to a server whose code was compiled, still showed 435 to 764 ms.
Two causes are independent: the round trips of the protocol, and a new worker that has to replay a whole shard at once.

## Round trips

By reading the code, in round trips from the moment at which the call was ready:

| Call | Before | After |
|---|---|---|
| Its permit was in the pipeline when the handover began | 6.5 and a backoff of 50 to 100 ms. The lease was released first, so the call was reported as unsent and needed a new permit. | 1. The leader stops granting, sends the calls of the earlier permits, and then releases the lease. |
| It became ready in the next round trip | 4.5 and a replay. The update was dropped. | 3.5. The intent is saved without a permit, and the successor grants one in its first entry. |
| It follows a result that reached the former leader after the release | 5.5, and more while four reports were unanswered | 3.5. The successor shows a forwarded result before its commit, and 32 reports may be in flight. |

The transfer no longer waits for the commit of the release, because the successor's votes commit it. `TimeoutNow` names the last index and follows the entries on their connection, so it needs no acknowledgement either.
An update that asks for a local permit is dropped during a handover, because the term would end before the attempt has run.

The limit of two round trips was not reached. It needs the former leader's vote to travel with `TimeoutNow`, which would save one more. That changes a safety rule of the core for 40 to 80 ms, and was not built.
None of these rows was timed alone: the p99.9 without any fault is 200 to 300 ms, which hides a difference of one round trip.

## The new owner

Temporary counters timed each stage of a call on the returned server, with 6 shards, 6,000 calls/s and 2 cores a region. In the two seconds after the first handovers:

| Stage | Mean, ms |
|---|---|
| From a notification to the worker's request for the history | 49, rising to 494 |
| Reading the history | 2 to 14 |
| From the history to the worker's update | 144, rising to 505 |
| The permit's commit | 67 to 178 |
| From the commit to the socket | 4 to 29 |

**Wrong guess: the cold gateway and its new connections.** It has under 30 ms. The first stage runs no task code, so the queue was in the worker's socket. Its thread shared two cores with six other runnable threads,
and spent half of its time in AES without the processor's instructions, which only the optimizing compiler uses. A load passes that queue twice.

| Option | Verdict |
|---|---|
| More samples before the handover | Rejected. This run already had about 4,800. They compile the replay, but the region has no CPU for a shard's replays while it applies its backlog. |
| The receiver loads the due tasks before the handover | Rejected by reasoning. Three quarters of the first second's loads are tasks with an open call, whose histories change within a second. |
| Compile the ciphers after a fiftieth of the usual invocations | Kept. Decrypting records of 16 KB fell from 250 to 6 µs after 500 records instead of 4,000, in a small benchmark. |
| **The groups stay with their workers, and move in steps** | Chosen: `RetainedOwners`. |

Every worker has a session with every server, and continues an unchanged task in a new epoch without a replay. So the successor first grants each group to its former owner. A step then moves one group every 500 ms,
while the local worker's ping and queue take at most 50 ms. That needs no estimate of what a user's code costs while it is cold.

| Two returns in one run, after an outage of 30 s each | Peak call delay, ms | Stalls |
|---|---|---|
| All groups go to the local worker at once | 2,947 | 1 |
| They stay, and move in steps | 541 | 0 |

The comparison flatters the second row: its two shards returned 17 s apart, and those of the first row together. An earlier run in which both returned together had 1,196 ms and a stall.

**Costs.** Until its group has moved, a call takes one more round trip between regions. Each step revokes the unsent permits of one group, so a revoked first permit is now replaced without a backoff.
A second failure would have left the retained groups with a dead worker until its lease expired. They therefore move at once when Raft finds the former leader's server silent.
A worker with a delay above 250 ms keeps nothing, because it may be the reason for the handover.

## Tests

`HandoverTest` and three cases of `OwnerChangeTest` are new. Two cases of `FormerLeaderCallsTest` now let 50 ms pass, because a handover waits 20 ms for an unused permit, and one uses 40 results to reach the new limit of reports.
`CallDispatchTest.forwardsResultWhoseHandlerThrows` expects a speculative result and its confirmation instead of a completion.
The simulation's groups have fewer than 100 tasks, so half of its seeds retain every group. In seeds -1,000 to 999, 85 terms retained a worker, and none of those seeds failed.

## A local step that starts late

By reading: a worker runs an attempt once its permit has arrived, if the server has answered a ping within 500 ms. The revocation follows the permit on the same connection, and a planned move does not wait for it to arrive.
So an attempt can start after its epoch was superseded, by as much as that connection is delayed. It was permitted before, the new owner counts it as unknown, and its result is refused, so no promise is broken.
A ping before every attempt would shorten that time and not remove it. [The manual](../docs/local-steps.md#stale-workers) now says so.
