# The simulation runs the core on a model of Raft

**Problem.** The Raft library's threads and clocks cannot be injected. A single global list in place of
the log would be simple, but could not show a forgotten vote or acknowledgement, which is what the
rejoin rules are for.

**Decision.** `ModelRaft` is a 200-line Raft with messages, unsynced tails and no pre-vote or
check-quorum, so stale leaders live longer than in the product. `Shard` and `RejoinProtocol` are the
real code. The worker, gateway and ReadIndex are models. Each seed enables a random subset of the fault
kinds, so that one kind cannot always mask another.

**Findings.**

| Seed | Finding | Cause |
|---|---|---|
| 0, 253 | A task stalled after a local step | The model worker, which dropped a result or a history |
| 250 | A cancelled task without steps | The checker did not know that such a task ends at once |
| 892 | An effect saved as `not_applied` had been declined | **The core.** A late decline of attempt 2 arrived while attempt 3 was open, so it was not final, and was dropped. Attempt 3 was never sent. The decline is now kept, and becomes final when no attempt is uncertain |
| 17260 | A task stalled with all its steps completed | The model worker evicted an execution during a load, and with it two results that the older history lacked. The SDK evicts only loaded executions |

Found by reasoning before the first run: a leader that steps down reports its uncommitted permits as
not sent. If such a permit was never committed, the next leader grants the same attempt number, and
the old report would have cleared an attempt that was sent. Reports therefore name the permit's term
(`FencingTest.reportForAnUncommittedPermitDoesNotClearALaterLeadersAttempt`).

**Does each safety mechanism have a test?** Each was removed in turn, and the core's unit tests and
500 seeds were run. The seed is the first failure that the parallel run reported.

| Removed | Unit tests that failed | Simulation |
|---|---|---|
| Epoch check at apply | `FencingTest.applyRejectsAnUpdateOfASupersededEpoch` | Passed: the leader also drops stale updates |
| One-use permit | `FencingTest.permitCanBeConsumedOnce` | Passed: the model gateway never asks twice |
| Send lease | `FencingTest.holdsACallAfterAPauseUntilANewEntryCommits` and two more | `FENCING`, seed 132 |
| A new leader's wait | `TakeoverTest.keepsTheEpochUntilThePreviousSendLeaseHasExpired` | Passed at first, because the election timeout outlasted the lease. With a new fault, an election directly after an isolation: `FENCING`, seed 377 |
| Revocation before a transfer | `FencingTest.transferRevokesAPermitThatIsStillInThePipeline` | `FENCING`, seed 375 |
| The permit's term in reports | `FencingTest.reportForAnUncommittedPermit...` and one more | `TRUE_OUTCOME`, seed 192 |
| Invalidation after a wrong speculation | `FencingTest.rejectsAnIntentThatFollowsFromAnOutcomeThatWasNotSaved` | `REPLAYABLE_HISTORY`, seed 375 |
| Key retention check | `ReconciliationTest.doesNotResendAfterTheKeyRetention` | `AT_MOST_ONCE`, seed 131 |
| Rejoin floor | Four tests of `RejoinProtocolTest` | `SINGLE_LOG`, seed 127 |

**Long runs**, at `c71ec5f`. Seeds 0 to 99,999 passed: 1.9 billion events, 592,608 elections and 8,157,030 effects.

Negative seeds also move replicas. At that commit seed -9667 violated `RECOVERY`: every replica waited for a removed voter.
[The rejoin entry](rejoin.md#a-removed-voter-is-not-asked) has the cause and the fix.

A later run of 100,000 negative seeds stopped at -34067 with `SINGLE_LOG`. That was [a defect of the rejoin protocol](rejoin.md#a-removed-voter-that-returns).
A run now continues after a failure, so that one seed cannot hide others.

**Directed faults.** Random faults never reached the safety bug in that entry, because the model's removed leader stepped down at once, and the bug needs five events in order.
That leader now lags by up to 6 s, the outgoing voter campaigns in 30% of the changes, and one fault makes a follower acknowledge, forget and campaign.
Without the fix, 4 of the seeds -600 to -1 then fail: -68, -197 and -565 with `SINGLE_LOG`, and -2 with an exception. With it, none does.
A first version of that fault found nothing in 700 seeds: it cut the leader's whole region, so the new voter could not answer the rejoining follower either.

After that fix, seeds -100,000 to 19,999 passed at `e1c24f8`, with 464,856 replica moves. Seed -34067 was briefly a test of its own, but a change to the
timing of sleeps gave it another schedule, without the move back. The two directed tests in [rejoin.md](rejoin.md) cover the case.

With witnesses in the model and the state written behind apply, seeds -50,000 to 49,999 passed at `90e287f` and at `0f1d208`, each time with 2.6 billion events and 234,000 replica moves.
