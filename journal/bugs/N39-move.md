# N39-move: a slow voter blocked a move

- **Found:** The tester of the server leads, with syncs of 2 s under load.
- **Cause:** Each position query waited up to 1 s for the sync of the newest entry.
- **Fix:** Only a rejoin's queries wait for that sync. The change is part of the rejoin fix of N39.
- **Test:** `MoveRedundancyTest.completesMoveUnderLoadWhileAnotherVoterSyncsSlowly`, which was written after the fix.
- **Cost:** None.
