# Lineage: telling a returned disk from a current one

## Problem

After a restore or an accepted loss, terms and indexes are used again. Release 0.1.0 inferred from loss terms, 16 term starts, log comparisons and timestamps whether a disk
held writes that had been given up. [That evidence could be missing](T-returned-disk.md), and three separate conditions deleted a store. Empty logs also counted as a new shard, whatever had been there before.

## Rule

- A `Configuration` includes a `Lineage`, the list of the log's branches. Configuration entries, snapshots, stores, assignments and messages therefore carry it.
- A shard's first leader starts a branch with a random ID. So does the first leader after a majority has rejoined, a loss was accepted or a disk was confirmed.
  The rejoining replicas save that cause as `LossTerms`, and their votes carry it, so every later election learns of it.
- Two positions *conflict* if their lineages show that no log holds both. Replicas whose committed positions conflict ignore each other.
- A replica that conflicts with a majority of the assigned voters stops, if those have joined, agree with each other and have a branch that it lacks. Its store is set aside, and it copies the shard again.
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

The simulation had missed 11, because it returned one disk at a time, and I had taken any majority for current. The price of the fix: a disk that returns while another voter reboots waits for the operator, as in 0.1.0.
Without markers, that looks the same as two returned disks beside a current one.

Another wrong guess: the rule that refuses a vote to a candidate that excludes a committed entry looked redundant, because the vote's own header deposes that candidate.
Without it, a vote acknowledged an entry that the voter did not hold. It stayed.

## The first start

Servers of one configuration file, all erased and reached by no member, have exactly the inputs of a first start ([N6](N6.md)). So only the file can make the difference, and the core cannot.
What the core ensures is that creating a shard is a statement that a server saves once, and never an inference from empty logs. Two clusters that were created from one file
have different first branches, and never exchange an entry.

## Limits

- **A wrong marker is detected only by a conflict.** A replaced machine that returns with its marker is trusted if its copy merely lags, or if it meets only replicas that have not received the branch.
  The simulation showed the second case with a removed voter that had not been deleted yet, and now excludes both.
- **A conflict without a majority needs an operator,** who erases the disk that was given up: for example a returned disk, a current one and an empty one. Two replaced machines that return with their markers are a quorum, and serve their lost writes meanwhile.
  If they start a branch of their own, the current replica yields to them.
- **Until the branch is committed, a returned disk can still win.** No write has been acknowledged by then.
- **Copies from both sides of a move that the membership has not recorded** can form two groups, whose quorums do not intersect. The side without a majority of the assigned voters is set aside
  once they exchange messages, with whatever it has acknowledged. One seed elected two such leaders. The seeds with a loss replace one voter at a time, and never restore a membership that is older than a log.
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


