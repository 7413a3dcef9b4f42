# K33: nothing reported the tasks that need an operator

**Found by** a trial as a new user.

**How it showed.** `cluster status` said `healthy`, and no alert fired, while tasks were suspended, a compensation had failed or effects conflicted.

**Cause.** A shard counted only live tasks and unresolved effects.

**Fix.** A shard's summary counts those too. `/v1/providers`, `/metrics`, three alerts and the text of `cluster status` show them.

**Rejected.** A failing exit code: a rolling restart waits for it, and one suspended task must not hold that up.

**Test.** `ShardSummaryTest` and `ClientCommandsTest.clusterStatusNamesWhatNeedsAnOperator`.

**Cost.** Each summary query visits the shard's live tasks and scans its conflicts.
