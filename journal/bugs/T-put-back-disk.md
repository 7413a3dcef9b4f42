# A current disk that was put back counted as lost

**Found by** the operator tester.

**How it showed.** Two of four servers started with empty directories. One got its disk back, as the runbook says, but their common shard still waited
for `accept-data-loss`.

**Cause.** Another shard had joined from the empty directory, so the marker described that log. The real log then failed the marker for all shards.

**Fix.** The marker retains the sync point of the log that was replaced, and flags the shards that have not joined since. With an intact log that
holds this point, those shards rejoin as after a reboot.

**Test.** `LogDamageTest.reportsLossOnlyForShardsThatJoinedWithAnotherLog` failed before the fix.

**Cost.** Up to 84 more bytes in the marker. Only the last replaced log is recognized.
