# A disk with writes that were given up returned to the cluster

- **Status:** fixed by the [lineage](../raft-driver.md#the-switch), and the nine expected failures now pass or have a replacement. The rest describes release 0.1.0, whose inferences it replaced.
- **Found by:** the storage tester, and the operator tester for the overwritten writes.
- **Symptom:** a server restarted with its original disk after `accept-data-loss` or a restore of older copies, and returned the steps of lost tasks for new tasks.
  Once such a disk was refused, a rebooted peer still took its log as the floor, and replaced acknowledged writes.
- **Cause:** terms, indexes and task instances are used again after a loss. Raft compares only terms, and a checkpoint import retained every local history.
- **Fix:**
  - A rejoining replica refuses its disk if a peer has continued after an accepted loss that the disk does not record, if a peer has another entry with the same term and index,
    or if it has a commit or a term that neither of two current peers has.
  - A refused replica answers no rejoin or copy request. A peer also refuses the answer of a disk that predates an accepted loss.
  - An import retains only finished histories, and only if the sender's index has the last of them, with the same time and instance.
- **Tests:** `ReturnedDiskTest`, `RejoinTest.refusesDiskFromBeforeAcceptedLossUntilItIsErased` and `takesNoFloorFromDiskThatPredatesAcceptedLoss` failed before their fixes.
  The first versions of the last two passed without them, because the old disk had neither the highest term nor only indexes that the peers had released.
- **Cost:** a rejoin reads a few entries from each peer, and an import scans the queue of finished tasks once. A peer that reboots waits until the refused disk is erased.
  A harmless copy from before an acceptance is refused too.
- **Rejected fixes:** deleting a refused disk automatically cannot be undone if the condition is wrong. A restore cannot be recognized by its term, which the lost writes have used too.

## A returned marker, peers that reboot too, and the membership file

- **Cause:** a disk with its marker joined without a query. Logs that did not overlap in one term could not be compared. Membership versions are used again after a loss.
- **Fix:**
  - Each replica saves the first committed entry of its last 16 terms: term, index, previous term and the checksum of the first data entry. These and the snapshot
    are in every position answer. Two disks conflict if no single log can hold the positions of both. An old or lagging disk holds a prefix, so it never conflicts.
  - A conflicting answer does not count. A replica refuses its own disk only if two joined peers conflict with it.
  - A replica with a marker waits at the start of its process for one answer without a conflict. It needs one peer for a quorum anyway.
  - Each membership change has a time above that of the version before it, and the later time wins. Without a loss that is the order of the versions, whatever the clocks show.
    The leader of shard 0 compares each version that it adopts with the saved one.
- **Tests:** `ReturnedDiskTest.refusesDiskThatReturnsWithItsMarker`, `refusesDiskThatReturnsWithItsMarkerAfterAcceptedLoss`, `retainsNewWritesIfDiskReturnsWhileItsPeersReboot`,
  `CommitEvidenceTest`, `DataLossRecoveryTest.retainsMembershipChangeWhenLostVersionReturns` and `LocalMembershipTest`.
  `MembershipTest.restartsWithMarkerWhileOnlyUnknownVoterRuns` shows that the answer can come from a voter that the replica does not know yet.
- **Cost:** one round trip at a restart, one log record for each term and replica, and one read for each membership version. The new fields are optional, so no format version changes.
- **Failed attempts:** saving only the current term's start missed the terms through which a replica catches up. The times alone did not suffice
  when the proposer stopped before any peer had learned of its change.
  A term start outlived its entry if only the last segment remained (`LogDamageTest.dropsTermStartWhoseEntryIsLost`).
- **Rejected:** an identifier for each recovery, which every voter must hold. A move's target or a server of an older release can lack it, so its absence would refuse current disks.

## Open in release 0.1.0

- The evidence must exist on both disks. It is missing if the one peer that answers has missed every write since the restore
  (`ReturnedDiskTest.refusesDiskWithMarkerWhoseOnlyPeerHasMissedEveryNewWrite` is expected to fail), or if there has been none (`refusesDiskThatReturnsWithItsMarkerBeforeAnyNewWrite`).
  It can be missing on a disk of an older release (`refusesDiskOfReleaseWithoutTermStartsThatReturnsWithItsMarker`), or 16 terms after the restore
  (`LogDamageTest.retainsTermStartAfterSixteenFurtherTerms`, which shows only that the evidence is dropped).
  Waiting for both peers would stop a shard whenever a server restarts during an outage.
- A process that ran on, cut off, while another server took its name makes no query (`ReturnedDiskTest.refusesDiskOfProcessThatWasCutOffDuringRestore`).
- A lost membership version still wins if its proposer's clock was ahead of the later changes, or if those were made by an older release
  (`LocalMembershipTest.prefersSavedChangeToLostVersionWhoseClockWasAhead` shows the first case).
  Otherwise the returned server can still show it, and be ready, until it has exchanged memberships with a peer. Its test waits for that.
- A restored store that the log has passed is retained on a move's target (`NewerStoreTest.deletesNewerStoreOfMoveTargetThatLogHasPassed`), while a peer rejoins
  (`deletesNewerStoreThatLogHasPassedWhilePeerRejoins`), and if no peer has a complete copy [that can catch up](T-deleted-current-store.md). The last case has no test.
