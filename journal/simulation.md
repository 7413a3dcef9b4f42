# The simulation runs the core on the real Raft core

**Problem.** The simulation first ran the core on [a model of Raft](#the-earlier-model-of-raft). Its reads consulted a global log, and it invented the
`Election` on which the send lease depends. `baton-raft` had a simulation of its own, without tasks. Nothing ran the two together.

**Decision.** One module has both. Package `simulation.raft` holds the only scheduler, network and disk, the Raft checkers and the server faults.
`make simulate-raft` runs it with opaque entries. `make simulate` attaches the real `Shard` to each replica, on 1 to 3 shards, and adds tasks and their faults.
A test JAR of `baton-raft` would have avoided the move, but would have put the task simulation into test sources, without nullness checks.

| Real | Model |
|---|---|
| `baton-core`: apply, the leader's logic, the send lease, the shard clock, queries | Workers, the gateway, providers |
| `baton-raft`: elections, commits, ReadIndex, transfers, voter changes, rejoin, witness, snapshots | The membership record, and the planning and execution of moves |
| `SharedLog`: records, segments, recovery, the marker, tombstones | The file system, the encoding of entries, `BatchWriter`, the choice of entries to release, the state store with its history files, and its download |
| `Leadership` and `LiveLeaders`: when a shard starts and stops leading, and its `Election` | The rest of `RaftNode`, `EntryApplier` and `ReadIndexBatcher`, which use threads |
| `ClusterRouter`: retries, hedged reads and timeouts, for clients and for former leaders' results | The peer transport, without relays or the encoding of envelopes, and `ClusterDirectory` |
| `PlacementPolicy` and `NodeStatusExchange`: handovers, rejected leaders, suspended replication | `LeaderBalancer`, and the contents of a status. A fault stands for `SlownessDetector`, which `PlacementSimulation` runs on a model of queues. |

As in the server, a shard's thread, its gateway's and the Raft thread are separate, and each can pause alone.

The invariants of tasks are unchanged, with two exceptions. `SINGLE_LOG` is now the Raft checkers' `ElectionSafety` and `StateMachineSafety`.
`MONOTONIC_READS` also compares each read with the state that was committed when it began.
One directed fault is gone, that at a removed leader, because a leader never removes itself. It now strikes the leader of a joint configuration.

**Can it fail?** Each rule was removed in turn.

| Removed | Violated | Seeds that failed |
|---|---|---|
| A new leader's wait for the send lease | `FENCING` | 3 of 48 |
| The epoch check of an update | `FENCING` | 3 of 48 |
| The read index, in the simulated host | `MONOTONIC_READS` | 8 of 8 |
| The wait until the read index is applied, in the simulated host | `MONOTONIC_READS` | 7 of 8 |
| The quorum that confirms a read | `ReadQuorum` | 8 of 8 |
| `Leadership` waits for the entries of earlier terms | `RECOVERY` | 3 of 8 |
| `Leadership` ends the term after a refused proposal | Nothing | 0 of 8 |
| The lease's validity at a send | `FENCING` | 0 of 20 before the directed faults below, and seed 8 with them |

The first two passed at first, and each led to a directed fault:

- The new leader's wait passed seeds 0 to 59, also with round trips down to 2 ms. A queued call must leave in the 400 ms after the last
  proposal, and after the transfer. Half of the committed transfers now end the wait of every queued call.
- The epoch check passed seeds 0 to 29, because the leader also compares sessions. A worker now pauses with its session intact, while its server wins another term.

The rules of the send lease are now in [the table of mutations](raft-core.md#mutations). The wait for a lease's extension took three attempts at a directed fault. A pause of the shard's thread and a slow disk
each passed 35 seeds. The present fault combines both with a paused gateway, and fails seed 46.

With the real router, `DEFINITE_REFUSAL` checks that a command that was only ever answered with `NO_QUORUM` or `OVERLOADED` is not saved.

## The real log

Every seed with tasks runs `SharedLog` on segments of 2 KiB in memory. A crash interrupts any write, sync or change of the directory, also during recovery. Unsynced bytes then survive, are cut off, or have a hole.
Other faults restore a backup, erase the files or flip a bit, with or without the marker. A write error that the process survives is not simulated. `DiskFaultTest` covers it.

Replicas recover and read from that log. The model of the disk remains as the checkers' view, and `LogRecovery` compares the two after each crash: the log must hold every synced record and a prefix of the others.
The model differed in one known respect. It forgot a removed replica, whose tombstone really keeps the term, the vote and the snapshot.

The first 300 seeds without tasks found no defect in the log. The log took about a seventh of the CPU time when one seed in eight used it, so `make simulate-raft` uses it in one of 16.

## Runs at 3c69838

The [table of mutations](raft-core.md#mutations) ran with 5,000 seeds, and detected 96 of 105. The command failed, because one of the other nine is a safety rule:
"a deposed leader reports no cancellation". Its known failing seed, 20028, is outside that range and was not repeated. The other eight are rules of liveness:

- Election: a leader without a quorum steps down; a pre-vote counts only on a two-way link; a split vote is repeated without a stalled voter; a waiting candidate gives its pre-vote to a later log.
- Membership: a majority saves the commit of a change before it is reported; a learner receives only committed entries.
- A witness sends no snapshot, and a rejoin discards an uncommitted removal of its replica.

**The million seeds, and a planned 1,000 seeds with tasks, did not run.**

## The earlier model of Raft

SOFAJRaft's threads and clocks could not be injected. `ModelRaft` was a 200-line Raft with messages and unsynced tails, and without pre-vote or
check-quorum. `Shard` and `RejoinProtocol` were the real code. Each seed enabled a random subset of the fault kinds, as it still does, so that one
kind cannot always mask another. The seeds below are those of that simulation, which `bd5c5dd` still has.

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

**Expiry, retries, termination and pauses.** Half of the seeds draw new retentions of a few seconds at each server start, and clients repeat starts at any time.
A path names its task's instance, so a task that lawfully reuses an ID is another task, and `ID_RETENTION` decides whether the reuse was lawful.
The model worker goes on sending updates after it has suspended a task, so that the server must refuse them.

| Defect | Violated | Seeds that failed |
|---|---|---|
| The ID's retention counted from the history's expiry, as released | `ID_RETENTION` | 9 of 100 |
| Resends after a termination, as released | `TERMINATION` | 12 of 60 |
| A history expires 500 ms early | `HISTORY_RETENTION` | 5 of 16 |
| A suspended task accepts updates | `SUSPENSION` | 10 of 16 |
| A retry does not wake the task | `RECOVERY` | 4 of 16 |
| Apply ignores a pause for a first attempt | `PROVIDER_PAUSE` | 3 of 16 |
| The same for a later permit | `PROVIDER_PAUSE` | 7 of 150 |
| A terminated task accepts updates | Nothing | 0 of 16. The update must be in the pipeline behind the termination, and the task must have an open call. |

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
