# K38: A quiet log retained expired payloads

An audit found the payloads of expired tasks in all three logs of a quiet cluster.

**Cause.** Snapshots and new segments depended only on the growth of the log.

**Fix.** Every 10 minutes a server starts a segment, and each shard whose snapshot precedes the previous such segment saves a new one. The usual rules
then release the entries.

**Test.** `DiskFaultTest.deletesOldSegmentsOfLogThatHardlyGrows`, which fails once the fix is reverted. It calls the expiry itself, so the 10-minute schedule is not tested.

**Cost.** One flush of each quiet store every 10 to 20 minutes. Entries are still retained for a replica that is down, and RocksDB frees expired
values only when it compacts.
