# Lineage: telling a returned disk from a current one

## Problem

After a restore or an accepted loss, terms and indexes are used again. Release 0.1.0 inferred from loss terms, 16 term starts, log comparisons and timestamps whether a disk
held writes that had been given up. [That evidence could be missing](bugs/T-returned-disk.md), and three separate conditions deleted a store. Empty logs also counted as a new shard, whatever had been there before.

## Rule

- A `Configuration` includes a `Lineage`, the list of the log's branches. Configuration entries, snapshots, stores, assignments and messages therefore carry it.
- A shard's first leader starts a branch with a random ID. So does the first leader after a majority has rejoined, a loss was accepted or a disk was confirmed.
  The rejoining replicas save that cause as `LossTerms`, and their votes carry it, so every later election learns of it.
- Two positions *conflict* if their lineages show that no log holds both. Replicas whose committed positions conflict ignore each other.
- A replica that conflicts with a majority of the assigned voters stops, if those have joined, agree with each other and have committed a later branch. Its store is set aside, and it copies the shard again.
- A replica that has seen a later committed branch ignores the peers that lack it too (`MissedBranch`). After a start with a marker, it first gives the voters time to show one (`StartCheck`).
- A store that is ahead of its log becomes the snapshot at the start. It then is an ordinary copy, and the same rule judges it.
- Empty logs are a loss, unless a majority saved `HardState.NEW_SHARD` when it created the cluster.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Jump to a term that the wall clock supplies | Raft's own rules would then do most of the work. But a restored machine with a slow clock lets the lost log overwrite new writes. |
| All voters agree on the branch before any of them joins | It covers a voter that misses the first entry. It is a second consensus protocol: rejoins run concurrently, on answers of different times, beside a running leader. |
| An ID for each disk, which the peers save at each join | It would also detect a wrong marker without any loss. A start with the wrong directory would revoke the right one unless it took two rounds, and it says nothing about stores. |
| **The first leader commits the branch as its first entry** | Chosen. An election already picks one writer, and replication reaches the targets of moves. |

The proposal let any copy that is off the list yield. But both sides have a list. "The longer list wins" lets one disk from a restore drill set a whole production shard aside, so a longer list alone decides nothing.

## Counterexamples

The rule as proposed was "the first leader commits a random ID with its branch index". Each of these changed it.

| # | Sequence | Found by | Change |
|---|---|---|---|
| 1 | The surviving log ends in uncommitted entries 51 to 300 of term 4. The lost log committed 51 to 200 in term 5. The branch starts at 301, so the lost disk seems to be on the list. | Reasoning | A branch records the terms of the entries that its leader did not know as committed. |
| 2 | A follower acknowledges the branch and a write together, and knows neither as committed. The leader's disk is replaced by the lost one, whose later term wins. | Reasoning | Proposals wait for the branch's commit, so each one proves it. |
| 3 | The lost log has a branch of its own, from a power loss just after the backup. It returns before the first election, and seems to answer the pending loss. | Reasoning | That return counts as another possible loss. |
| 4 | `--confirm-disk-current` on restored disks skips the rejoin, and so the branch. | Reading a test | A confirmation causes a branch, but no hold of effects. |
| 5 | A survivor saves an acceptance, misses the later writes, and the other two disks are lost again. The saved term accepts that too. | Reading | An acceptance holds for one process, as in 0.1.0. |
| 6 | A move has ended in the log but not in the membership, and the three old voters are erased. They accept the loss without asking the new voter, which has everything. | Simulation | A rejoin also asks a voter that sends it a pre-vote. |
| 7 | The target of a move keeps a lost copy. Its conflict blocks the rejoins that would form the majority against it. | Simulation, about 1 seed in 200 | The conflict of an unassigned peer blocks no rejoin. |
| 8 | Followers forward an uncommitted branch to each other as often as a returned disk's commit discards it. | Simulation | Entries are forwarded only within one lineage. |
| 9 | A voter that the restored logs do not name wins with a later log. The saved term does not cover its entries, so no effect is held. | Simulation, 1 seed in 60,000 | The leader extends a possible loss to the end of its log. |
| 10 | The copies are from before the first entry, so there is no term to save, and a lagging lost disk returns at once. | Simulation, 1 seed in 60,000 | Joined voters without any commit also await a branch. |
| 11 | **Acknowledged writes were lost.** Two disks that had been given up returned together. They were a majority, so the only current replica yielded to them, even before they had joined. | An audit on real servers | Only replicas that have joined count, and no copy yields to the log from which it has branched. |
| 12 | **Acknowledged writes were lost.** The same two disks returned with their markers, and formed a quorum beside the current replica. | An audit on real servers | A replica with a marker stays passive until every other voter has shown its lineage or 3 s have passed, and after a missed branch it ignores the peers that lack it too (`StartCheck`). |

Four versions of 12 failed:

| Version | Failure |
|---|---|
| Wait while any conflicting peer has a branch that the replica lacks | One disk from a restore drill blocked a restarted majority, in 60 of 4,000 seeds. |
| Wait while a conflicting peer descends from its lineage | It passed 40,000 seeds and the new test, but lost writes in one of three shards on real servers. Probably the restarted replicas knew too little as committed to show a conflict. |
| Rejoin after a missed branch | Real servers passed 3 of 3. But a rejoin needs every voter, so a shard stopped during another outage, in 3 of 40,000 seeds. |
| Ignore the peers that lack the branch, and answer no lineage query | A given-up disk found no majority to yield to, in 1 of 40,000 seeds. The replica now answers such a peer. |

That fix was [reviewed and replaced](#review-of-the-start-check).

The simulation had missed 11, because it returned one disk at a time, and I had taken any majority for current. The price of the fix: a disk that returns while another voter reboots waits for the operator, as in 0.1.0.
Without markers, that looks the same as two returned disks beside a current one.

Another wrong guess: the rule that refuses a vote to a candidate that excludes a committed entry looked redundant, because the vote's own header deposes that candidate.
Without it, a vote acknowledged an entry that the voter did not hold. It stayed.

## Review of the start check

The reviewer had written none of the rule, but wrote its replacement. **Nobody else has reviewed that.**

| # | Defect | Found by | Change |
|---|---|---|---|
| 13 | **Acknowledged writes were lost.** The lost log has a branch of its own, as after a power loss between the backup and the restore. Two of its disks return with markers. Neither lineage descends from the other, so the current replica yielded to them. | Reading. Seed 61 fails with the old condition. | A branch has the time of its leader's wall clock, and at least that of its parent plus 1 ms. "Later" replaces "descends from" everywhere. |
| 14 | The missed branch was forgotten 3 s after its holder's last message, so a restart of the current server freed the other two. | Reading. Seed 47 fails with a like condition. | Only the branch, or a rejoin of its holder without it, ends the state. |
| 15 | The check ended with the start, so two servers that had never stopped kept their quorum while the current one talked to them. | Known | The rule holds at all times, and deposes a leader. |
| 16 | **A history got a given-up event.** A store can hold events beyond its applied index. Such a store does not conflict, and supplied them to a backfill. | Reading, then `HistoryBackfillTest.copiesNoGivenUpEventBeyondAppliedIndexOfLaggingPeer`, which plants the event | After a loss, a peer supplies events only once its store has reached the requester's index. That can delay a copy by the 20 s between two saves. |
| 17 | With dated branches, a [second cluster](bugs/N6.md) would be the later log, and stop the first. | Reasoning | The handshake refuses another cluster ID, and only assigned voters can show a missed branch. |
| 18 | **A loss got no branch, and was reported with too early a term.** A lost disk returns before the first election, wins it, and is deposed after replicating only a part of its log. That part has an earlier branch, which seems to answer the loss that the other voters know of. | Simulation, seed 27820 | A follower saves the loss terms of its leader's lineage before that leader's entries. |

The two sides of 13 are symmetric: one returned disk beside two current ones has the same lists. So only a clock can decide, or an operator in both cases. A wrong clock makes a single returned disk stop the shard
until it is erased, or brings 13 back. Ancestors need no clock. The two conditions on answering a lineage query are gone, because an answer with an earlier branch convinces nobody.

**The wait of 3 s** now applies only if no other voter is active. An active one has had its own check, so beside it a silent voter counts for the failure timeout. Dropping the wait there too was rejected:
the active voter may be a lagging one that cannot reach the current server, while the returned disk can.

The simulation now gives a majority its lost disks and markers in about one seed of ten (`ClusterLoss.returnMajority`). They reach the current servers within 2 s, or first elect a leader without them.
In half of the runs the current servers then crash for 4 s. It excludes two cases that it found, both of which break the assumption on markers:

- The returned disks await a branch, and start it while they are cut off (7 of 20,000 seeds, with the next case). They are then the later log.
- They have committed nothing that conflicts, and so pass as lagging. The only current replica crashes before they have caught up (1 of 30,000).

### On real servers

Three servers with three shards, clients that write and read at every server, and a provider that records its calls.

| Sequence | Before the review | After it |
|---|---|---|
| 13: two disks with a branch of their own return with their markers | The current server set all three shards aside: 137 reads missed acknowledged starts, and 491 returned given-up ones | Passes. Nothing is served, and `/readyz` names the conflict. |
| The same, and the two are ready before a current server reaches them | Not run | Passes. They stop at the first contact. |
| After each of those, the current server stops, and then one of the two restarts | Not run | No write is acknowledged. |
| Two disks without such a branch, after an accepted loss, with an early and a late contact | Not run | Both pass. With the early one they had committed nothing that conflicts, and caught up as lagging disks. |
| One disk with its marker on each server in turn; one while a peer is down | Passed earlier | Pass |
| Time from listening to ready, for a restart while another region is down, three times | 3.3 to 3.5 s | 0.4 to 0.6 s |

Two more runs failed through errors of the script. One erased two disks of a cluster that had recovered by itself, and one wrote a configuration with two regions.

## The first start

Servers of one configuration file, all erased and reached by no member, have exactly the inputs of a first start ([N6](bugs/N6.md)). So only the file can make the difference, and the core cannot.
What the core ensures is that creating a shard is a statement that a server saves once, and never an inference from empty logs. Two clusters that were created from one file
have different IDs, and refuse each other's connections.

**What is proven.** Empty logs count as new only in a directory whose founder ID is in the membership. That list is written once, and only if *every* configured node answers with a founder ID.
A directory has one only from its creation until its first replica, and no node with `cluster_id` or a saved membership agrees. So a first start proves that no configured node's directory has ever held an entry, and it can neither overwrite nor outvote one that has.

That proof had a gap, which an attempt to write it down showed: a used directory with a corrupt `membership` file agreed too. With two erased disks beside it, the shards continued from its log without the operator, and an acknowledged start was gone.
`DataLossRecoveryTest.createsNoShardsBesideUsedDirectoryThatHasLostItsMembership` failed first. The membership then has no founders, so the empty logs are a loss.

A mandatory flag for the first start was rejected. It breaks every procedure of 0.1.0, and protects nobody who leaves it in a unit file. `cluster_id` is the same statement in the other direction, and P7 assumes it.

## Limits

- **A wrong marker is detected only by a conflict.** A replaced machine that returns with its marker is trusted if its copy merely lags, or if it meets only replicas that have not received the branch.
  The simulation showed the second case with a removed voter that had not been deleted yet, and now excludes both.
- **A conflict without a majority needs an operator,** who erases the disk that was given up: for example a returned disk, a current one and an empty one. 
- **Two replaced machines with their markers are a quorum until they hear from a current server.** Their inputs equal those of an ordinary partition, so no design can tell, and P7 assumes that it does not happen.
  If they start a branch of their own meanwhile, the current replica yields to them.
- **Until the branch is committed, a returned disk can still win.** No write has been acknowledged by then.
- **Copies from both sides of a move that the membership has not recorded** [form one group](later-seeds.md#the-last-four-seeds), unless a quorum of the new voters knows of no loss, as after a move to disjoint voters.
  The side without a majority of the assigned voters is then set aside once they exchange messages, with whatever it has acknowledged. The seeds with a loss replace one voter at a time, and never restore a membership that is older than a log.
- A disk that was given up under 0.1.0 has no lineage, and looks like an old copy if it ends before the first branch. Logs without a lineage have a unit test, but no seed.
- Every message carries the list, which grows by one branch for each reboot of a majority.

## Simulation

Of every 64 seeds, 20 replace most disks at once, and repeat that with a chance of one in four (`ClusterLoss`). Each server gets a backup of its own time, a newer store, or an empty disk; or all get one backup, possibly from a log that
an earlier loss gave up, and possibly with a wrong confirmation. A minority may survive, stopped or paused, and so may the target of a move. Empty servers may first run alone with the original membership.
Afterward the lost logs, stores and markers return, to voters and to both ends of moves. Six more seeds of the 64 script a return or a loss at a certain step (`FaultSequence`).

The checkers do not trust lineages. Each simulated store holds the chain of all entries that it has applied, and the first new command after a loss decides which chain is the committed one.

| Check | Requires |
|---|---|
| `CommittedState` | No store that differs from that chain applies a new command or serves a read. |
| `SurvivingEntries` | The chain starts with what the voters' disks held as committed. |
| `ReportedLoss`, `AcceptedLoss` | A lost command is reported to the leader, and a majority of lost logs waits for the operator. |
| `RetainedCopy` | No current log or store is set aside. |
| `LogMatching` | An entry has the same predecessor in every log, also during a recovery. |

`KnownBranch` and `VotedLineage` read lineages, and only restate a rule.

One seed in 16 runs the real log, now with its bounds, its repairs and the relocation of entries. It showed that the log forgot the term before its first entry, after a later snapshot or a relocation.
That entry could then not be sent to a peer. This was also the failure of seed 2010765 at commit 86bc872. Each segment now repeats that position (`LogFilesTest`).

The simulation of tasks now runs on the core too, with the server's own `Leadership`. It has no restore, and no router.

### Seeds

A seed takes about 22 ms on one core. [The million seeds](later-seeds.md#the-million-seeds) ran after the searches below.

| Core | Seeds | Result |
|---|---|---|
| Before counterexamples 9 and 10 | About 60,000 | Those two, and four errors of the simulation or cases that it now excludes |
| 442c20a | 0 to 119,999 | One elected two leaders after a restore across a pending move (see the limits). It passes without that check. |
| d98c9679, with counterexample 11 fixed | 0 to 199,999 | All pass, with 83,200 losses of most disks, 171,340 copies set aside, and 16,663 erased by the operator. |

With counterexample 12 fixed, seeds 0 to 39,999 pass. With 13 to 15 fixed, seeds 30,000 to 49,999 pass, with 2,085 returns of a majority.
Seeds 0 to 29,999 then found 18, after 47,000 others had passed on nearly the same core. With it fixed, seeds 0 to 29,999 pass.
Of seeds 30,000 to 59,999, 50806 failed `LossRecoveryLiveness` ([later seeds](later-seeds.md)). All three voters are empty, and the target of a move has the old log.
The simulated operator erases the first voter 2 s after each acceptance, because it counts that target's conflict too. With a timer for each server that seed passes, but 48314 then times out.
Two more seeds showed errors of the simulation. In 5299 a paused survivor received a snapshot, and gave up the only state. In 2800 the check expected entries that only the two replaced disks had held.

### Mutations

On the final core, **the removal of each of the 139 safety rules fails a seed.** The search tries the regression seeds first, then up to 50,000 others. Of the 19 rules of liveness, 11 fail within 3,000 seeds.

Earlier searches changed the simulation three times. Two rules, that a commit discards conflicting entries and that a follower saves its leader's losses, stopped failing quickly once the core had changed. Each now has a `FaultSequence`.
The rule that only replicas which have joined count for a majority matters only with a fault that no seed has. It has a unit test (`LineageTest.answersNoLineageQueryBeforeItHasJoined`), and is not in the list.
The wait for a lease's extension needs a slow leader that is isolated while calls wait in its gateway, which is now a fault of its own.

The first version of that fault seemed to work, but its seed failed without the mutation too: the simulated operator had trusted a delivery deadline while two wall clocks jumped, which [no promise](../docs/promises.md#timers) covers.
It now waits in those seeds, as it does for a frozen sender.

| Rule without a seed | Why it is no rule of safety |
|---|---|
| A pre-vote counts only on a two-way link; a split vote is repeated without a stalled voter; a waiting candidate gives its pre-vote to a later log | They decide when a replica campaigns. The simulation makes replicas campaign at arbitrary times, and only votes elect. |
| A missed branch ends when its holder rejoins without it | A replica that keeps waiting for the branch only ignores more peers. |
| A majority saves the commit of a change before it is reported | Without it, a rejoining replica can wait for a voter that has been deleted. It only asks more peers than it needs. |
| A learner receives only committed entries | A learner is in no quorum. With a longer log it could refuse a vote that is needed later. |
| An uncommitted removal of this replica is discarded | A replica that keeps it refuses votes and does not campaign. |
| A witness sends no snapshot | The snapshot is committed, so no entry is lost or changed. The follower would give up a state that nobody can supply yet. |

| Removed rule | Failing seed | Check |
|---|---|---|
| Defect: an entry that is only in memory is acknowledged | 389008 | `DurablePromise` |
| Defect: a replica answers in a term that it has not saved | 389008 | `CatchUpLiveness` |
| Defect: the new voters alone confirm a read in joint consensus | 389008 | `ReadQuorum` |
| Defect: a leader removes itself and keeps accepting proposals | 950069 | `LeaderIsVoter` |
| Election: one vote in each term | 389008 | `MonotonicHardState` |
| Election: no vote for a log that is behind | 479930 | `LeaderCompleteness` |
| Election: logs are compared by term before length | 3 | `LeaderCompleteness` |
| Election: a vote is synced before it is sent | 389008 | `DurablePromise` |
| Election: a candidate syncs its own vote before it leads | 389008 | `DurablePromise` |
| Election: a vote counts only for its own campaign | 1042 | `ElectionQuorum` |
| Election: half of the voters, rounded down, are no majority | 389008 | `ElectionQuorum` |
| Election: a message of an earlier term is rejected | 577997 | `ReadQuorum` |
| Election: a higher term ends a leadership | 479930 | `ElectionSafety` |
| Election: forwarded entries only extend a log | 197 | `IllegalStateException` |
| Election: a former leader's own entries count for the send lease | 389008 | `ForeignEntryTime` |
| Election: a candidate saves its vote for itself | 389008 | `DurablePromise` |
| Election: a refusal is no vote | 389008 | `ElectionQuorum` |
| Election: a vote survives a restart | 389008 | `MonotonicHardState` |
| Election: received entries count for the send lease | 389008 | `ForeignEntryTime` |
| Election: forwarded entries count for the send lease | 1 | `ForeignEntryTime` |
| Election: stored entries count for the send lease | 479930 | `ForeignEntryTime` |
| Election: a pre-vote counts only on a two-way link (liveness) | **none** |  |
| Election: a replica with a stalled disk campaigns last (liveness) | 558 | `MajorityLiveness` |
| Election: a split vote is repeated without a stalled voter (liveness) | **none** |  |
| Election: a waiting candidate gives its pre-vote to a later log (liveness) | **none** |  |
| Election: a leader with a stalled disk steps down (liveness) | 12 | `MajorityLiveness` |
| Election: a leader without a quorum steps down (liveness) | 91 | `MajorityLiveness` |
| Election: a restarted follower asks its leader for a probe (liveness) | 121 | `IdleLiveness` |
| Commit: only an entry of the current term is committed by counting | 389008 | `NullPointerException` |
| Commit: votes commit only entries of the previous term | 90 | `ElectableLogs` |
| Commit: a refused vote acknowledges no entry | 26 | `CommitQuorum` |
| Commit: a repeated vote waits for the sync of the log | 136 | `DurablePromise` |
| Commit: a majority holds the entry | 389008 | `CommitQuorum` |
| Commit: the leader has synced the entry | 479930 | `DurablePromise` |
| Commit: an acknowledgement of an earlier term does not count | 577997 | `ReadQuorum` |
| Commit: an append needs a matching previous entry | 1 | `StateMachineSafety` |
| Commit: a follower commits only entries that it has compared | 479930 | `StateMachineSafety` |
| Commit: only a conflict truncates a log | 725566 | `ElectableLogs` |
| Commit: a conflicting entry is replaced | 479930 | `StateMachineSafety` |
| Commit: the sync of a replaced entry does not count | 389008 | `DurableDelivery` |
| Commit: a snapshot keeps a log that holds its last entry | 0 | `RetainedSuffix` |
| Commit: only synced entries are reported | 389008 | `DurableDelivery` |
| Commit: an acknowledgement waits for the sync of its term | 389008 | `DurablePromise` |
| Commit: half of the voters, rounded down, are no majority | 389008 | `CommitQuorum` |
| Commit: entries from the disk are compared with the current log | 193 | `StateMachineSafety` |
| Commit: a snapshot replaces a log that conflicts with it | 13 | `StateMachineSafety` |
| Read: a quorum confirms the leader | 389008 | `ReadQuorum` |
| Read: the round starts after the request | 389008 | `ReadQuorum` |
| Read: the leader has committed an entry of its term | 389008 | `LinearizableRead` |
| Read: a response covers only the reads before its request | 389008 | `ReadQuorum` |
| Read: a response to an earlier process is ignored | 389008 | `LinearizableRead` |
| Read: the index covers the commits before the request | 389008 | `LinearizableRead` |
| Read: only a follower that forms a quorum with the leader is answered without a round | 73 | `LinearizableRead` |
| Membership: an election needs a majority of the old voters | 389008 | `ElectionQuorum` |
| Membership: an election needs a majority of the new voters | 389008 | `ElectionQuorum` |
| Membership: a commit needs a majority of the old voters | 389008 | `ReadQuorum` |
| Membership: a commit needs a majority of the new voters | 389008 | `CommitQuorum` |
| Membership: a change passes through a joint configuration | 479930 | `ElectableLogs` |
| Membership: the joint entry is committed before the final one is appended | 479930 | `ElectableLogs` |
| Membership: new voters are announced before the joint entry | 389008 | `AnnouncedVoters` |
| Membership: a candidate uses its latest configuration, committed or not | 479930 | `ElectionQuorum` |
| Membership: a truncation reverts the configuration | 507 | `AnnouncedVoters` |
| Membership: a deposed leader reports no cancellation | 11588 | `CurrentAssignment` |
| Membership: a replica answers a candidate that its log does not name (liveness) | 140 | `MajorityLiveness` |
| Membership: the announcement is committed before the joint entry is appended | 389008 | `AnnouncedVoters` |
| Membership: a change is reported only after its commit | 389008 | `CurrentAssignment` |
| Membership: a leader commits an entry of its term before it reports a change | 479930 | `CurrentAssignment` |
| Membership: a snapshot holds the configuration at its own index | 389008 | `LeaderCompleteness` |
| Membership: a majority saves the commit of a change before it is reported (liveness) | **none** |  |
| Membership: a learner receives only committed entries (liveness) | **none** |  |
| Rejoin: a disk without a marker is not trusted | 389008 | `JoinBeforePromise` |
| Rejoin: every other voter answers | 389008 | `CompleteQuery` |
| Rejoin: an answer carries the current nonce | 2 | `CompleteQuery` |
| Rejoin: the target is not before the membership record | 950069 | `LossRecoveryLiveness` |
| Rejoin: only a prefix of the target supplies the commit index | 132 | `StateMachineSafety` |
| Rejoin: the target is copied | 479930 | `LossRecoveryLiveness` |
| Rejoin: the highest term is adopted | 53 | `ElectionSafety` |
| Rejoin: no vote is given in the adopted term | 14 | `RestoredPromise` |
| Rejoin: no vote is given before the join | 389008 | `JoinBeforePromise` |
| Rejoin: an answer includes unsynced entries | 591 | `RestoredPromise` |
| Rejoin: the voters of uncommitted configurations answer too | 6 | `CompleteQuery` |
| Rejoin: the peers, and not the local disk, say who the voters are | 29 | `CompleteQuery` |
| Rejoin: the membership record counts as committed | 950069 | `LossRecoveryLiveness` |
| Rejoin: a replica that is no voter hears from a quorum that has joined | 389008 | `StateMachineSafety` |
| Rejoin: a copied log is checked against the previous entry | 4 | `StateMachineSafety` |
| Rejoin: an uncommitted removal of this replica is discarded (liveness) | **none** |  |
| Rejoin: announced voters answer too | 100 | `CompleteQuery` |
| Rejoin: an announced voter waits for every answer | 6 | `CompleteQuery` |
| Rejoin: no entry is acknowledged before the join | 389008 | `JoinBeforePromise` |
| Rejoin: the source of a copy holds the target | 84 | `CopiedPrefix` |
| Rejoin: copied entries answer the current request | 258 | `IllegalStateException` |
| Lineage: the first leader after a loss starts a branch | 389008 | `LeaderCompleteness` |
| Lineage: the first leader of a shard starts a branch | 1843 | `LossRecoveryLiveness` |
| Lineage: the ID of a branch is random | 479930 | `CommittedSnapshot` |
| Lineage: a branch records the terms that it inherits | 314 | `IdleLiveness` |
| Lineage: a branch excludes the later entries of its parent | 11 | `LogMatching` |
| Lineage: a lineage excludes the entries of other branches | 479930 | `CommittedSnapshot` |
| Lineage: proposals wait for the commit of the branch | 389008 | `KnownBranch` |
| Lineage: a proposal shows that its branch is committed | 123 | `KnownBranch` |
| Lineage: the messages of a conflicting peer are ignored | 15 | `DurablePromise` |
| Lineage: conflicting answers give no target | 479930 | `DiskLiveness` |
| Lineage: a log that conflicts with a commit is no target | 331 | `IllegalStateException` |
| Lineage: a rejoin discards the entries that its target excludes | 15 | `LogMatching` |
| Lineage: the source of a copy has the target's lineage | 202 | `CopiedPrefix` |
| Lineage: a follower discards the entries that its leader excludes | 330 | `CommittedState` |
| Lineage: a leader that excludes a committed entry is ignored | 14257 | `IllegalStateException` |
| Lineage: no vote for a candidate that excludes a committed entry | 331 | `VotedLineage` |
| Lineage: a vote acknowledges no excluded entry | 458 | `LogMatching` |
| Lineage: forwarded entries have the same lineage | 587 | `LogMatching` |
| Lineage: a copy yields only to a majority | 479930 | `RetainedCopy` |
| Lineage: a copy does not yield to the log from which it has branched | 725566 | `SurvivingEntries` |
| Lineage: a copy does not yield to an earlier branch that it lacks | 725566 | `SurvivingEntries` |
| Lineage: a replica with a marker waits for the other voters | 18 | `SurvivingEntries` |
| Lineage: only an active peer shortens the wait for a silent voter | 53 | `SurvivingEntries` |
| Lineage: a replica that has missed a branch ignores the peers that lack it too | 53 | `SurvivingEntries` |
| Lineage: a missed branch is remembered while its holder is silent | 47 | `SurvivingEntries` |
| Lineage: a missed branch ends when its holder rejoins without it (liveness) | **none** |  |
| Lineage: a copy that conflicts with a majority is set aside (liveness) | 479930 | `MoveLiveness` |
| Lineage: a commit discards the entries that conflict with it | 212 | `MajorityLiveness` |
| Lineage: a lost assignment is ignored (liveness) | 950069 | `LossRecoveryLiveness` |
| Lineage: the conflict of an unassigned peer blocks no rejoin (liveness) | 317 | `LossRecoveryLiveness` |
| Loss: the loss of a majority of logs waits for an operator | 3 | `MarkerLiveness` |
| Loss: empty logs are no new shard | 61 | `AcceptedLoss` |
| Loss: an acceptance is saved | 47 | `ReportedLoss` |
| Loss: the rejoin of a majority is a possible loss | 53 | `IllegalStateException` |
| Loss: a disk that returns before the branch is a possible loss | 10 | `IllegalStateException` |
| Loss: a possible loss covers the leader's whole log | 389008 | `ReportedLoss` |
| Loss: a rejoin copies the losses of the answers | 2031 | `IllegalStateException` |
| Loss: a follower saves the losses of its leader | 83 | `ReportedLoss` |
| Loss: the assigned voters elect the leader of a branch | 528 | `ElectionSafety` |
| Loss: the assigned voters follow the leader of a branch before its commit | 389008 | `LeaderCompleteness` |
| Loss: a follower deposes a leader that has no branch for a loss | 950069 | `MoveLiveness` |
| Loss: an accepted loss covers the leader's whole log | 1297 | `ReportedLoss` |
| Loss: a confirmed disk elects no log that lacks a known commit | 18 | `SurvivingEntries` |
| Loss: votes carry the losses | 510 | `IllegalStateException` |
| Loss: a loss ends the current term | 371 | `MoveLiveness` |
| Loss: a confirmed disk causes a branch | 479930 | `LeaderCompleteness` |
| Loss: a voter that no log names is asked too | 588 | `SurvivingEntries` |
| Loss: one voter repeats a lost assignment (liveness) | 44 | `DiskLiveness` |
| Loss: a lost assignment is repeated (liveness) | 950069 | `LossRecoveryLiveness` |
| Store: a store that conflicts with its log is set aside | 14 | `OrderedDelivery` |
| Store: a store that is ahead of its log becomes the snapshot | 389008 | `IllegalArgumentException` |
| Store: the entries of a store count as committed | 119 | `CommittedState` |
| Store: a store is compared by its lineage, and not only by its term | 14 | `OrderedDelivery` |
| Witness: a witness sends no snapshot (liveness) | **none** |  |
| Log: a write is synced before it is reported | 389008 | `LogRecovery` |
| Log: a record with a wrong checksum ends the log | 389008 | `NegativeArraySizeException` |
| Log: a log that lacks the marker's position has lost records | 26 | `LogRecovery` |
| Log: each segment repeats the term, the vote and the snapshot | 43 | `LogRecovery` |
| Log: a removed replica has to rejoin | 103 | `ElectableLogs` |
| Log: a log that does not cover its bounds has lost records | 817 | `LogRecovery` |
| Log: a repair that discards an entry counts as a loss | 667 | `LogRecovery` |
| Log: the term before the first entry is kept (liveness) | 91 | `LogRecovery` |
| Tasks: a send needs a valid lease | 0 | `FENCING` |
| Tasks: a new leader waits for the earlier leases | 19 | `FENCING` |
| Tasks: a lease counts from the proposal | 215 | `FENCING` |
| Tasks: a new leader waits for the lease's extension | 14 | `FENCING` |
| Tasks: a transfer revokes the unsent permits | 0 | `FENCING` |

## Independent review of dated branches

The reviewer had written no part of the rule. The two fixes below are the reviewer's, and only the seeds and the runs named here have checked them.

### The changes to the simulation

| Change | Justified? |
|---|---|
| A paused survivor receives no snapshot (seed 5299) | Yes. A witness beside two lost disks is outside P1, and storage.md says that such a shard cannot recover. A [backup](backup.md) now covers it. |
| After a majority returns, only the current servers' entries must survive (seed 2800) | Yes. The others were on two lost disks. |
| The current servers crash only while the shard has no leader; a lagging returned disk is excluded | Only with a stated assumption. P7 named two given-up machines, but one replaced machine is enough: see 21. |
| Returned disks that await a branch are excluded | Yes, for the rule: they then are the later log, and nothing can tell. The price is that the current replica yields, so `diverged/` holds the only copy. |
| Restores across a move that the membership has not recorded are excluded | Not checked on real servers. `baton cluster restore` cannot cause it, because it writes a new membership. |
| The mutation "only replicas that have joined count" was removed | **No.** The rule matters without a wrong clock too, whenever given-up disks have been started after the recovery. The simulation lacks that fault and wrong wall clocks, which is why it also missed 20. The rule holds on real servers (row 6), and has its unit test. The fault is still missing. |

### On real servers

Three server processes with three shards and shiftable wall clocks, clients that write and read at every server, and a provider without deduplication.

| # | Sequence | Before | After |
|---|---|---|---|
| 1 | c1 misses 5 s. The two other disks are replaced by copies that are a day old, without markers. | **19: the cluster continued in silence, 20 acknowledged starts were gone, and 20 calls were repeated.** P7 promised detection. | The calls are held, and none repeats. |
| 2 | The same with two given-up disks | Waits, and the runbook's repair holds the tasks. | |
| 3 | The same with one given-up disk with its marker, and an empty one | The same | |
| 4 | One branch is dated a day ahead, and the clocks are right ever after. The lost log reboots twice, the current one once. Two lost disks return with markers. | **20: the current replica set all three shards aside.** 49 acknowledged starts were gone, and 726 reads returned given-up ones. | Passes |
| 5 | The lost log's branch is dated an hour ahead. One disk returns, without its marker. | Nothing is lost, but **the two current servers stop,** also after that server has stopped. Erasing it ends that. The runbook now says so. | |
| 6 | The same with two disks | Waits | |
| 7 | Two given-up disks, one with its marker | Waits | |
| 8 | No loss at all. a1 is replaced by an empty machine, which acknowledges with b1 while c1 is down. The old machine returns with its marker while b1 is down. | **21: a1 and c1 formed a quorum. 14 acknowledged starts were gone, and 14 calls were repeated.** | Not fixed |
| 9 | Two disks return with random images and markers. Random kills and reboots interrupt each step of the repair. Two seeds before, one after, two rounds each. | Passes | Passes |
| 10 | Earlier cases: two given-up disks with markers; old copies of one and two disks; a return while the peers reboot | | Pass |

**19.** The age that tells a restore from a power loss was that of the surviving log, which here is the recent one. A committed entry is on every majority, so a majority that lacks one proves a rollback.
A rejoiner takes the highest commit of its first query, and compares it with the answers to its second, so that an old answer proves nothing. It saves the result as `LossTerms.rollbackTerm`, and the leader then suspects a loss at any age.

- Rejected: waiting for `accept-data-loss`, as for two empty disks. One lost disk beside a rebooted follower that lagged gives the same answers, and that cluster has lost nothing. It now needs `confirm-disks`.
- My first test failed with the fix too: a restarted replica knows as committed only what its last snapshot covers. So the copies must precede that snapshot. Saving the commit index more often would delay acknowledgements behind that sync.
- `DataLossRecoveryTest.repeatsNoCaptureAfterTwoOldCopiesReturnBesideLaggingDisk` fails without the fix. No check of the simulation requires the new term.

**20.** A branch was dated at least 1 ms after its parent, so one clock that was ahead made all later dates count reboots instead of time. Branches now keep the plain time, and two lineages compare the latest of the branches that they do not share.
Comparing only the last branches was rejected, because a leader that boots with its clock in 1970 would make the current log the earlier one. `LineageTest.yieldsToNoEarlierBranchAfterCommonOneFromClockThatWasAhead` failed first.

**21** needs the option that was rejected above, an ID for each disk that the peers save at each join. c1 had answered the new machine's rejoin, so it could have known. A process that never stopped makes no query, so the ID would have to be in every message, and in the simulation's disks.
That was too large a change to the core for the time left. It was [fixed later](bugs/T-replaced-machine.md), outside the core.

A [later change](later-seeds.md) lets a replica yield although it holds a later branch that it does not know as committed. That is safe for its own entries. It widens "until the branch is committed, a returned disk can still win" to a voter that was cut off within that round trip.

### An explicit first start, again

Not built. Three designs were considered:

| Design | Why not |
|---|---|
| A required flag or `baton cluster create` | Every first start that follows the documents of 0.1.0 would wait forever, and scripts that repeat the command at each boot gain nothing. |
| `baton cluster init` writes a `cluster_id`, and a one-time permission to create it | A permission in the file is still there when the disks are erased, and servers cannot edit that file. One in the data directory is the flag again, as a further step on each machine. |
| Workers or clients remember the cluster ID | They restart too, so it is evidence and no proof. |

The erased servers have exactly the inputs of a first start, so nothing can be proven, and "explicit" means a step that old procedures lack. The statement therefore stays on the other side: `cluster_id` says that the cluster exists.
A [restore](backup.md) requires a new one, which removes both kinds for restored clusters: no old disk starts, and no empty servers create a cluster.
