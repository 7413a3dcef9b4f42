# A send lease that follows the commit latency

**Problem.** In the audit's `witness-under-load`, an overloaded leader sent no call for 20 s. A lease counts 600 ms from an entry's proposal, so it is never valid while
commits take longer than that. The calls that are held then expire, and their reports and new permits add load.

| Option | Outcome |
|---|---|
| A longer fixed lease | Every takeover would wait for it. |
| Extend the lease at the commit instead of at apply | Covers a slow shard thread, but not a slow disk or follower. |
| Renew by heartbeats | A new leader need not have seen the last heartbeat, so votes would have to carry its time. |
| **Journal the duration in each entry** | Chosen. It is twice the last commit latency, from 600 ms to 8 s. |

A new leader holds every committed entry, and waits for the duration in the last one. Two rules make that one sufficient:

- An entry's lease never ends before that of its predecessor. The old leader may still be using the predecessor's.
- Until its own wait has ended, a leader repeats the inherited duration. Otherwise a third leader would wait only 660 ms.

**Cost.** The takeover from a leader whose commits took over 300 ms waits longer, by up to 8 s. Commits slower than 8 s still stop calls.
`SlowCommitTest` covers the liveness and both waits, and the simulation's delayed messages and pauses produce such leases.

**The base duration is now 400 ms,** and the wait 440 ms. With `baton-raft` an election ends about 470 ms after the last entry, so the longer wait [delayed every takeover](takeover.md#the-port).
Commits of over 200 ms extend the lease.
