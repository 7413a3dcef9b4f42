# The membership cannot change after shard 0 has lost a version

- **Status:** open.
- **Found by:** the storage tester.
- **Symptom:** one voter of shard 0 was down during a membership change, and the other two then lost their logs. After `accept-data-loss`
  the servers are ready, but every `add-node` gets 503, "The membership keeps changing". Drains, removals and moves use the same code.
- **Cause:** a member retains the newer version in its `membership` file and gossips it. `MembershipClient` proposes the local version plus 1,
  and `MembershipApplier` accepts only the saved version plus 1.
- **Rejected fixes (not implemented):**
  - Accepting any higher version in the applier changes how existing log entries apply, so it requires an entry format.
  - Letting the client save its local version again is unsafe if the member with that version returns after the cluster has made other moves.
    It would overwrite the assignments with voters that the Raft groups do not have. A version number cannot distinguish the two histories.
- **Test:** `DataLossRecoveryTest.addsNodeAfterAcceptedLossOfMembershipChange` is expected to fail.
