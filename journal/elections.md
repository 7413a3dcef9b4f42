# Election time

## Problem

The limit after a silent failure is the failure timeout plus two round trips for the pre-vote and the vote, and one more to commit the first entry.
SOFAJRaft checks for silence on a randomized timer. In a prototype with a 500 ms timeout, the slowest of four groups committed again after 1.1 to 1.7 s.

## Changes

| Change | Reason |
|---|---|
| `ElectionPolicy` fires the library's timer after 500 ms of silence | No random delay |
| Of two simultaneous candidates with equal logs, one refuses the other's pre-vote | Replaces randomization as the defence against split votes |
| The short timeout applies only if the transport also finds the whole server silent | One lost heartbeat or busy shard is no failure |
| Silence is counted in ticks of at most 60 ms | A pause of the follower is not the leader's silence |
| Separate timeouts for refusing pre-votes (400 ms), for votes and transfers (800 ms) and for check-quorum (1 s) | The library derives all from one setting. With 400 ms for all but the last, transfers timed out on loaded cores. |
| `ProbePredictor` answers a new leader's first probe locally, and resends from the commit index | The probe cost one round trip, or two if the follower was behind |

## Measurements

Three journals in one process, on 2 cores with a load average of 13 to 19 from other jobs. Round trips of 40, 60 and 80 ms, 24 shards, a light load.
The time runs from the silent isolation of a server until all its shards have committed under new leaders.

| Version | Time in ms | Needless elections after the server's return |
|---|---|---|
| Timer and tie-break, 400 ms for votes and transfers | 1,946 (cold, several terms), 1,120, 1,132, 1,000, 895, 787 | 10 in 6 faults |
| 800 ms for votes and transfers | 895, 844, 712, 966 | 9 in 4 faults |
| The fix below and the predicted probe, with up to 20 ms of jitter added | 870, 744, 756, 850, 814, 704 | 0 in 6 faults |

The limit for these links is 620 to 740 ms. In the last two rows every shard needed exactly one term. The noise is too high to isolate the gain of the predicted probe.

With that jitter, and 1% of messages held for a retransmission timeout, there was no election in one run of 40 s.

## A wrong assumption

A failed proposal must end the leadership, which is done by raising the term. The check that the node still leads was made without its lock. But the library fails pending proposals
during a step-down, before it changes the state. So an isolated leader raised its term by two, and deposed its successor when it returned. The check now takes the lock.

## Starved cores

With one region down and a load average of up to 42 on 2 cores, one server started about 150 leaderships in each of two runs. The log shows the same server stepping down and being
elected again, which points to check-quorum. Its timeout is now 3 s while a follower's server still answers. The effect under that load has not been measured.
A timeout of 5 s failed `DiskFaultTest`: a follower that restarted every 4 s on a failing disk kept alive a leader that could commit nothing.

## Slow disks

The [promise audit](promise-audit.md) found that no election succeeded while each log sync took 600 ms. An election has three serial writes: the candidate's vote, the voter's term and
the voter's vote. Each can also wait for another shard's sync in progress. The candidate gave up after 800 to 1,100 ms, its request after 1 s, and the voter campaigned itself after 800 ms.

| Option | Assessment |
|---|---|
| Double the timeouts after each failed election | Not built. About five failed terms to reach 30 s, and an ordinary split vote gets slower. |
| Scale the timeouts with the measured sync latency | Not built. A candidate does not know the voter's latency, and an idle disk's measurement is stale. |
| Suspend the timeouts while a vote waits for a disk | Chosen. It needs no estimate, and changes nothing on fast disks. |

| Change | Reason |
|---|---|
| `ElectionPolicy` also fires the candidate's timer. While `PendingVotes` reports a vote, the node starts no campaign and refuses pre-votes. | Any new term discards the writes in progress |
| A vote request is repeated after its timeout, up to 30 times while the voter's server answers. Equal requests share one handler. | A longer timeout would delay the recovery from a lost request |
| A server with a stalled disk refuses votes at once | Candidates would wait for it after a split vote |
| The tie-break also applies after a split vote, and replaces up to 300 ms of jitter | Jitter is too short to separate candidates whose writes take seconds |
| A transfer's timeout runs on its own thread | It takes the node's lock, which the sync of the new term holds. Two of them blocked the heartbeats of all shards. |
| The 5 s of a stall apply to each sync | A write that starts a segment has four |

Real servers on 2 cores, with 24 shards, 10 starts/s and round trips of 40 to 80 ms. Each figure is one isolation of the server that led most shards.

| Added to each sync | Before | After | Shards that needed a second term |
|---|---|---|---|
| 0 | 0.79, 0.85, 0.78 s | 0.81, 0.85, 0.80 s | 0 of 32 |
| 600 ms | No leader for 12 of 12 shards after 15 s | 7.4 s | 0 of 12 |
| 2 s | Not run | 20.7 s | 0 of 12 |
| 4.8 s | Not run | 56 s; in another run, 11 of 12 shards when it ended after 50 s | 0 of 25 |
| 4.8 s on one survivor | Not run | 42 and 57 s; in another run, no shard when it ended after 35 s | 7 of 21 |

The second terms are probably split votes: a pre-vote that times out behind the voter's unsynced entries counts as a refusal, which disables the tie-break.
A split vote on fast disks was not timed. The voter's two writes could be one, which would save up to two syncs, but the node would then hold an unsaved term while it answers other requests.

### Balancing

With the elections fixed, the balancer removed the winners again. With 4.8 s on all disks it started 17 handovers, and 14 of 24 shards had no leader 90 s after the fault.
With 700 ms on one of three running servers it started 77 handovers in 56 s, and that server gained no shard: the others elected a leader before it had saved its vote.

Each server's status now says whether its last log write took over 500 ms, and balancing needs a fast successor and one other fast replica. The commit latency was rejected as the signal,
because it also rises in a takeover at peak, when balancing is needed most. The first case then had no handover, and all shards had a leader after 66 s, one of them in a second term.
The second case had no handover either.

**A stopped replica looked like a slow disk.** In `full-disk` with a new seed, one shard had no leader for 21 s. The full server was alive, but its stopped replica answered no vote request.
A candidate that the other survivor had refused therefore kept waiting, and refused that survivor's pre-votes. That order is inferred from the source. A stopped replica now fails such requests at once.
