# N32-server: a leader that could not work kept its shards

- **Found:** Several testers: no worker reached the leader, its disk reads or standard error blocked, or its large frames were dropped.
- **Cause:** Heartbeats alone kept the leadership, and every handover needed the shard's thread. Logging was synchronous.
- **Fix:** A leader that has applied no entry for 15 s stops its heartbeats and vote requests for 5 s, from another thread, so its peers elect a leader. A replica whose thread is blocked stays suspended. Nothing moves if the peers are blocked too. A server hands its shards over if a peer has had workers for more task types for 5 s. A server logs through a bounded queue.
- **Test:** `BatonServerTest.losesShardsAndReadinessWhileShardThreadsAreBlocked` and `HandoverPlannerTest.evacuatesLeaderThatNoWorkerReaches` failed before the fix. Also `StallDetectorTest` and `AsyncLoggingTest`.
- **Cost:** Such a takeover takes about 20 s. Log lines are dropped when the queue of 8,192 fills, and a crash can lose the last ones.

A server without workers stays ready, because it still serves every request.
