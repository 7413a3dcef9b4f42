

The simulation of tasks now runs on the core too, with the server's own `Leadership`. It has no restore, and no router.

### Seeds

A seed takes about 16 ms on one core, so a million take over an hour on four. **A million seeds have not run.**

| Core | Seeds | Result |
|---|---|---|
| Before counterexamples 9 and 10 | About 60,000 | Those two, and four errors of the simulation or cases that it now excludes |
| 442c20a | 0 to 119,999 | One elected two leaders after a restore across a pending move (see the limits). It passes without that check. |
| d98c9679, with counterexample 11 fixed | 0 to 199,999 | All pass, with 83,200 losses of most disks, 171,340 copies set aside, and 16,663 erased by the operator. |

### Mutations

Of 147 mutations, 138 failed a seed. The search covered 2,500 to 3,000 seeds at 442c20a, **before the fix of counterexample 11**, which also changed the seeds' runs.
† needed a longer search, and ‡ was measured after that fix; both searched only the seeds of a fitting kind. Of the 9 without a seed, 8 are rules of liveness.
The other, the wait for a lease's extension, passed 600 seeds with tasks, whose faults do not seem to reach it. It failed a seed at commit 86bc872.

| Removed rule | Failing seed | Check |
|---|---|---|
| Defect: an entry that is only in memory is acknowledged | 0 | `DurablePromise` |
| Defect: a replica answers in a term that it has not saved | 3 | `DurablePromise` |
| Defect: the new voters alone confirm a read in joint consensus | 19 | `ReadQuorum` |
| Defect: a leader removes itself and keeps accepting proposals | 44 | `LeaderIsVoter` |
| Election: one vote in each term | 2 | `MonotonicHardState` |
| Election: no vote for a log that is behind | 0 | `LeaderCompleteness` |
| Election: logs are compared by term before length | 204 | `MajorityLiveness` |
| Election: a vote is synced before it is sent | 0 | `DurablePromise` |
| Election: a candidate syncs its own vote before it leads | 0 | `JoinBeforePromise` |
| Election: a vote counts only for its own campaign | 1094 | `ElectionQuorum` |
| Election: half of the voters, rounded down, are no majority | 0 | `LeaderCompleteness` |
| Election: a message of an earlier term is rejected | 0 | `IllegalStateException` |
| Election: a higher term ends a leadership | 3 | `ElectionSafety` |
| Election: forwarded entries only extend a log | 197 | `IllegalStateException` |
| Election: a former leader's own entries count for the send lease | 1 | `ForeignEntryTime` |
| Election: a candidate saves its vote for itself | 0 | `DurablePromise` |
| Election: a refusal is no vote | 0 | `ElectionQuorum` |
| Election: a vote survives a restart | 0 | `MonotonicHardState` |
| Election: received entries count for the send lease | 0 | `ForeignEntryTime` |
| Election: forwarded entries count for the send lease | 3 | `ForeignEntryTime` |
| Election: stored entries count for the send lease | 0 | `ForeignEntryTime` |
| Election: a pre-vote counts only on a two-way link (liveness) | **none** |  |
| Election: a replica with a stalled disk campaigns last (liveness) | 1053 | `MajorityLiveness` |
| Election: a split vote is repeated without a stalled voter (liveness) | **none** |  |
| Election: a waiting candidate gives its pre-vote to a later log (liveness) | **none** |  |
| Election: a leader with a stalled disk steps down (liveness) | 13 | `MajorityLiveness` |
| Election: a leader without a quorum steps down (liveness) | **none** |  |
| Election: a restarted follower asks its leader for a probe (liveness) | 690 | `IdleLiveness` |
| Commit: only an entry of the current term is committed by counting | 17 | `ElectableLogs` |
| Commit: votes commit only entries of the previous term | 17 | `ElectableLogs` |
| Commit: a refused vote acknowledges no entry | 14 | `CommitQuorum` |
| Commit: a repeated vote waits for the sync of the log | 136 | `DurablePromise` |
| Commit: a majority holds the entry | 0 | `CommitQuorum` |
| Commit: the leader has synced the entry | 0 | `DurablePromise` |
| Commit: an acknowledgement of an earlier term does not count | 8 | `ReadQuorum` |
| Commit: an append needs a matching previous entry | 3 | `ElectableLogs` |
| Commit: a follower commits only entries that it has compared | 0 | `StateMachineSafety` |
| Commit: only a conflict truncates a log | 0 | `ElectableLogs` |
| Commit: a conflicting entry is replaced | 0 | `StateMachineSafety` |
| Commit: the sync of a replaced entry does not count | 0 | `DurableDelivery` |
| Commit: a snapshot keeps a log that holds its last entry | 0 | `RetainedSuffix` |
| Commit: only synced entries are reported | 0 | `DurableDelivery` |
| Commit: an acknowledgement waits for the sync of its term | 0 | `DurablePromise` |
| Commit: half of the voters, rounded down, are no majority | 0 | `CommitQuorum` |
| Commit: entries from the disk are compared with the current log | 193 | `StateMachineSafety` |
| Commit: a snapshot replaces a log that conflicts with it | 79 | `StateMachineSafety` |
| Read: a quorum confirms the leader | 1 | `ReadQuorum` |
| Read: the round starts after the request | 1 | `ReadQuorum` |
| Read: the leader has committed an entry of its term | 1 | `LinearizableRead` |
| Read: a response covers only the reads before its request | 1 | `ReadQuorum` |
| Read: a response to an earlier process is ignored | 7 | `LinearizableRead` |
| Read: the index covers the commits before the request | 1 | `LinearizableRead` |
| Read: only a follower that forms a quorum with the leader is answered without a round | 73 | `LinearizableRead` |
| Membership: an election needs a majority of the old voters | 3 | `ElectionQuorum` |
| Membership: an election needs a majority of the new voters | 3 | `ElectionQuorum` |
| Membership: a commit needs a majority of the old voters | 3 | `CommitQuorum` |
| Membership: a commit needs a majority of the new voters | 3 | `CommitQuorum` |
| Membership: a change passes through a joint configuration | 3 | `ElectableLogs` |
| Membership: the joint entry is committed before the final one is appended | 3 | `ElectableLogs` |
| Membership: new voters are announced before the joint entry | 3 | `AnnouncedVoters` |
| Membership: a candidate uses its latest configuration, committed or not | 3 | `ElectionQuorum` |
| Membership: a truncation reverts the configuration | 650 | `RetainedCopy` |
| Membership: a deposed leader reports no cancellation | 10921 † | `CurrentAssignment` |
| Membership: a replica answers a candidate that its log does not name (liveness) | 340 | `MajorityLiveness` |
| Membership: the announcement is committed before the joint entry is appended | 3 | `AnnouncedVoters` |
| Membership: a change is reported only after its commit | 3 | `CurrentAssignment` |
| Membership: a leader commits an entry of its term before it reports a change | 3 ‡ | `CurrentAssignment` |
| Membership: a snapshot holds the configuration at its own index | 3 | `CommittedSnapshot` |
| Membership: a majority saves the commit of a change before it is reported (liveness) | **none** |  |
| Membership: a learner receives only committed entries (liveness) | **none** |  |
| Rejoin: a disk without a marker is not trusted | 0 | `JoinBeforePromise` |
| Rejoin: every other voter answers | 0 | `CompleteQuery` |
| Rejoin: an answer carries the current nonce | 7 | `CompleteQuery` |
| Rejoin: the target is not before the membership record | 3 | `StateMachineSafety` |
| Rejoin: only a prefix of the target supplies the commit index | 132 | `StateMachineSafety` |
| Rejoin: the target is copied | 112 | `LossRecoveryLiveness` |
| Rejoin: the highest term is adopted | 26 | `RestoredPromise` |
| Rejoin: no vote is given in the adopted term | 55 | `RestoredPromise` |
| Rejoin: no vote is given before the join | 0 | `JoinBeforePromise` |
| Rejoin: an answer includes unsynced entries | 37 | `RestoredPromise` |
| Rejoin: the voters of uncommitted configurations answer too | 6 | `CompleteQuery` |
| Rejoin: the peers, and not the local disk, say who the voters are | 36 | `CompleteQuery` |
| Rejoin: the membership record counts as committed | 7 | `ElectableLogs` |
| Rejoin: a replica that is no voter hears from a quorum that has joined | 1166 | `CompleteQuery` |
| Rejoin: a copied log is checked against the previous entry | 4 | `StateMachineSafety` |
| Rejoin: an uncommitted removal of this replica is discarded (liveness) | **none** |  |
| Rejoin: announced voters answer too | 6 | `CompleteQuery` |
| Rejoin: an announced voter waits for every answer | 36 | `MoveLiveness` |
| Rejoin: no entry is acknowledged before the join | 2 | `JoinBeforePromise` |
| Rejoin: the source of a copy holds the target | 121 | `CopiedPrefix` |
| Rejoin: copied entries answer the current request | 194 | `IllegalStateException` |
| Lineage: the first leader after a loss starts a branch | 11 | `LogMatching` |
| Lineage: the first leader of a shard starts a branch | 240 | `LeaderCompleteness` |
| Lineage: the ID of a branch is random | 14 | `LeaderCompleteness` |
| Lineage: a branch records the terms that it inherits | 310 | `DiskLiveness` |
| Lineage: a branch excludes the later entries of its parent | 45 | `IllegalStateException` |
| Lineage: a lineage excludes the entries of other branches | 11 | `LogMatching` |
| Lineage: proposals wait for the commit of the branch | 0 | `KnownBranch` |
| Lineage: a proposal shows that its branch is committed | 30 | `KnownBranch` |
| Lineage: the messages of a conflicting peer are ignored | 122 | `ElectableLogs` |
| Lineage: conflicting answers give no target | 1337 | `CommittedSnapshot` |
| Lineage: a log that conflicts with a commit is no target | 123 | `DiskLiveness` |
| Lineage: a rejoin discards the entries that its target excludes | 61 | `LogMatching` |
| Lineage: the source of a copy has the target's lineage | 10 ‡ | `CopiedPrefix` |
| Lineage: a follower discards the entries that its leader excludes | 11 | `LogMatching` |
| Lineage: a leader that excludes a committed entry is ignored | 75 | `IllegalStateException` |
| Lineage: no vote for a candidate that excludes a committed entry | 331 | `VotedLineage` |
| Lineage: a vote acknowledges no excluded entry | 459 | `LogMatching` |
| Lineage: forwarded entries have the same lineage | 1227 | `LogMatching` |
| Lineage: a copy yields only to a majority | 10 | `RetainedCopy` |
| Lineage: a copy yields only to replicas that have joined | 14 ‡ | `RetainedCopy` |
| Lineage: a copy does not yield to the log from which it has branched | 974 ‡ | `RetainedCopy` |
| Lineage: a copy that conflicts with a majority is set aside (liveness) | 10 | `MoveLiveness` |
| Lineage: a commit discards the entries that conflict with it | 23306 † | `LossRecoveryLiveness` |
| Lineage: a lost assignment is ignored (liveness) | 46 | `LossRecoveryLiveness` |
| Lineage: the conflict of an unassigned peer blocks no rejoin (liveness) | 317 | `LossRecoveryLiveness` |
| Loss: the loss of a majority of logs waits for an operator | 3 | `RetainedCopy` |
| Loss: empty logs are no new shard | 49 | `AcceptedLoss` |
| Loss: an acceptance is saved | 47 | `ReportedLoss` |
| Loss: the rejoin of a majority is a possible loss | 45 | `ReportedLoss` |
| Loss: a disk that returns before the branch is a possible loss | 74 | `ReportedLoss` |
| Loss: a possible loss covers the leader's whole log | 1485 | `ReportedLoss` |
| Loss: a rejoin copies the losses of the answers | 888 † | `IdleLiveness` |
| Loss: votes carry the losses | 45 | `ReportedLoss` |
| Loss: a loss ends the current term | 45 | `ReportedLoss` |
| Loss: a confirmed disk causes a branch | 123 | `LogMatching` |
| Loss: a voter that no log names is asked too | 588 | `SurvivingEntries` |
| Loss: one voter repeats a lost assignment (liveness) | 179 | `LossRecoveryLiveness` |
| Loss: a lost assignment is repeated (liveness) | 46 | `LossRecoveryLiveness` |
| Store: a store that conflicts with its log is set aside | 180 | `IllegalStateException` |
| Store: a store that is ahead of its log becomes the snapshot | 18 | `IllegalArgumentException` |
| Store: the entries of a store count as committed | 304 | `CommittedState` |
| Store: a store is compared by its lineage, and not only by its term | 497 | `IllegalArgumentException` |
| Witness: a witness sends no snapshot (liveness) | **none** |  |
| Log: a write is synced before it is reported | 26 | `LogRecovery` |
| Log: a record with a wrong checksum ends the log | 74 | `UncheckedIOException` |
| Log: a log that lacks the marker's position has lost records | 26 | `LogRecovery` |
| Log: each segment repeats the term, the vote and the snapshot | 43 | `LogRecovery` |
| Log: a removed replica has to rejoin | 91 | `ElectableLogs` |
| Log: a log that does not cover its bounds has lost records | 365 | `AcceptedLoss` |
| Log: a repair that discards an entry counts as a loss | 667 | `LogRecovery` |
| Log: the term before the first entry is kept (liveness) | 120 | `LogRecovery` |
| Tasks: a send needs a valid lease | 30 | `FENCING` |
| Tasks: a new leader waits for the earlier leases | 26 | `FENCING` |
| Tasks: a lease counts from the proposal | 30 | `FENCING` |
| Tasks: a new leader waits for the lease's extension | **none** |  |
| Tasks: a transfer revokes the unsent permits | 1 | `FENCING` |
