# What the seeds beyond 50,000 found

**Problem.** Only 60,000 seeds had run on the [lineage rule](lineage.md), and seed 50806 failed. The search went on from 30,000, on whichever core was current.
Fourteen more seeds failed up to 950,000, with a gap of up to 30,000 seeds. The thirteen that were traced all follow a loss of most disks. **No single core has passed a million.**
A seed's run changes with the core, so these numbers identify the findings, and are no regression tests.

## Defects of the core

| Seed | Check | Sequence | Change |
|---|---|---|---|
| 239410 | `SurvivingEntries` | **A given-up majority acknowledged a write although it had reached the current replica.** Its leader had that replica's term, so its claim ended the pre-votes, and its appends were ignored without a reply. | The replica rejects them, which shows its branch. `LineageTest.showsItsBranchToLeaderOfReturnedDisksInTheSameTerm` failed first. |
| 348479 | `ReadQuorum` | A surviving follower kept the read round of its former leader, and echoed it to the new leader of the same term. | Another leader in the same term gets a new `Follower`. The same server leading that term again is not covered. |
| 373357 | `ReportedLoss` | **A loss was not reported.** The source of a rejoin got a later disk between its answer and the copy, so the saved loss term was too early, and an old branch seemed to answer it. | A copy that ends in a later term than its target repeats the query. |
| 479854 | `CommittedState` | **A witness applied current entries to a given-up store.** Its log had committed the store's index, in another term, and had not received the branch that shows the conflict. | `Replica.hasCommitted` compares the term too. `LineageTest.refusesStoreOfLostLogBeforeTheBranchHasArrived` failed first. |
| 353546, 422605 | Liveness | Two leaders started a branch within 50 ms. The later one lost, and its holder never yielded to the earlier, committed one. | Only the branches that a replica knows as committed count on its own side. No proposal follows any other. |

## Errors of the simulation

| Seed | Error | Change |
|---|---|---|
| 50806 | After a lost move, the first voter and then the other two each need an acceptance, 3 s apart. The operator's conflict timer kept running, so it erased the first voter 2 s after each acceptance. | An acceptance restarts that timer. The earlier guess, a timer for each server, made seed 48314 fail. |
| 207119 | A response awaited a sync while a returned disk replaced its uncommitted branch. That equals a response in flight. | **Narrower check:** during a recovery, `DurablePromise` accepts a response whose lineage the disk no longer has. |
| 252844 | A paused leader ended the recovery at index 62, after its successor had applied 65. | The committed log includes what others have applied since. |
| 378424 | A replica that had not heard of the recovery copied the snapshot of a returned disk. It then is a lost copy like its source. | **Narrower check:** `CommittedSnapshot` accepts a snapshot of another lineage on a replica that predates the loss. |
| 392569 | The fault that returns a majority excludes disks that await a branch, and did not know of the rollback term. | It does now. |

The author of these changes also narrowed the two checks.

## Open

479930 fails `LeaderCompleteness`, and 577997 `ElectionSafety`. In both, a move was pending at the loss, and a replica with the other side's voters won an election just after the recovery.
Their votes show the [known limit](lineage.md#limits) of copies from both sides of a move: the quorums were a, c and b, d in the first, and a, b, d and c, e, f in the second.

725566 fails `SurvivingEntries` after a restore with confirmed disks. Probably one backup is of a disk that had just lost data, so that the simulated operator's confirmation was false.
950069 fails `MoveLiveness`, and was not examined. No check was changed for these four.
