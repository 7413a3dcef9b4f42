# T-leader-without-inbound: a leader whose peer port accepted no connection kept its shard

- **Found:** The operations tester. The other regions refused every start, and stayed ready.
- **Cause:** Its heartbeats used its own connections, while forwarded requests could not reach it.
- **Fix:** A replica that reaches both peers, but has had no status from either for 15 s, suspends its leadership as in [N32](N32-server.md), and is not ready.
- **Test:** A case of `StallDetectorTest`, which covers the decision only.
- **Cost:** None.
