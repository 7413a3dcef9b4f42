# K53: A rate limit is exceeded within one second (open)

- **Found by:** the promise auditor.
- **Symptom:** A recorder that often stalled saw 28 calls in one second at a limit of 20, and never over 100 in 5 s.
- **Cause:** A request counts for 1.07 s from its write. If a slow provider stalls before it reads, the delayed requests and later ones arrive together. The gateway cannot tell that delay from normal latency.
- **Fix:** None.
- **Tests:** `ClusterRateLimitTest.holdsLimitAtSlowProviderThatPauses`, an expected failure.
- **Cost:** None.
- **Failed attempts:** Counting every request until one second after its reply passes that test. A simulated backlog then gets 78% of the limit at a median latency of 200 ms, and 53% at 700 ms, where over 90% is promised. That would slow the resolution of unknown outcomes after every outage, while an excess costs a 429 and a resend.
