The driver ships, on the log, store, copying and membership code of release 0.1.0, without the partial index and the policy for slow regions.
[The first section](#the-switch) describes that switch. The later ones, and their figures, are from commit 86bc872.

# Running the Raft core in the server

## The switch

86bc872 failed 23 of 41 cases of release 0.1.0's tests of lost and returned disks, because its driver came with an older log, store and copying code. So only the driver was taken.
The core's lineage replaced `ReplicaRecovery`, `DiskVerifier`, `LogVerifier`, `CommitEvidence`, `LogRebuilder`, the term starts, the tombstones and the membership's timestamp.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How does a store name its last entry? | Each write saves the term and the configuration of its entry (`GuardedStore`), so checkpoints carry them. | Reading them from the log at a start: the two may come from different copies, which is the case to detect. |
| What happens to a store that was given up? | It is renamed, and the replica catches up. | Refusing the disk: it needs an operator, and the shard has two copies meanwhile. Deleting it: it may hold the only copy of those writes. |
| What orders two memberships? | The branch IDs of shard 0, which its leader adds to each proposal. A longer list wins, and then the number. If neither list is a prefix of the other, a linearizable read decides. | The position of the entry, which the state machine would have to record together with a lineage that it does not know. |
| When is an empty log a new shard? | If the membership lists the random ID of its directory, which is deleted before the first replica starts. | An ID that lasts: a directory that later lost its log and its membership file would pass as new. |
| When may empty servers create a cluster? | Unless their configuration has `cluster_id` ([N6](bugs/N6.md)). | A separate command: every documented first start would stop working. |
| What does a violated invariant stop? | Its replica. Only a failed write of the shared log, or an error outside any shard, restarts all. | |

A leader whose log disagrees with the membership, with no move pending, changes its voters back to the assigned ones (`MoveExecutor.restoreVoters`).

### What the tests found

| Observation | Change |
|---|---|
| A running move target with writes that were given up never learned of it: the leader's precondition refused its answer, so no Raft message reached it. | The precondition ignores the lineage. The target diverges as a learner. |
| With syncs of 900 ms a handover timed out, which [K50](bugs/K50.md) had fixed in the wrapper. | `Leadership` repeats the transfer for 10 s while the local disk is slow. |
| `accept-data-loss` could accept a shard that it did not report, because the published status is up to 50 ms old. | It accepts only the shards that it lists. |
| A server that never stopped showed given-up steps from its cache of polled statuses. A refused disk had needed a restart, which hid that for its own shards. | Each answer names its replica's last branch. A cached view, a paged read and an event stream end at another branch. |
| After a corrupt entry was dropped, the open store was ahead of the log and became the snapshot, although its writes were unflushed. | Such a store is reopened first, so the entries are copied again. |
| One survivor won all shards of a crashed server, because the [order of successors](#successors) had been left out. `region-crash` had a peak call delay of 1,241 ms, and 873 ms with it, in one run each. | Ported |

A directory that was stopped during a move needs no conversion: `UpgradeDuringMoveTest` starts from four stages that release 0.1.0 wrote.

### Replaced tests

| Deleted | Replacement |
|---|---|
| `RejoinProtocolTest` | `baton-raft`'s tests of the rejoin, and its simulation |
| `CommitEvidenceTest`; `LogDamageTest`'s two cases of term starts | `baton-raft`'s tests of the lineage; `retainsEveryBranchOfLineageAfterItsEntriesAreReleased` |
| `ElectionPolicyTest`, `HeartbeatCoalescerTest` | `TakeoverTest` and `VotingTest` of `baton-raft`. [K49](bugs/K49-elections.md) remains, and its expected failure is now in `ReplicationTest`. |
| `FollowerReadsTest` | `ReplicationTest.answersAFollowersReadWithoutHeartbeats`, and the simulation's `ReadQuorum` |
| `ProbePredictorTest` | `BacklogTest.resendsNoEntriesThatReplicaHasCopied`, `WitnessTest.sendsNoEntriesFromBeforeSnapshotOfWitness` |
| `RpcMessagesTest` | `EnvelopeCodecTest`. The library's parsers, which it guarded, are gone. |
| `AlignedSchedulerTest` | None. All shards share one tick. |
| `BacklogTest.receivesBacklogNoFasterThanItIsApplied` | `acknowledgesEntriesWhileItsBacklogAwaitsApply`, `refusesEntriesBeyondTheLogLimitOnlyWhileTheOthersCommit` and `SlowFollowerTest`, because storing no longer waits for the apply |
| `RejoinTest.waitsAfterAcceptedLossForVoterThatCannotSaveIt` | None. The handshake refuses such a peer. |
| The cases of `ReturnedDiskTest` and `RejoinTest` that expected a refusal | The same sequences, in which the first read must already return the current values. The forged entry became a restore whose lost log has the same terms. |

`ReplicationTest.resendsNoEntriesWhileFollowerCannotApplyThem` now expects commits to continue. It waits until the follower has noticed the crash, and then allows no repeated entry, neither among the 46 nor after them.
Before that, a follower beyond its log limit refuses entries by design, as `BacklogTest` requires.

### Limits

- Writes that were given up before the upgrade have no branch, and release 0.1.0's evidence is no longer read. Such a copy is detected only if it reaches the first branch's index.
- A peer's store could supply given-up events beyond its applied index. That is [fixed](lineage.md#review-of-the-start-check).
- Nothing enforces `cluster_id`. A server only warns once its file lacks both the key and a member.

## Problem

The server ran SOFAJRaft behind 40 wrapper classes. A commit crossed 11 threads, each shard had its own heartbeats and timers, and none of it ran in
a simulation. `baton-raft` is a state machine, so it needs a driver for the disk, the sockets and the shard threads. [Election time](elections.md),
[thread wake-ups](thread-wake-ups.md), [catching up from the log](log-catch-up.md) and [a slow follower](slow-follower.md) describe the wrapper that it replaced.

## Threads

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The core runs on each shard's thread | Saves one handoff. A long apply or a state load would then delay heartbeats, and no envelope or sync would cover all shards. |
| Whichever thread has an input runs the core under a lock | Saves a wake-up for each input. A socket's thread would encode other shards' payloads, and a descheduled holder would block the rest. |
| **One thread for all shards** (`RaftLoop`) | Chosen. It waits for nothing, and whatever arrives during one pass shares the next flush. |

One group of writes is in progress at a time. The shared log repairs its tail and continues after a failed write, so a second queued group could have been
written behind a lost one. A failure discards the whole core and restarts every replica. The earlier code restarted only those with a write in the group, which under load was all.

A disk that stalls for 5 s makes the server silent. Restarting the replicas instead would reload every shard's state after a pause of the whole machine.

## Connections

An envelope is divided, and each part repeats the header. [Later](commit-batching.md), shards came to share these connections.

| Messages | Connection | Reason |
|---|---|---|
| Appends, probes and snapshots | One of four, by shard | A probe that overtakes entries causes a rejection, and the window is sent again. |
| Entries for a rejoining replica | The four for snapshots | They must not delay commits. |
| Everything else, and a heartbeat every 50 ms | Control | Loss and queues on a busy connection then cannot look like a failure. |

Envelopes get no reply, which halves the packets. Payloads follow the Protobuf header, so the sender copies them only into the socket's buffer. The receiver copies each one:
a small entry in a shard's cache would otherwise retain the whole frame, with other shards' entries.

## Storing is separate from applying

The library kept every unapplied entry in memory, so the wrapper delayed acknowledgements, and leaders marked which requests could wait. Now an entry that does not fit
into the shard's queue stays in the log, and is read back later. That removed the marks, the held requests and the queries by which a receiver learned whether its peers commit.

- A returning replica counts for the quorum as soon as it has stored the entries. Its apply is scheduled locally, and never blocks a commit.
- The sender limits the backlogs that it reads from its disk, because it knows whether the shard commits.
- A replica whose apply lags by 1 s reports itself as a witness. The core's rules then keep handovers and elections away from it.
- Without any limit, the log of a follower that applies too slowly would grow for ever. It drops appends beyond the retention limit.

The lag first counted against the last commit index that a leader had sent. After the loss of two disks, a lagging survivor would then have stayed a witness for ever,
and refused the only snapshot. Without a leader, only the local commit index counts.

## Changes to the core

The journal's tests found these differences from the wrapper.

| Observation | Change |
|---|---|
| After a rejoin, the leader sent 16 of the 21 MB that the replica had just copied. | A follower whose last entry has the leader's term acknowledges its whole log. A leader sends no entries between a position query and the next response. |
| A follower's read took two round trips instead of one. | Its request proves its term, so a leader that forms a quorum with it answers at once. |
| In a new cluster, the first two replicas to join elected one of themselves, and about ten handovers followed. | In term 0, a voter waits up to 1 s for the third one's pre-vote. |
| Dropping a suspended follower's appends in the driver would have made it inactive for check-quorum. | The core suspends entries, and keeps probing. |

## Successors

With the membership's order as the priority, one survivor won 11 of a paused server's 11 shards, and had to pass some on. The shards of one preferred leader now alternate
between the two other regions.

## Removed replicas

A tombstone used to name the successors, for a rejoining peer. The core takes them from the membership record, which a server saves before it deletes a replica.
A removed replica's log is now discarded, and marked as lost.

The source of a move never receives the entry that removes it. Its checkpoint therefore served the new voter only until that released its entries, which needs two other stores.
`keepsSourceOfMoveUntilStateIsCopied` failed once on that order, and was given a filter that hid the other stores. **Wrong guess: that this was a race in the test.** Without the filter, both of its cases
timed out. A replica without a state now retains the entries that follow the source's commit index, within the usual retention limit, and the filter is gone.

## Scenarios at the switch

43 small scenarios ran eight at a time on 32 cores, with a load average of up to 100 and memory that had not been written before. 39 passed.

| Failure | Cause |
|---|---|
| `crash-during-move`, `random-faults` | One call each was delayed by 1.0 to 1.1 s after a region had returned. The second followed the first handover to a cold server. |
| `server-loss` | Two such calls. In the warm-up, two servers stalled for about 1 s and lost their shards, which listed six calls without an injected fault. |
| `overload` | 640 tasks changed their owner. It failed in the same way on SOFAJRaft. |

## At peak load

One run of `peak-small-payloads` at `c2fdaa2`, on 32 cores, with 30,000 calls/s and no violation. The providers lagged 9% of the time, so latencies are imprecise.
**It failed**, with 28,047 calls/s against 28,500: the three servers filled their shared disk of 24 GiB, and refused starts from 125 s on.

| Phase | Crash of a | Isolation of b |
|---|---|---|
| Failure timeout, by configuration | 400 ms | 400 ms |
| From the detection until the shards had committed an entry of the new term | 190 to 210 ms | 170 to 200 ms |
| The rest of the longest delay: delivery of the last heartbeat, ownership, loading and the call's intent | About 740 ms | About 490 ms |
| Peak call delay | 1,342 ms | 1,071 ms |

The target of 750 ms is missed. Each survivor won four of the eight shards in one term, so no handover followed. No phase was shortened afterward, and no other failure timeout was tried.

- **Return.** It caused no stall, and a peak call delay of 1,420 ms. The server led its first shard 14 s after its start, and all eight after 39 s.
- **Its last backlog was applied only after 68 s**, for an outage of 45 s. The cause was not profiled. A backlog gets 16 entries for each turn of a busy shard thread's queue, which is the first suspect.
- **Jitter of 20 ms and 1% loss**, for 100 s after 90 s of preload and warm-up: no server was logged as failed, and no leader changed. The call delay was 112/294 ms. The target is 30 minutes.

## Further runs

At 300 calls/s with the first compiler tier only, the Raft thread takes about as much CPU as a shard thread. Its profile is flat, with a quarter in polling replicas.

`server-loss` and `crash-during-move` had only half of the eight cores that the [scenarios of six servers](../docs/fault-testing.md#scenarios) are specified for.

A second run also gave them four. It failed `crash-during-move`, `grow-and-shrink` and `server-loss` on calls that were late after a move or a return, and passed 37. Its class path
mixed two builds by mistake, so it says little.

At `30fcbdf`, with memory that had been written before and the specified cores for each scenario, all 41 small scenarios passed in one run. `region-crash`, `region-partition`,
`successive-crashes` and `successive-partitions` had a peak call delay of 920 to 925 ms and no stall.

## At peak

One run of `peak-small-payloads`, in which the harness lagged. The peak call delay was 1,342 ms after the crash and 1,071 ms after the isolation. Detection took 400 ms, and the election with its
first commit 170 to 210 ms. The rest is the ownership transfer, the loads and the intent, and no phase has been shortened yet. The returned server applied its last backlog after 68 s.
The run failed, because the disk of 24 GiB reached its reserve and starts were refused. Another run, with a profiler, had 1,365 and 1,531 ms, and seven stalls of up to 1.5 s.
