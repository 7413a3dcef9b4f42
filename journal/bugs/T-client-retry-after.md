# T-client-retry-after: one proxy's `Retry-After` ended the client's failover

- **Found by** the client tester.
- **Symptom.** The first URL was a load balancer that answered 503 with `Retry-After: 60`, and the other servers were paused for 8 s. `startTask` threw `UNAVAILABLE` after 5.3 s instead of trying for 30 s.
- **Cause.** A request kept one delay for all servers, and ended if that delay exceeded its remaining time. The CLI uses the same code.
- **Fix.** The delay is kept for each server, which is skipped until it has passed. The request ends early only if every server's delay exceeds the remaining time.
- **Test.** `BatonClientTest.appliesRetryAfterOnlyToTheServerThatSentIt`, which failed first.
- **Cost.** While one server is overloaded, an unreachable one is retried after up to 0.5 s instead of 1 s.
