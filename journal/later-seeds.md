# What the seeds beyond 50,000 found

**Problem.** Only 60,000 seeds had run on the [lineage rule](lineage.md), and seed 50806 failed. The search went on from 30,000, on whichever core was current.
Fourteen more seeds failed up to 950,000, with a gap of up to 30,000 seeds. The thirteen that were traced all follow a loss of most disks. The last four are [below](#the-last-four-seeds).
A seed's run changes with the core, so the other numbers identify the findings, and are no regression tests.

## Defects of the core

| Seed | Check | Sequence | Change |
|---|---|---|---|
| 239410 | `SurvivingEntries` | **A given-up majority acknowledged a write although it had reached the current replica.** Its leader had that replica's term, so its claim ended the pre-votes, and its appends were ignored without a reply. | The replica rejects them, which shows its branch. `LineageTest.showsItsBranchToLeaderOfReturnedDisksInTheSameTerm` failed first. |
| 348479 | `ReadQuorum` | A surviving follower kept the read round of its former leader, and echoed it to the new leader of the same term. | Another leader in the same term gets a new `Follower`.  |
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

## The last four seeds

All four were defects of the core. They are `RaftSimulation.REGRESSION_SEEDS`. A fix changes its seed's run, so each rule also has a scripted `FaultSequence`, a mutation and a test in `BranchQuorumTest`.

| Seed | Check | Sequence | Change |
|---|---|---|---|
| 479930 | `LeaderCompleteness` | **Acknowledged writes were lost.** The move from a, c, d to a, b, d had ended in the log but not in the membership. After the restore, d answered a with an old log, and then copied b's. b and d committed commands, and a and c then started a later branch. | A branch is committed only once a majority of the *assigned* voters has it, or has saved the commit of the joint entry. Both sides hold that assignment, so their quorums intersect. |
| 577997 | `ElectionSafety` | The same with five voters: a, b, d and c, e, f each won term 4. | The leader of a branch also needs a majority of the assigned voters' votes. `ElectionSafety` had an exception for pending moves, which is gone. |
| 725566 | `SurvivingEntries` | **A committed entry that a running voter held was lost.** One backup was of a disk that had just been rolled back, and the operator confirmed it. It elected a lagging voter, although the third had shown both its commit. | A confirmed replica elects no log, its own included, that ends before a commit which a voter has shown (`ConfirmationCheck`). Confirming an empty log now causes a branch too. |
| 950069 | `MoveLiveness` | **A loss got no branch and no report.** The leader of term 13 was paused, and a successor elected. All other disks were erased, and joined with the first membership, which did not name it. It continued in term 13. A disk of term 14 then returned, and looked like the latest log. | A follower that knows of a loss without a branch answers with a `LossNotice`, and the leader steps down. An accepted loss is extended to the end of the next leader's log, as a possible one was. |

Options for the first two:

| Option | Verdict |
|---|---|
| A rejoin also waits for the target of a pending move | That target may be dead, and cancelling needs a leader. A disk that returns after the rejoin splits the voters anyway. |
| Only the votes of the assigned majority | A voter that has not received the branch still elects the other side in the next term. The mutation of the commit rule shows that. |
| The branch as a joint configuration with the assigned voters | It reuses the most code. But with a stale assignment the old voters are deleted meanwhile, and the shard never commits again. |
| Sending the branch to a removed voter once a quorum holds it | Built first. It passed 67,288 seeds, and **failed 67289** (`RestoredPromise`): a replica that is no voter discards uncommitted entries when it rejoins, and so forgot its acknowledgement. |
| **A removed voter stays a learner, and confirms the commit of the joint entry** | Chosen. It then refuses every log from before the move. |

**Wrong guess:** that 725566 was only a false statement of the simulated operator. It was false, but the replicas had the evidence. If the holder of the commit stays unreachable, a false confirmation still loses it, as P7 says.

**Not covered:** a `LossNotice` compares terms, so a surviving leader whose lineage has an earlier accepted loss of a later term does not get one from replicas with empty logs.

The fix of 348479 now covers the same server too: a `Follower` belongs to a leader's name and lineage.

`VotingTest.singleVoterElectsItselfAndCommitsAtItsSync` had a log with one voter and an assignment with three, which is an unrecorded move. It now assigns one.

## The million seeds

Each row is one copied build of the core and its simulation.

| Core | Seeds | Result |
|---|---|---|
| With the first version of the four fixes | 0 to 69,999 | 67289 failed, see above |
| With the removed voter as a learner, and three new fault sequences | 0 to 569,999 | 389008 failed `LossRecoveryLiveness` |
| Final: with the random delay below, and two more sequences | 0 to 999,999 | **Two fail and are open:** [866833](bugs/T-stale-voter-after-loss.md) `MoveLiveness`, and [568180](bugs/T-undetected-restore-return.md) the safety check `LeaderCompleteness` |

**389008** is a livelock, in one of the new sequences. The old voters elected a leader, and a new voter's commit discarded its branch before it was committed. The new voters could not get the assigned majority.
Without jitter, that repeated for 1,600 terms. The random delay of a campaign applied only to a replica that had voted for itself in the current term, and each side's next term cleared that.
A replica that awaits a branch now also waits for a random time, from 32 terms after its last commit on. The seed recovers in term 35.
