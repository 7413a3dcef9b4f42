# T-mixed-latency-rate: a backlog gets 60% of the rate limit if some replies are slow (open)

- **Found by:** the tester of the recorded runs.
- **Symptom:** With a quarter of the replies taking 2.5 s and the others immediate, a backlog got 59 to 60% of the limit. It got 93% if none or all were slow.
- **Cause:** At a provider that is usually fast, `SendWindow` takes a late reply for a possible late arrival, and counts the request until 1 s after that reply.
- **No fix was tried.** The gateway cannot tell slow processing from a late arrival, and counting such requests for less time would widen [K53](K53.md).
- **Test:** `ClusterRateLimitTest.givesBacklogNinetyPercentIfEveryFourthReplyIsSlow` is expected to fail.
