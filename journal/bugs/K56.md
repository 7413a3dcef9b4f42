# K56: fault scenarios miss their time limits now and then (open)

**Found by** earlier runs of the scenarios on 2 cores and on busy machines.

## Runs

All are unchanged scenarios on one virtual machine with 32 cores. None had a violation of P1 to P5.

| Commit | Cores for a scenario | Scenario | Result | Steal time |
|---|---|---|---|---|
| 19396fa | 2 | `region-crash`, twice | A takeover of 13.0 s; passed | 1.1%; 0.1% |
| 19396fa | 2 | `region-partition` | Passed | 0.3% |
| 19396fa | 2 | `corrupt-log`, `long-outage`, `random-faults`, with seed 2 | Takeovers of 29, 47 and 51 s. Each stalled before its first fault. | 7.3%, 3.2%, 2.7% |
| 19396fa, 866e7f8 | 8 | `server-loss` and `grow-and-shrink`, twice each | All eight passed | Not recorded |
| 0c90c01 | 8 | The 41 small scenarios, four at a time | 35 passed | 0.1 to 21.7% |
| 91a07af | 8 | `corrupt-log`, `long-outage`, `random-faults`, with seed 2 | Takeovers of at most 2.2 s. `long-outage` failed for its disk growth of 11%. | At most 0.2% |
| 2862baf4 | 8 | The 41 small scenarios, four at a time | 40 passed. `long-outage` failed for its disk growth of 24%. | 0.1 to 14.0% |

The six failures at 0c90c01:

| Scenario | Takeover s | Limit s | Longest call delay ms | Steal time |
|---|---|---|---|---|
| `corrupt-snapshot` | 32.2 | 10 | 2,353 | 21.6% |
| `corrupt-log` | 26.6 | 10 | 2,933 | 21.3% |
| `server-loss` | 23.4 | 10 | 3,144 | 11.7% |
| `crash-during-move` | 16.8 | 10 | 1,525 | 5.5% |
| `overload` | 31.0 | 30 | 4,678 | 0.6% |
| `grow-and-shrink` | 4.7 | 0 | 1,047 | 0.4% |

## Cause

With 300 live tasks, one call that is 1 s late is a stall, and a takeover lasts until the last stall. No call above was 5 s late.
Four failures coincide with steal time. In `grow-and-shrink`, one call took 1,047 ms during the first handover to a new server, whose code is cold.
In `crash-during-move`, two calls took 1,014 ms after a restart. Two cores cannot run the eight JVMs of a scenario at 300 calls/s without stalls.
16 copies of `short/partition-then-crash` once had request latencies of over 1 s in their warm-up, and two listed effects after a change of leader there.

`overload` fails in most runs, as it did at 866e7f8, for the causes of [K48](K48.md).

`long-outage` allows a disk growth of 10% between two periods. It passed at 0c90c01, and has failed all three runs since: with 11% at 91a07af, 24% at 2862baf4 and 18% at 24b6e39c.
Beside the last, 866e7f8 passed with 2% and a peak of 69 MiB. Each time one survivor exceeded the limit, while the other was level at 74 to 76 MiB, a higher peak.
Disk use is a [sawtooth](../two-cores.md#the-suite-after-the-fixes), so a peak may only have come later.

That guess was wrong. Samples of each directory showed histories of 33 MiB on both survivors, and a log of 3 MiB on one and of 13 to 21 MiB on the other, until the region returned.
The entries for an absent peer are released once the log has grown by eight intervals since their position. The shards pass that limit one by one, and once most have, the log
relocates the entries of the rest, which renews their position. Those shards then retained everything for 30 to 40 minutes, and were copied again and again. At the peak that is up to 6 GB for each.

## Fix

**Disk use.** A peer that has not answered during eight intervals now keeps only the entries of shards that are within their share of that limit. So an idle shard still needs no checkpoint.
`long-outage` had 11% directly before, and passed afterward with 6 and 7% and logs of 3 to 4 MiB, in one run each. The rest is the variation of the retained histories.
`LogDamageTest.limitsRelocatedEntriesForSilentPeerToShareOfShard` covers the rule.

**Time limits.** No fix was tried. Warming up a new leader's code is speed work, and the limits stay as they are. One cause of failures was a [wrong test](T-stale-coverage.md).

**Test.** The scenarios, and the expected failure of K48. No test shows the other failures reliably.
