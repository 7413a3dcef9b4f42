# N5: A repaired record cut the log at the next start

The replication tester changed one byte of a record. The replica copied the entry again, but its next restart deleted every later write.

**Cause.** The repair only appended a truncation. Recovery still stopped at the damaged bytes.

**Fix.** `SegmentRepairer` first has every shard discard its damaged entries. It then appends each vote, snapshot and range of entries again, and
overwrites the damage with padding. The padding names the position of those records, so a log that later loses them ends at the padding.

**Test.** `LogDamageTest.retainsLaterWritesAtRestartAfterRepair` failed before the fix in all six cases, which include damage across several shards.

**Cost.** A repair starts at least one segment and rewrites the damaged one. A crash before it ends still cuts the log, and the replica then waits for
its peers.

Rejected by reasoning: overwriting only the entry that was read. A bad sector also takes neighbouring records, which no read finds.
