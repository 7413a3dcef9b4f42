# N3: a source deleted its data although the target had no state

- **Found:** The operations tester killed the target during its checkpoint download, and the move completed.
- **Cause:** `VoterReplacement` checked only reachable voters, and the source deleted its replica as soon as the move had ended.
- **Fix:** While the source is reachable, the target must confirm its copy. If an operator drains or removes that target, the move ends with the other two copies, so that the next move can replace it. Independently, a source deletes a store only after all three voters have confirmed the state and the histories. That covers a source that was only restarting.
- **Test:** `MoveRedundancyTest.waitsForTargetThatDiedWithoutState` and `MembershipChangeTest.keepsDataOfSourceUntilEveryVoterHasConfirmedItsCopy` failed before the fix. `MoveFaultTest` stops each of four participants at each of four stages, and then erases a region.
- **Cost:** A source keeps its disk space while a voter is down. A server that is removed meanwhile never deletes its stores.

Requiring all three voters for the end of a move was rejected: a removal must work while a region is down (OPS6).
