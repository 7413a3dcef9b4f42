This describes commit 86bc872. The flag for lost records and the operator's acceptance ship. Markers have no ID, and the [lineage](raft-driver.md#the-switch) replaced the rules for a store that outlives its log.

# More than one lost disk, and restored copies

## Problem

The [rejoin floor](rejoin.md) covers one lost disk. Beyond that the cluster carried on as if nothing had happened:

- With b down, a and c committed and both lost their disks. All three became ready on b's old log, and a capture was sent again.
- Copies of all three servers were restored. Nothing distinguishes that from a power loss, and tickets were issued again.

## Detecting two lost logs

A replica records in its log that it found the log empty, damaged or behind its marker, until it joins. Two such voters both wait for an operator.

- **Rejected: keep the flag in the marker only.** After a reboot, a half-copied log would look like an intact one.
- **Rejected: treat an empty log as lost.** A voter of a new shard can have joined and voted without holding an entry.
- The two ends of a replica move are exempt. They are in no majority together, and one region's loss takes both.

Whichever replica leads next must know of the loss before it sends anything.

- **Rejected: the accepting replica appends an entry.** Two that accept at once could write different entries with one term and index.
- **Rejected: the leader asks its peers at each election.** That adds a round trip to every takeover.
- **Chosen: the acceptance is a term, which every voter saves before a lost one joins.** A leader whose last applied entry is not from a later term journals the loss first. Nothing has to be cleared.

## Detecting a restore

- **Rejected: pass "joined without proof" along in the rejoin answers.** A replica that has joined vouches for the next one, and a process restart would drop the doubt.
- **Chosen: each marker has a random ID, and entries record the three IDs.** An ID that is unchanged proves that this disk has been in use since that entry.

Two proofs are needed, not one, because a replica that was down can have a current disk and still lack what the other two committed.
Without them, a log older than 10 minutes may be a copy. A shorter power loss recovers without an operator.

## What a surviving task may do

In the lost writes it may have sent any of its remaining effects. So each gets one uncertain attempt that dates from the last surviving entry, and the
existing rules for unknown outcomes do the rest: resend within the key retention, query, or list. A separate "held" state was not needed. The hold is the same
attempt, which the operator's confirmation removes. Effect keys derive from the task and the step, so they are the same as in the lost writes.

The audit found that a survivor's signal wait timed out during the hold, and that it compensated although its lost future had captured. Timeouts now wait for the decision. Sleeps do not, so
that tasks whose calls are safe keep running.

Epochs skip 2^24, so that a provider that fences on `Baton-Owner-Epoch` accepts the new calls.

## One confirmation, one boot

- **Rejected: `--confirm-disk-current` takes the boot ID.** It breaks the documented command.
- **Chosen: the option counts only if the previous start lacked it,** which a file in the data directory records.

Accepting a loss is a request and not an option, because that file would be lost with the disk.

## A store that outlives its log

The eighth audit found, by reading, that a replica with a damaged log kept a store with the lost writes after the loss was accepted. It then skipped the new entries
with the same indexes. In a test, the shard committed nothing more. After a join with a damaged log, a replica now discards a store that is ahead of the recovered log,
or whose last index has an entry of a later term there. The test covers the first case. A crash between the join and that check would still skip it.

That check ran only in the start that joined, so a crash between the join and the deletion skipped it. The store now saves the term of its applied index, and each start compares both with the log.
A checkpoint could be ahead of the receiver's log, so it now counts as installed only once that log has its last entry.

That comparison misses two cases, in which a checkpoint replaced the state but kept the histories with their lost events: the log has released the store's index, or the lost events
were [appended ahead of it](write-behind.md). So a replica now discards a store from before the accepted loss when it imports a checkpoint. The new store saves the loss's term,
so each replica copies all histories at most once for a loss. `RejoinTest` covers the first case.

- **Rejected: compare the store's applied term with the loss's term.** Lost entries can have a later term than the surviving log.
- **Rejected: discard the store at the join.** If the survivor is a witness, that store is the only state.

Two cases are left, found by reading. If no reachable peer has every history, the import keeps the local ones, which may be the last copy. And a store with lost events ahead of its applied index
can supply them to a peer's backfill until its own replay has replaced them.
