This describes the rejoin of release 0.1.0, beside SOFAJRaft. Its rules are now [part of the core](raft-core.md), with one query round and without tombstones.

# Old and empty disks, and changing voters

## Problem

Raft assumes that a voter never forgets. In a prototype, a restored disk together with one isolated node lost 116 committed entries.

## The floor

A replica without a marker asks every other voter for its term and last log position, and copies up to the highest before its Raft node starts.

- **Rejected: start the node with its votes blocked, and let the leader catch it up.** After a power loss on all three nodes only the most advanced one meets its floor,
  so no leader is elected and nobody catches up.
- **Rejected: vote as if the log were at the floor.** It needs no copy, but the replica would vote before it has caught up.
- **Two query rounds, not one.** Follower F answers. The leader then commits an entry with F's acknowledgement and a forgotten one, crashes before it syncs the entry itself, restarts with its
  marker, and answers without it. This was found by reasoning, not by a test. The second round costs one round trip.

## The marker

The first design stored a term, vote and log position for each shard. With a shared log, one byte position covers them all, so the marker is one 16-byte write for each fsync.
The position alone is not enough: a log that diverged from a common backup can be longer. So each segment has a random nonce, which the marker repeats.
A flag for each shard keeps a process that never joined from vouching for its disk.

## Changing voters

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a voter replaced? | Joint consensus | Add, then remove: with four voters, two in one region, the loss of that region leaves no majority |
| How does the new replica catch up? | It runs the rejoin copy, then the library sends the last entries | A learner: in the library's source, a promoted learner keeps its replicator, whose acknowledgements are not counted |
| Who are "all other voters" of an old disk? | Those named by the peer with the highest position, from its snapshot on | The configuration file alone, which may predate a move |
| What remains of a removed replica? | Its term, snapshot descriptor and the names of its successors | Nothing: three removed replicas with an old configuration would bootstrap the shard again |

Two library behaviours needed guards. During joint consensus it confirms a read with a majority of the new voters alone, so only voters of both configurations may confirm one.
It also refuses pre-votes from nodes that it does not know, which leaves no electable node if the leader fails while the third voter has missed the change.

## A removed voter is not asked

It may be gone for good, so a rejoining replica stops asking it once the removal is known to be committed. That caused two bugs.

**Safety.** The outgoing voter can win an election in the joint phase. It then commits its own removal, and leads until the library's apply thread makes it step down.
In that time it could count an acknowledgement that a follower has forgotten, and so acknowledge a write that the next leader overwrites.

- **Rejected: it never campaigns once it holds the joint entry.** If the leader fails when the outgoing voter has the longest log, every candidate needs its vote and none gets it.
  The loss of one region would stop the shard.
- **Chosen: it may win, but proposes nothing.** The shard is not told of that leadership. The term has two entries, the joint and the final configuration. Until the second is committed,
  every rejoining replica asks this voter. Afterward it has nothing left to commit. The cost is a second election.

**Liveness** (seed -9667). A move ended when the *reachable* voters had a snapshot after it, which could be the leader alone. That disk was then lost, the other two rebooted,
and no disk recorded the removal as committed. All three waited for the removed voter.

- **Rejected: infer the commit when both peers hold the final entry.** A majority that holds an entry of an earlier term does not make it committed, and a lagging peer does not hold it.
- **Rejected: take it from the cluster's membership record.** That is stored in shard 0, which can be the waiting shard.
- **Chosen: keep that fact on two disks, like a write.** A move ends only when a majority has the snapshot. A rejoining replica counts the committed index of its own disk,
  which is true however old the disk is, and saves the highest one of its peers before it joins.

## A removed voter that returns

**Safety** (seed -34067). Voter A missed the whole move from C to D. C then deleted its log, with entries that it had acknowledged, and B lost its disk.
When the shard began to move back, C asked its peers. A had the highest position and named A, B and C, so C joined without an answer from D.
C voted for A, which overwrote committed entries. The same sequence lost 5 of 10 acknowledged values in the real journal.

Only one disk was lost, so this violated P1. C's tombstone named D, but the protocol required successors only from the tombstones of *peers*.

- **Rejected: require every voter that the local disk names.** An uncommitted tail can name a removed voter above the committed index, and the replica would wait for it.
- **Rejected: end a move only when all three voters know it.** No dead server could be replaced while another voter is down.
- **Chosen: require the voters of the entries that this replica deleted,** until the committed index is past those entries.

### Without its tombstone

If C has also lost its disk, none of the three logs names D. C can have received the current membership long before B loses its disk, so this too violated P1.
The record made C the target of a move back, but A's log made it a voter. B joined on the answers of A and C, and the old group formed again.

- **Rejected: the target of a move must hear from the voters in the record.** B would still join on C's answer. If B had to hear from them too, a power loss
  between the replacement of a dead server and the update of the record would make all three wait for that server.
- **Rejected: the joint entry needs both voters that stay.** The loss of one region during a move would stop the shard.
- **Chosen: the record holds a committed log position after each shard's last move.** Every position answer repeats it, and a floor before it is refused.
  That entry is on two disks, so the rule never waits after the loss of one. It needs the term too, because A's log can be longer with uncommitted entries.

What remains is the loss of B's and C's disks with no contact to a current server in between, which P1 excludes. No rule can cover it: restore both from before the move, reboot all three,
and let D be silent. Every disk and message is then the same as after a power loss in a cluster where the shard never moved, and there the three must form the group.

## Which test catches the removal of which mechanism

Each mechanism was removed by a one-line edit, and the tests were run.

| Removed | Failing tests |
|---|---|
| ReadIndex (reads wait only for the local executor) | All 8 of `ReplicationTest`, among them `refusesReadsOnLaggingFollower`, which got a stale list |
| The fsync before an acknowledgement (`SegmentAppender`) | `RejoinTest.retainsAcknowledgedWritesAfterPowerLossOnAllNodes` (0 of 25 values left), and 6 cases of `SharedLogTest` |
| The floor (every disk counts as current) | `RejoinTest.waitsWithOldDiskForOnlyOtherHolderOfWrite`, `requiresOperatorAfterRebootWhileAnotherNodeIsDown` and `copiesStateToEmptyDiskWithoutLeader` |
| The read guard during joint consensus | `MembershipTest.refusesReadThatOnlyNewVoterConfirmsDuringJointConsensus` |
| No proposals on an outgoing voter | `MembershipTest.acceptsNoProposalsOnOutgoingVoterThatWinsElection` |
| Saving the peers' committed index | `MembershipTest.recoversWithoutRemovedVoterFromDiskRollbackAndPowerLoss` |
| The successors in the local tombstone | `MembershipTest.waitsForSuccessorWhenRemovedReplicaStartsAgain` and `RejoinProtocolTest.waitsForSuccessorThatOnlyLocalTombstoneNames` |
| The position of the last move | `MembershipTest.waitsForSuccessorWhenRemovedReplicaHasLostItsTombstone` and 2 cases of `RejoinProtocolTest` |
| Pre-votes for unknown candidates | `MembershipTest.electsAddedVoterWithVoteOfNodeThatMissedChange` |

These tests model the page cache above `FileSegmentStore`, so they would not notice a missing `force` inside that class. That needs a power-loss scenario on the real cluster.
