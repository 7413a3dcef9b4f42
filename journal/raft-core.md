This core ships, and its figures were measured on commit 86bc872. [Lineage](lineage.md) has since replaced its rule for accepted losses, and has the current seeds and mutations.

# A consensus core that the simulation runs

## Problem

Baton had in effect written its own Raft around SOFAJRaft: 40 classes that reach private members by reflection, and guards for
[four unsafe behaviours](library-assumptions.md). The simulation ran a model of 310 lines instead of that code, and five round trips preceded a takeover's first call.

## Design

`baton-raft` is a state machine for all shards of one server: messages, ticks and sync completions in; writes, envelopes and events out. It has no thread, socket, file, clock or unseeded random number,
so the simulation runs the code that ships. It follows Ongaro's dissertation, with these differences:

| Rule | Reason | Cost |
|---|---|---|
| Heartbeats belong to a pair of servers. Each renews the sender's *claims*, the shards that it leads, and echoes the last sequence received. | An idle shard sends nothing, and one message and one sync elect all shards of a dead server. | A live server says nothing about its replicas or its disk (findings 4 to 6). |
| Pre-votes are sent without a request, from half of the failure timeout on. A total order, not a random delay, picks the candidate, and its peer forwards the entries that it lacks. | The preferred successor campaigns at the timeout. | A pre-vote proves only one direction of a link, and an order does not break every tie (findings 3, 7 and 13). |
| A candidate asks before its own vote is synced. Votes name the campaign. | The syncs of an election overlap. | A server that cannot sync can collect votes (finding 4). |
| A follower treats the candidate that it chose as its leader. | No timer ends an election on slow disks. | The same, and finding 6. |
| A leader commits only what it has synced itself. | Every forgotten acknowledgement is then in the leader's log, so a rejoin needs one query round instead of [two](rejoin.md#the-floor). | A slow leader's disk delays commits (finding 5). |
| A change of voters is announced before the joint entry. | A new voter can campaign while no old one holds the joint entry, and a rejoining replica must know of it. | One more commit for each move. |
| A leader never removes itself. It hands over in the joint phase. | [A removed voter is not asked](rejoin.md#a-removed-voter-is-not-asked). | One transfer. |
| [Rejoining](rejoin.md), [witness](witness.md) and [accepted loss](data-loss.md) are states of the core. | The simulation covers them. | |
| A majority can depose a leader that it distrusts, and an election reports when the last foreign entry arrived. | The policy for slow regions, and the [send lease](send-lease.md). | Distrust must be relative. If all distrust all, no leader lasts. |

## Review

The review was made by someone who had not written the core, against the dissertation and the entries linked above. Term rules, the vote and commit rules, ReadIndex, joint quorums, transfer,
snapshots and the order of writes agree with the dissertation, and the four defects are absent. Most findings are in the rules above. Each has a test, and each is fixed.

| # | Finding | Found by | Fix | Test |
|---|---|---|---|---|
| 1 | **Safety: two leaders in one term.** An announced voter voted for a holder of the joint entry and lost its disk. It rejoined as a learner, on the answers of a quorum without that candidate, and voted again. | Reading. The checker had exempted learners. | An announced voter waits for every answer. | `AnnouncedVoterTest` |
| 2 | **Safety: an uncommitted entry was applied.** A rejoining replica took the log from one answer and the commit index from a later one. The membership record's position was compared by index alone, although [rejoin](rejoin.md#without-its-tombstone) had already needed the term. | 4 of 200,000 seeds. The reading had noticed the missing term, and wrongly judged that it needed two lost disks. | An answer's position is at least the record's. Only a log that ends in the floor's term supplies the commit index. A source sends no snapshot that conflicts with the floor. | `FloorTest` |
| 3 | **Livelock on one-way links.** A server that heard c and reached a campaigned on each pre-vote of c, and raised the term faster than a and c could elect each other. | Reading | A pre-vote counts only while the pair is healthy. | `TakeoverTest` |
| 4 | **Livelock with a stalled disk.** The preferred successor collected the votes, never synced its own, timed out after 15 s, and was preferred again. | Reading | A server without a sync for the failure timeout campaigns last. | `TakeoverTest` |
| 5 | **A leader with a stalled disk led forever,** and committed nothing. | Reading | It steps down after the election timeout. A faster reaction is left to the caller's policy. | `TakeoverTest` |
| 6 | **A restarted replica of an idle shard never learned its leader,** so its reads hung. Its saved vote and the leader's claim made it content to wait. | Reading. The simulation's final proposals had hidden it. | It asks for a probe. | `TakeoverTest` |
| 7 | **A split vote repeated forever** if the third voter's disk was stalled. Each timeout started both rivals at once. | 4 of 5,000 seeds | A candidate whose rival has given up campaigns again, or gives its pre-vote to a later log. The first half alone left one of those seeds. | `TakeoverTest`, `VotingTest` |
| 8 | **Deadlock after one crash during a move.** A voter held an earlier leader's joint entry, and needed the vote of a learner. The learner held an uncommitted entry of a later term, so it refused, and could not campaign. | 1 of 6,000 seeds | A learner holds only committed entries. | `AnnouncedVoterTest` |
| 9 | **A slow copy never ended.** Each retry, after 200 ms, sent up to 4 MiB again, and after 3 s all replies were discarded: 25 copies in 5 s. | Reading | A repeated request gets an empty reply, and the limit is the election timeout. | `RejoinTest` |
| 10 | **Memory.** Each rewind emptied the window, so a follower that could not sync received another 4 MiB for each lost message. | Reading | Only the entries that are sent again leave the window. | `ReplicationTest` |
| 11 | Catch-up sent one message for each read from the disk. | 6 of 1,000,000 seeds missed the limit of 30 s | One read fills the window. | `ReplicationTest` |
| 12 | A follower that distrusted its leader was taken for a witness, and refused as the target of a transfer. | Reading | Its suspicion states whether it has a state. | `ReplicationTest` |
| 13 | **A split vote repeated forever in a joint configuration.** With four voters, two candidates each had a quorum of pre-votes before they heard of each other, and fixed delays kept them in step: up to term 330 in one seed. | Seeds 66326 and 301802 | From the second term without a leader on, a candidate that has lost waits for a random 0 to 400 ms. An ordinary takeover never waits. | `VotingTest` |
| 14 | **An empty replica became a voter.** A shard moved away from a server and back within one term. A delayed acknowledgement of the deleted replica counted for the new one, and one lost disk then needed an operator. | Seed 937742 | A learner must confirm a read round that began after the request for the change. | `VoterChangeTest` |

A later finding, from real servers: **a path that dropped large packets left every shard without a leader.** The leader's heartbeats arrived and its entries did not. It lost its quorum, had the longest log, and won again.
It now campaigns last for one election timeout, and a follower that rejects probes without progress is not active. `TakeoverTest` covers both. The random faults do not include such a lasting path.

Rejected for finding 8, by reasoning:

- **The learner campaigns.** It could do so on an announcement that no old voter holds, which is the case that announcements exist to prevent.
- **The voter drops its joint entry** when it sees a learner with a later term. That learner may have been a voter and been removed meanwhile, and the entry then is committed.

Rejected for finding 13, by reasoning: a loser defers to a rival whose refusal shows a later log. That would be the third deterministic rule against split votes, and would not cover equal logs.

The [commit by votes and the early start of owners](takeover.md) were reviewed in the same way, without a finding. The checkers now require that a vote's log is synced, and that a quorum of votes covers such a commit.

### Known limits

- A server whose disk stalls while it is idle can still hold up one election for 15 s.
- A loss cannot be accepted if no surviving log reaches the position of the shard's last move. The replicas keep waiting.
- The deposed leader of an idle shard, cut off from its successor, reports itself as the leader until its next proposal or read.
- A proposal's time is the last one that the server was given. The caller must not count a send lease from a later time.

## Simulation

A seed has 3 to 6 servers, 3 or 5 voters and 1 to 3 shards. For 8 s it injects crashes, reboots, rolled-back and empty disks, pauses, slow disks, cuts, held and duplicated messages, distrust and transfers,
during proposals, reads, compactions and moves. It then requires progress within 30 s.

The checkers see outputs and disks, keep their own committed log, and compute quorums and log order themselves. The review added what they could not reach:

- Progress beside a lasting fault of one server. That had only been a crash, and is now also a stalled disk or any set of one-way cuts. This found findings 7 and 8.
- The restart of one replica, late reads from the disk, a check for idle shards, and the loss of a majority of logs with its acceptance.
- An election timeout of 4 s. The default of 15 s had never expired during the faults.
- Checks of single steps, such as `CompleteQuery`, `CopiedPrefix`, `AnnouncedVoters`, `RetainedSuffix` and `MonotonicHardState`.

Two checks gave one false alarm each, and were corrected. `CommitQuorum` took a committed joint configuration for an uncommitted one once a later leader had committed the final one.
`RestoredPromise`, newly extended to announced voters, required their acknowledged index, which no commit counts. It still requires their term and vote.

One seed in 16 runs [the real log](lineage.md), and the others a faster model of it. The state store is a model. Routing and the placement policy run only in [the simulation of tasks](simulation.md).

### Seeds

| Core | Seeds | Result |
|---|---|---|
| c6b1cd6 | 200,000 | 4 safety violations (finding 2) and 1 false alarm |
| With the fix of finding 2 | 1,000,000, in 355 s on 32 cores | No safety violation of the core. 6 slow catch-ups (finding 11) and 1 false alarm. |
| b0c3ad4, without late reads from the disk | Those 7 | All pass |
| 30fcbdf | Part of 0 to 999,999: stopped after about 345 s on 28 cores | No safety violation. Seeds 66326, 301802 and 937742 missed the limit of 30 s (findings 13 and 14). |
| 7977568 | Those 3 | All pass. The fixes also change these seeds' runs, so the unit tests are the better evidence. |
| cc481a38 | 3,200 to 7,039 | All pass, at 11 to 13 ms each once the code is compiled |

**A million seeds have not yet passed on the final code.**

### Fault sequences

Eight safety rules had no failing seed. Most need five or more events in order, such as a copy that is delayed across two rejoins, with its entry replaced in between.
Ten of every 64 seeds therefore begin with one sequence of `FaultSequence`. A sequence only injects faults. The seed still draws the cluster, the roles and the delays, and the ordinary checkers decide.
None of the eight rules is redundant. Without four of them a committed entry is replaced or can be, one stops the replica, and three fail checks that restate the rule.

`CompleteQuery` had also been too lenient: it counted an answer when it was sent, and now counts it when it arrives.

Three sequences missed their target at first. A replica without a snapshot saves its commit index at the join, which hid the late snapshot. Only one seed in eight had five voters, which two sequences need.
And a follower that has voted sends no pre-vote, so nothing was forwarded to it until it distrusted its candidate.

## Mutations

`make mutate-raft SEED_COUNT=50000` removes one rule at a time from the source (`mutations.txt`), and prints the first seed that fails.
`StateMachineSafety`, `LeaderCompleteness`, `LinearizableRead`, `ElectableLogs` and the liveness checks show actual harm. Most other checks restate a rule, so they show that its removal is detected,
and not that the rule is necessary.

Of 105 mutations, 102 have failed a seed: the four defects and every safety rule among them. The 3 without a seed are rules of liveness, and only the named test detects them.
Most rows were measured at cc481a38 or within a few commits of it. Any change of the code can give a seed another run.

- ‡ was measured just after 1e2131af, before the simulation of tasks gained its last fault.
- **† was measured at or before 30fcbdf, and has not been reproduced since.** The search covered only 1,000 seeds for these rules of liveness.
  The backoff of finding 13 may have made the two rules for split votes unnecessary for progress.

| Removed rule | First failing seed | Check |
|---|---|---|
| Defect: an entry that is only in memory is acknowledged | 0 | `DurablePromise` |
| Defect: a replica answers in a term that it has not saved | 0 | `DurablePromise` |
| Defect: the new voters alone confirm a read in joint consensus | 20 | `ReadQuorum` |
| Defect: a leader removes itself and keeps accepting proposals | 16 | `LeaderIsVoter` |
| Election: one vote in each term | 1 | `MonotonicHardState` |
| Election: no vote for a log that is behind | 0 | `LeaderCompleteness` |
| Election: logs are compared by term before length | 10 | `LeaderCompleteness` |
| Election: a vote is synced before it is sent | 0 | `DurablePromise` |
| Election: a candidate syncs its own vote before it leads | 0 | `DurablePromise` |
| Election: a vote counts only for its own campaign | 8 | `ElectionQuorum` |
| Election: half of the voters, rounded down, are no majority | 0 | `LeaderCompleteness` |
| Election: a message of an earlier term is rejected | 3 | `ReadQuorum` |
| Election: a higher term ends a leadership | 1 | `DurablePromise` |
| Election: forwarded entries only extend a log | 197 | `IllegalStateException` |
| Election: a former leader's own entries count for the send lease | 0 | `ForeignEntryTime` |
| Election: a candidate saves its vote for itself | 0 | `DurablePromise` |
| Election: a refusal is no vote | 0 | `LeaderCompleteness` |
| Election: a vote survives a restart | 0 | `MonotonicHardState` |
| Election: received entries count for the send lease | 0 | `ForeignEntryTime` |
| Election: forwarded entries count for the send lease | 3 | `ForeignEntryTime` |
| Election: stored entries count for the send lease | 1 | `ForeignEntryTime` |
| Election: a pre-vote counts only on a two-way link (liveness) | 3320 † | `MajorityLiveness` |
| Election: a replica with a stalled disk campaigns last (liveness) | 666 | `MajorityLiveness` |
| Election: a split vote is repeated without a stalled voter (liveness) | 1189 † | `MajorityLiveness` |
| Election: a waiting candidate gives its pre-vote to a later log (liveness) | 4896 † | `MajorityLiveness` |
| Election: a leader with a stalled disk steps down (liveness) | 19 | `MajorityLiveness` |
| Election: a leader without a quorum steps down (liveness) | 4193 † | `MajorityLiveness` |
| Election: a restarted follower asks its leader for a probe (liveness) | 502 | `IdleLiveness` |
| Commit: only an entry of the current term is committed by counting | 4 | `ElectableLogs` |
| Commit: votes commit only entries of the previous term | 272 | `ElectableLogs` |
| Commit: a refused vote acknowledges no entry | 1 | `CommitQuorum` |
| Commit: a repeated vote waits for the sync of the log | 136 | `DurablePromise` |
| Commit: a majority holds the entry | 0 | `CommitQuorum` |
| Commit: the leader has synced the entry | 0 | `DurablePromise` |
| Commit: an acknowledgement of an earlier term does not count | 3 | `ReadQuorum` |
| Commit: an append needs a matching previous entry | 4 | `StateMachineSafety` |
| Commit: a follower commits only entries that it has compared | 11 | `StateMachineSafety` |
| Commit: only a conflict truncates a log | 4 | `ElectableLogs` |
| Commit: a conflicting entry is replaced | 1 | `StateMachineSafety` |
| Commit: the sync of a replaced entry does not count | 3 | `DurableDelivery` |
| Commit: a snapshot keeps a log that holds its last entry | 0 | `RetainedSuffix` |
| Commit: only synced entries are reported | 0 | `DurableDelivery` |
| Commit: an acknowledgement waits for the sync of its term | 0 | `DurablePromise` |
| Commit: half of the voters, rounded down, are no majority | 0 | `CommitQuorum` |
| Commit: entries from the disk are compared with the current log | 193 | `StateMachineSafety` |
| Commit: a snapshot replaces a log that conflicts with it | 524 | `StateMachineSafety` |
| Read: a quorum confirms the leader | 1 | `ReadQuorum` |
| Read: the round starts after the request | 1 | `ReadQuorum` |
| Read: the leader has committed an entry of its term | 1 | `LinearizableRead` |
| Read: a response covers only the reads before its request | 3 | `ReadQuorum` |
| Read: a response to an earlier process is ignored | 3 | `LinearizableRead` |
| Read: the index covers the commits before the request | 1 | `LinearizableRead` |
| Read: only a follower that forms a quorum with the leader is answered without a round | 73 | `LinearizableRead` |
| Membership: an election needs a majority of the old voters | 8 | `ElectionQuorum` |
| Membership: an election needs a majority of the new voters | 6 | `ElectionQuorum` |
| Membership: a commit needs a majority of the old voters | 7 | `CommitQuorum` |
| Membership: a commit needs a majority of the new voters | 6 | `CommitQuorum` |
| Membership: a change passes through a joint configuration | 7 | `ElectableLogs` |
| Membership: the joint entry is committed before the final one is appended | 7 | `ElectableLogs` |
| Membership: new voters are announced before the joint entry | 4 | `AnnouncedVoters` |
| Membership: a candidate uses its latest configuration, committed or not | 6 | `ElectionQuorum` |
| Membership: a truncation reverts the configuration | 3142 | `ElectionQuorum` |
| Membership: a deposed leader reports no cancellation | 20028 | `CurrentAssignment` |
| Membership: a replica answers a candidate that its log does not name (liveness) | 623 | `MajorityLiveness` |
| Membership: the announcement is committed before the joint entry is appended | 4 | `AnnouncedVoters` |
| Membership: a change is reported only after its commit | 4 | `CurrentAssignment` |
| Membership: a leader commits an entry of its term before it reports a change | 91 | `CurrentAssignment` |
| Membership: a snapshot holds the configuration at its own index | 8 | `CommittedSnapshot` |
| Membership: a majority saves the commit of a change before it is reported (liveness) | **none** | `VoterChangeTest` fails |
| Membership: a learner receives only committed entries (liveness) | 13081 † | `MajorityLiveness` |
| Rejoin: a disk without a marker is not trusted | 0 | `JoinBeforePromise` |
| Rejoin: every other voter answers | 0 | `CompleteQuery` |
| Rejoin: an answer carries the current nonce | 2 | `CompleteQuery` |
| Rejoin: the floor is not before the membership record | 3 | `StateMachineSafety` |
| Rejoin: only a prefix of the floor supplies the commit index | 132 | `StateMachineSafety` |
| Rejoin: the floor is copied | 3 | `ElectableLogs` |
| Rejoin: the highest term is adopted | 420 | `RestoredPromise` |
| Rejoin: no vote is given in the adopted term | 7 | `RestoredPromise` |
| Rejoin: no vote is given before the join | 0 | `JoinBeforePromise` |
| Rejoin: an answer includes unsynced entries | 623 | `RestoredPromise` |
| Rejoin: the voters of uncommitted configurations answer too | 6 | `CompleteQuery` |
| Rejoin: the peers, and not the local disk, say who the voters are | 6 | `CompleteQuery` |
| Rejoin: the membership record counts as committed | 7 | `ElectableLogs` |
| Rejoin: a replica that is no voter hears from a quorum that has joined | 194 | `CompleteQuery` |
| Rejoin: a copied log is checked against the previous entry | 4 | `StateMachineSafety` |
| Rejoin: an uncommitted removal of this replica is discarded (liveness) | **none** | `FloorTest` fails |
| Rejoin: announced voters answer too | 6 | `CompleteQuery` |
| Rejoin: an announced voter waits for every answer | 70 | `CompleteQuery` |
| Rejoin: no entry is acknowledged before the join | 2 | `JoinBeforePromise` |
| Rejoin: the source of a copy holds the floor | 46 | `CopiedPrefix` |
| Rejoin: copied entries answer the current request | 2 | `IllegalStateException` |
| Rejoin: the loss of a majority of logs waits for an operator | 17 | `ElectableLogs` |
| Rejoin: every voter saves an accepted loss before a lost one joins | 17 | `ReportedLoss` |
| Witness: a witness sends no snapshot (liveness) | **none** | `ReplicationTest` fails |
| Log: a write is synced before it is reported | 26 ‡ | `LogRecovery` |
| Log: a record with a wrong checksum ends the log | 43 ‡ | `IndexOutOfBoundsException` |
| Log: a log that lacks the marker's position has lost records | 43 ‡ | `LogRecovery` |
| Log: each segment repeats the term, the vote and the snapshot | 91 ‡ | `LogRecovery` |
| Log: a removed replica has to rejoin | 74 ‡ | `ElectableLogs` |
| Tasks: a send needs a valid lease | 8 ‡ | `FENCING` |
| Tasks: a new leader waits for the earlier leases | 23 ‡ | `FENCING` |
| Tasks: a lease counts from the proposal | 39 ‡ | `FENCING` |
| Tasks: a new leader waits for the lease's extension | 46 | `FENCING` |
| Tasks: a transfer revokes the unsent permits | 4 ‡ | `FENCING` |
| Tasks: the router reports an unanswered attempt as unknown | 5 ‡ | `DEFINITE_REFUSAL` |

## Takeover options

[Shortening the takeover](takeover.md) continues this comparison on real servers.

`make benchmark-raft`, in simulated time: round trips of 40, 60 and 80 ms, syncs of 2 to 8 ms, 8 shards under load, and 120 isolations of the leader. Each cell is the median and the maximum,
in ms after the failure, until the last shard has reached that phase. The failure timeout is 400 ms. Each row differs from the chosen design in the named point.

| Design | Campaign | Elected | Ownership committed | Elections for each shard |
|---|---|---|---|---|
| **Chosen** | 438 / 450 | 506 / 529 | **575 / 620** | 1.00 |
| Suspicion is shared only at the timeout | 468 / 481 | 538 / 567 | 608 / 655 | 1.00 |
| A pre-vote round at the timeout | 502 / 521 | 569 / 608 | 637 / 697 | 1.00 |
| Ownership is proposed after the term's first commit | 438 / 450 | 506 / 529 | 640 / 704 | 1.00 |
| No forwarding, handover afterward | 438 / 450 | 506 / 529 | 575 / 620 | 1.00 |
| *One follower lags by 100 ms:* **chosen** | 432 / 449 | 504 / 517 | **575 / 609** | 1.00 |
| Suspicion is shared only at the timeout | 462 / 481 | 538 / 558 | 608 / 653 | 1.00 |
| A pre-vote round at the timeout | 533 / 552 | 601 / 643 | 669 / 737 | 1.00 |
| Ownership is proposed after the term's first commit | 432 / 449 | 504 / 519 | 641 / 695 | 1.00 |
| No forwarding, handover afterward | 432 / 449 | 672 / 733 | 741 / 823 | 1.50 |

Early, unsolicited pre-votes gain 62 to 94 ms, and ownership in the first batch 65 ms. Forwarding gains nothing while the logs are equal, and 166 ms when the successor lags.
The rejected designs are the patches in `election-designs.txt`.

False takeovers are the elections of one idle shard in 30 minutes, with 20 ms of jitter on links that retransmit like TCP. In the last column, each server pauses for up to 300 ms every 10 s.

| Failure timeout | Ownership committed | False takeovers at 1% loss | At 5% loss | With pauses |
|---|---|---|---|---|
| 150 ms | 325 / 367 | 1 | 65 | 109 |
| 200 ms | 376 / 414 | 0 | 27 | 78 |
| 300 ms | 477 / 520 | 0 | 18 | 16 |
| **400 ms** | 575 / 620 | 0 | 0 | 0 |
| 500 ms | 677 / 716 | 0 | 0 | 0 |

400 ms is the shortest of these without a false takeover, in one run for each cell. The times omit CPU time, the send lease and the loading of owners, which only a real cluster can show.
