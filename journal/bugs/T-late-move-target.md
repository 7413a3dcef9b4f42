# A restored move target that started last made a voter delete its store

- **Status:** partly fixed.
- **Found by:** the storage tester.
- **Symptom:** the voters continued from copies that preceded a move. Its target then started from a later copy, and was refused, but had spread its membership.
  The source, which was still a voter, deleted its store, and the shard did not survive the loss of another region.
- **Cause:** the source accepted the target's copy by its log index alone, which the restored shard had used again. Nothing compares a joined shard's voters with the membership.
- **Fix:** a copy counts only if its own log names its node as a voter.
- **Test:** `MoveAfterLossTest.retainsSourceIfLogOfTargetLacksTheAssignedMove` failed before the fix.
- **Cost:** none.
- **Open, as T-returned-disk:** the membership still names the wrong voters (`reportsOrRepeatsAssignedMoveThatJoinedVotersLack` is expected to fail).
  No fix was attempted. A leader would have to change its voters from a membership version that no log of shard 0 holds, and a lagging version must never cause that.
