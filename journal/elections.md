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
