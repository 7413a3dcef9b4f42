# K21: a slow server kept its shards (partly fixed)

- **Found by:** the stress tester, who limited one server to 2 of its 8 cores at full load. Its calls were up to 59 s late, and it kept or regained its shards.
- **Cause:** `HandoverPlanner` had no rule for a server that is slow but makes progress. [N32](N32-server.md) covers only one that makes none for 15 s.
- **Fix:** each server publishes its mean thread lag and commit latency once a second. `SlownessDetector` marks it as slow after 8 s in which it alone is delayed.
  It then hands over one shard a second, and only to fast and stable servers. It gets none back until its own delays have ended and the usual hold-down has passed.
- **Tests:** `HandoverPlannerTest.evacuatesSlowServerUntilItHasRecovered`,
  the five tests after it, which show when nothing may move, and `ShardThreadTest`. The thresholds were not measured at full load.
- **Cost:** a server that is slow only while it leads is tried again, at intervals that double to 80 s. Nothing is detected while a ready server runs an earlier release.

| Rejected | Reason |
|---|---|
| The detector of 86bc872, which reacts within 1 s | Its runs moved up to 100,912 tasks in a general overload. |
| The delay of calls as a signal | It includes the wait for a provider's rate limit. One task with many limited calls would make each of its leaders slow in turn. |
| Ending the slowness when the peers become busy | They are busy with its shards, and would return them. |

**Open.** A server keeps its shards if its calls are late while its threads and commits are fast, as with a slow path to a provider. `HandoverPlannerTest.evacuatesServerWhoseCallsAloneAreLate` is expected to fail.
Nothing moves either while its peers are not fast.

[Placement](../placement.md) has since replaced this detector, and covers both cases.
