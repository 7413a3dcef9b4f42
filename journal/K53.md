# K53: A rate limit is exceeded within one second (open)

- **Found by:** the promise auditor.
- **Symptom:** A recorder that often stalled saw 28 calls in one second at a limit of 20, and never over 100 in 5 s.
- **Cause:** A request counts for 1.07 s from its write. If a slow provider stalls before it reads, the delayed requests and later ones arrive together. The gateway cannot tell that delay from normal latency.
- **Fix:** None.
- **Tests:** `ClusterRateLimitTest.holdsLimitAtSlowProviderThatPauses`, an expected failure.
- **Cost:** None.
- **Failed attempts:** Counting every request until one second after its reply passes that test. A simulated backlog then gets 78% of the limit at a median latency of 200 ms, and 53% at 700 ms, where over 90% is promised. That would slow the resolution of unknown outcomes after every outage, while an excess costs a 429 and a resend.

A second attempt counted each request until one second after the next reply to any request, which shows that the provider is running. It failed both ways in a simulated minute:

| Provider | Limit | Share of the limit used | Most arrivals in a second after a stall of 500 ms |
|---|---|---|---|
| Log-normal latency, median 700 ms | 20, 500 | 90%, 93% | 26, 690 |
| Constant latency of 700 ms | 20, 500 | 59%, 59% | 20, 500 |
| Constant latency of 2 s | 20, 500 | 33%, 33% | 20, 500 |

Earlier requests are still answered while new ones are held up, so their replies prove nothing. Only a request's own reply bounds its arrival, and a request that
waited 500 ms before it was read looks like one that took 500 ms longer to process. A sender that never exceeds the limit therefore gets at most 1/(1 + latency in seconds) of it.
