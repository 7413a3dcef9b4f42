# K54: stalls that were observed once or twice

**Found by** the promise auditor and by long runs. Their logs were not kept, so each observation was tried again on a machine with 32 cores.

| Observation | Result |
|---|---|
| Twice a server answered no HTTP request for 20 s, on an overloaded machine. | In `slow/slow-overload` at a92944d, one start got no reply from any region for 14 s, while the event loops were saturated. That is [K48](K48.md), which may also explain the two observations. |
| On four cores, three scenarios listed effects without a fault. | Reproduced at 91a07af: 4,688 effects in 20 minutes at 3,000 calls/s on 2 cores a region, while other tests shared the processors and the disk. Syncs took up to 751 ms and leaders changed often. That is K48 too. No other rule was violated. |
| Workers stalled every 600 s, and lost their sessions. | Not reproduced. In that run no lease expired, the workers' collections of the old generation had no such period, and their longest pause was 1.0 s. |
| `random-faults` with seed 2 stalled for 25 s, and later for 43 s. | On 8 cores at 91a07af it passed, with a takeover of 2.2 s. On 2 cores a power loss had followed 10 s after another region's restart, which would be [K47](K47.md) if that region had not rejoined. Those logs were not examined. |
| One call had no outcome at the end of `peak-link-cut`. | The run ended 22 s after the cut, and a lost reply takes 30 s to time out. It was not run again. |

[A lost HTTP/2 connection took quadratic time](../request-floods.md#the-quadratic-close), which blocked an event loop for 23 s in an experiment. That is fixed, and may be the first observation's cause.

## Listings without a fault, on a machine that stalls

**Found by** a CI run, in which `short/power-loss-everywhere` failed. Its output named no cause, but had figures, which a run with a violation of P1 to P5 lacks.
The table of a suite [now has each failure](T-suite-failures.md). So the cause below is the only one that was reproduced, and is not confirmed for that run.

All runs had two cores. In the stalled ones, another process took most of the CPU for 2 s in every 5 to 12 s.

| Machine | Code | Failed runs |
|---|---|---|
| Idle | fbcf18d1 | 0 of 102 |
| Stalled by 2 to 11 threads | fbcf18d1 | 6 of 48 |
| The same | fec80e09, with a young generation that is never collected | 4 of 48 |
| Stalled by 4 threads | fbcf18d1 and 866e7f8, side by side | 1 of 16 and 0 of 16, with similar numbers of unplanned elections |

Every failure was a listed effect that the checker could not attribute to the fault. No other rule was violated. There are two causes:

- A pause in the warm-up, which was a collection of 1.1 to 2.2 s wherever those were logged, made a leader lose its shards, so its open calls were listed until their replies were saved.
- A reply that came 1.1 to 2 s before the power loss was not yet synced. The checker allows 1 s.

In both, the outcome is unknown to the shard, so the listing is true.

**Failed attempts.** The large young generation removed the first cause, but not the second, and took 240 MiB more for each server. A young generation of 24 MiB still had pauses of 0.9 s.
With a lower priority for all threads but the collector's, 2 of 8 runs failed. None was kept.

**Rejected.** Excusing listings during a measured lag of the harness, which would loosen the checker. Waiting for a silent leader before its calls are reconciled, which would delay every takeover.

**Fix of the first cause.** Reconciliation and listing were one step, which made waiting look costly. A new leader now expires a silent leader's permits at once, but lists their effects only after 2 s without a
confirmation, as for any other former leader. So a pause of up to about 2.4 s lists nothing, and a takeover lists only the calls that are still unknown after 2 s. An operator sees a crash's effects 2 s later.
The second cause is a true listing after a fault, and remains. The stalled-machine runs above were not repeated.

**Tests.** `FormerLeaderCallsTest.keepsTheCallsOfAFormerLeaderPendingIfItsPauseEndsRightAfterTheElection` was an expected failure. `listsAFailedLeadersCallBeforeAnImmediateHandover` became
`expiresAFailedLeadersPermitBeforeAnImmediateHandover`, which checks the successor's resend, and one test of `OperatorDecisionTest` waits a second longer for the listing. The stall every 600 s has no test.

## Stalls and listings on overloaded machines

Both were [reproduced](../admission-control.md#running-tasks-that-exceed-the-capacity) by withholding CPU from every region: a call waited 115 s, and 42 effects were listed. They followed handovers between equally overloaded servers.
With those ended, and without [elections for short pauses](K48.md#the-cause-of-the-elections), two runs had no listing and no delay over 8.7 s. The stall every 600 s was never reproduced.
