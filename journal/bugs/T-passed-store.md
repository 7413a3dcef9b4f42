# A restored store with lost writes was retained once the log had passed it

- **Status:** partly fixed.
- **Found by:** the storage tester.
- **Symptom:** a copy of a running server was restored after its peers had continued. It answered 404 for acknowledged starts, and 200 for lost tasks.
- **Cause:** the store was compared with the log only after the copy of the floor. By then the log had passed its applied index, so it skipped the new entries.
- **Fix:** a store that is ahead of its own log is deleted before that copy. Both other voters must have joined, and one must report a complete state and history,
  so the store is not the only copy. It is retained if no voter records a possible loss, or if the replica has already joined in this process.
- **Test:** `NewerStoreTest.deletesNewerStoreOnceLogOfTwoVotersHasPassedIt` failed before the fix.
- **Cost:** in a shard that records a possible loss, a valid store that is ahead of its log at a start, as after log damage, is copied again.
- **Rejected:** comparing terms, because a restored cluster uses them again.
- **Open, as T-returned-disk:** the store is retained while a peer rejoins too (`deletesNewerStoreThatLogHasPassedWhilePeerRejoins` is expected to fail),
  while no peer has a complete copy, and on a move's target. The store has no checksum of its entries, so nothing distinguishes it from a valid one, which may be the last.
