# N38: One shard retained a server's whole log

The tester of server leads saw 40 snapshot intervals on a server with one idle shard, and 22 on one with an unreadable store file.

**Cause.** Segments are deleted in order, and a shard that is stopped, or whose peers save no snapshot, releases no entry.

**Fix.** Once the log exceeds three intervals and less than half of it is retained, `EntryRelocator` copies the entries of the oldest shards to
its end. The copies have their own record types, so a crash during a relocation truncates nothing.

**Test.** `LogDamageTest.boundsLogWhileOneShardReleasesNothing` and `retainsEntriesAfterCrashAtEveryStepOfRelocation`. `StoppedShardTest` covers running journals.
All three fail once the relocation is disabled.

**Cost.** Relocated entries are written again.

Rejected by reasoning: asking the peers for a snapshot. That does not help a stopped or leaderless shard.
