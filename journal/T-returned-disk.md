# A disk that returned after an accepted loss served lost histories

- **Status:** partly fixed.
- **Found by:** the storage tester.
- **Symptom:** a server restarted with its original disk after `accept-data-loss`. It became ready, and returned the steps of lost tasks for new tasks.
- **Cause:** task instances are reused after the loss. A checkpoint import retains the local histories, and the backfill counts them as complete.
- **Fix:** a rejoining replica with data refuses the answer of a peer that has continued after an accepted loss which the local disk does not record.
  It does not join, and logs that it needs an empty data directory. The check has no effect on a shard without an accepted loss.
- **Tests:** `RejoinTest.refusesDiskFromBeforeAcceptedLossUntilItIsErased` and `rejoinsAfterRebootAndLogDeletionThatFollowAcceptedLoss`.
  The first version of the former passed without the fix, so it now advances the peers past every index of the old disk.
- **Cost:** a harmless copy from before the acceptance is refused too. So is, after its next reboot, a move's target that was running but no voter yet at the acceptance.
- **Rejected fixes (not implemented):** deleting the store automatically cannot be undone if the condition is wrong. Skipping instances does not protect the histories of surviving tasks.
- **Open:** a restore of copies saves no accepted term in the log, so `RejoinTest.servesNoLostHistoryFromDiskThatReturnsAfterRestore` is expected to fail.
  The check is also skipped if the disk returns with its marker, or learns the accepted term from a peer that has no later entry yet.
  A refused replica still answers its peers' catch-up requests.
