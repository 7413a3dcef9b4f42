# A disk with writes that were given up returned to the cluster

- **Status:** partly fixed.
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
- **Open:**
  - A disk that returns with its marker joins without a query, as a restart during an outage must (`ReturnedDiskTest.refusesDiskThatReturnsWithItsMarker`).
  - After a restore, a disk that returns while the other servers reboot too is refused only if the logs overlap in one term.
  - Its `membership` file replaces later changes that have a lower version (`DataLossRecoveryTest.retainsMembershipChangeWhenLostVersionReturns`).
