The model of Raft and its directed faults have been replaced by [the real core](lineage.md), whose checks include `SINGLE_LOG`'s. The figures below were measured on the model.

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

## Resets, conditional actions, deletions, labels and samples

The operator also resets suspended tasks, stops tasks on a condition that can be stale, and deletes payloads, of live tasks too. Task code sets labels and has
uninterruptible steps and failed local steps. The model worker runs a sample like any execution, so the server alone must keep its updates out of the log.

Leaders no longer write entry formats 3 to 6. One seed in four relabels the entries of its first 10 s as one of those, and uses no later feature meanwhile.
That tests the old apply rules and the change of format, but not a store that an older release wrote, which `DataFixtureTest` opens.

Each mechanism was removed in turn, and seeds 0 to 499 were run. Only the first 100 failures of a run print their cause.

| Removed | Failed seeds | Invariants |
|---|---|---|
| A reset's check of open effects | 103 | `AT_MOST_ONCE`, `SAFE_RESET` |
| A reset's check of the event count | 11 | `AT_MOST_ONCE`, `SAFE_RESET` |
| A reset's check of compensable local steps | 22 | `SAFE_RESET` |
| The condition of an action | 98 | `CONDITIONAL_ACTION` |
| `uninterruptible` for an open step; for a later one | 117; 419 | `UNINTERRUPTIBLE_STEP` |
| Saving changed labels | 236 | `DETERMINISTIC_APPLY`, `MONOTONIC_READS`, `RECOVERY` |
| Removing a deleted task's labels from the index | 0 at first, then 394 | `PAYLOAD_ERASURE`. It first searched the store for the label's text, but the index holds a hash. |
| Sending samples only on request | 34 | `SAMPLE_ISOLATION` |

Seeds -10,000 to 14,999 passed, with 2.5 million effects, 15,336 resets, 18,158 conditional cancellations, 43,605 deletions and 15,518 samples.
