# The membership could not change after shard 0 had lost a version

**Found by** the storage tester.

**How it showed.** One voter of shard 0 was down during a membership change, and the other two then lost their logs. After `accept-data-loss`, every
`add-node` got 503, "The membership keeps changing".

**Cause.** A member retained the newer version in its `membership` file. `MembershipClient` proposed that version plus 1, and `MembershipApplier`
accepts only the saved version plus 1.

**Fix.** A linearizable read returns an older version than the reader knew only after a loss. The reader then saves the membership that it knows under
each missing version. All servers already act on that membership, because they adopt the highest version.

**Rejected.** Accepting any higher version in the applier, which would change how existing entries apply.

**Test.** `DataLossRecoveryTest.addsNodeAfterAcceptedLossOfMembershipChange` failed before the fix.

**Cost.** One commit for each lost version. A lost version that returns only after further changes still [replaces them](T-returned-disk.md).
