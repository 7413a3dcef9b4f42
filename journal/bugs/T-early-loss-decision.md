# A decision right after a restore was reported as complete, but decided nothing

- **Found by:** the operator tester.
- **Symptom:** `accept-data-loss` returned no shards and no error while the servers started. Calls then stayed held, and `cluster status` said `healthy`.
- **Cause:** the endpoint skipped a shard whose summary showed no suspected loss, although the new leader had yet to commit it. Only a metric showed the hold.
- **Fix:** the decision is submitted to every shard whose format has that command, and so follows the leader's first entry. `cluster status` counts the shards that wait.
- **Test:** `OperatorApiTest.decidesLossThatTheSummaryDoesNotShowYet` and `countsShardsWithUnconfirmedDisks`, and `ClientCommandsTest.clusterStatusCountsShardsWithUnconfirmedDisks`.
  With the endpoint's change reverted, both cases of the first test whose format has the command fail, because nothing is submitted. The two tests of the count were not run against a revert.
- **Cost:** one log entry for each shard and decision.
- **Not covered:** a shard that is still in log entry format 3, because its other replicas may be unable to apply the decision. Repeat the command if `cluster status` shows such a shard.
