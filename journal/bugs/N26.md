# N26: a server was ready with a stalled disk, or without a state

- **Found:** The replication and operations testers.
- **Cause:** `NodeMonitor` kept a replica's first successful read for good, and recorded one for a move's target without making it.
- **Fix:** A replica that has applied no entry for 15 s is not ready, and must catch up again. An idle shard commits every 2 s. A target makes the same read as any replica, and a witness is never ready once its move has ended.
- **Test:** `BatonServerTest.losesShardsAndReadinessWhileShardThreadsAreBlocked` failed before the fix. Also `StallDetectorTest`. No test in the project covers the readiness of a replacement without a state.
- **Cost:** A stall shows after up to 15 s.
