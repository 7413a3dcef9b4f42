The rules ship. The figures and the remarks on the library are from release 0.1.0, before [the switch](raft-driver.md#the-switch) to `baton-raft`.

# Joining before the state is copied

## Problem

Apply needs every remembered task ID, an estimated 200 GB at peak with the default retentions. A replica copied all of it before it joined, so after the loss of a disk
the cluster tolerated no other failure for about 70 minutes.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Apply with an incomplete index: the leader journals its lookups, or the replica asks a peer | Changes the hot path and every applier. One omission is a silent divergence, and the replica still could not lead. |
| Copy the live tasks, join, and apply once the index is complete | The live tasks are useless without the index, so that copy adds no fault tolerance. It also fixes the checkpoint's index for all shards at once, and so pins 70 minutes of log. |
| **Join with the end of the log alone, as a witness** | Chosen. Surviving another loss takes one replica with the state and a quorum with the later entries. No applier and no stored format changed. |

The witness runs an ordinary Raft node whose state machine skips entries. It downloads a checkpoint meanwhile, replays its own log from there, and switches to live delivery
without restarting the node. The library's apply thread could not do that replay: a follower refuses entries once 40 MiB of them are unapplied.
The receiver now keeps the entries that follow a checkpoint, so the sender's reservation and its flush before each checkpoint are gone.

A witness must be able to win an election, because it can hold the only reachable copy of an acknowledged entry. It proposes nothing, and hands over to the first follower
that is current and has a state. Followers mark themselves as witnesses in their responses, so no leader hands over to one.

## An acknowledgement no longer implies a second copy of the state

Each of these could lose data with one lost disk or none. The first was found by reasoning, and the others by failing tests.

| Sequence | Rule | Test in `WitnessTest` |
|---|---|---|
| A and witness C commit while B is down. A truncates. B returns and gives up its state for a checkpoint, which leaves A's as the only one. | An entry is released only once two stores hold its result (`LogRetention`). | `retainsEntriesUntilSecondStoreHoldsThem` |
| A then loses its disk and rejoins at C's snapshot. B takes that snapshot from A, and all three are witnesses. | Only a replica with a state hands out a snapshot descriptor. A refused replica tries the other peers' logs. | The same |
| C has its state, so the entries are released. The tasks that finished in them have their histories on A alone until the backfill ends, hours later. | Those histories are copied first, and the store counts only afterward. | `retainsEntriesUntilHistoriesThatFinishedInThemAreCopied` |

The second rule caused a deadlock. A rebooted replica whose peers were all behind its snapshot used to wait until they had copied its state, which a witness cannot supply.
It now asks the voters that its own log names, and joins.

The price is disk space: the log grows for as long as one replica is down and another is a witness. Before, the shard was unavailable for that time.

## Moves

The target of a move receives no entries until it is a voter, so its log would be useless after a long download. It therefore becomes a voter first. The source keeps its store,
and serves it, until the target has its state. A dead source has nothing to keep, so that move ends at once and the server's other shards do not wait.

## Measurement

One shard, three journals in one process with an in-memory network, on 2 shared cores. Index records have 130 bytes. Each cell is the range of three starts with an empty disk.

| Index records | Votes after, at commit 8239217 | Votes after, as a witness | Serves reads after |
|---|---|---|---|
| 1,000 | 95 to 155 ms | 90 to 144 ms | 0.19 to 0.25 s |
| 1,000,000 | 1.8 to 3.4 s | 29 to 56 ms | 1.1 to 1.8 s |
| 5,000,000 | 7.6 to 12.5 s | 47 to 53 ms | 7.9 to 8.4 s |

The first row ran in a cold JVM. No run had an index of the full size, or timed a takeover through a witness.

Three scenarios ran once each at commit 90e287f, on 2 cores that other work also used, with load averages of 11 to 43. **All three failed on time limits**, and no earlier commit was compared.

| Scenario | Failure | Observed |
|---|---|---|
| `empty-disk` | Calls were late until 24 s after the return (limit 10 s) | No violation. All 24 shards voted 4 s after the server had started, and had their state 7 s later. The crash of another region was then survived. |
| `replace-server` | Takeovers of 14 to 34 s, the first before any move | No violation. All 12 replicas were rebuilt. |
| `grow-and-shrink` | The moves had not ended with the load, so no record was checked | 66 moves ended. The cluster had refused 6,101 starts before the first. |

The simulation has witnesses that skip entries, win elections, hand over and replay. Its log is never truncated, so only `WitnessTest` covers the rules for releasing entries.
The first and third rule above, and the retention of entries during a download, were each removed, and the corresponding test failed.
