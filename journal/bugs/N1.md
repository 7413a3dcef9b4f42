# N1: A log without its first segment voted

The replication tester and the tester of reports deleted the oldest segment of a stopped server. It voted at once, completed tasks became 404, and
captures were repeated.

**Cause.** Recovery took the first file that existed as the start of the log. The marker recorded only the end.

**Fix.** `log/bounds` records the range that the segments must cover. Its start is synced before a segment is deleted. A log that does not cover it,
or whose bounds are missing or damaged, has lost records. As a last guard, a follower stops for good if a leader conflicts with an entry that it knows
as committed.

**Test.** `LogDamageTest.requiresRejoinAfterLossOfSegmentsBeforeOneWithoutEntries` failed before the fix.
`RejoinTest.stopsReplicaWhoseCommittedEntryTheLeaderLacks` covers the guard. `FileDamageTest` deletes, truncates, corrupts and rolls back each kind of
log and store file.

**Cost.** Data directory format 5, one more unsynced write for each log sync, and one more sync each second.

The guard knows only the commits since the Raft node started, and its snapshot. The applied index of the store is no substitute, because a checkpoint
can be ahead of a log with a stale tail.

Rejected by reasoning: keeping the start in the marker, which a reboot deletes, or in the last segment, which cannot show its own loss.
