# A restore of copies from both sides of a move could not be accepted

- **Found by:** the operator tester.
- **Symptom:** one server's copy was from after a move, and the others' from before it. The shard had no leader, and `accept-data-loss` reported it as unreachable at every repetition.
- **Cause:** the later copy's membership named a move that no log had. [That loss](T-loss-after-missed-move.md) could be accepted only if two voters reported lost records,
  which a copy that is restored with a reboot does not.
- **Fix:** if every assigned voter has answered and none has the move, those that have not joined count as lost, and wait for the acceptance.
- **Test:** `MoveAfterLossTest.continuesFromCopiesOfVotersThatPrecedeTheAssignedMove` failed before the fix.
- **Cost:** none.
