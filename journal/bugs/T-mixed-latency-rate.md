# T-mixed-latency-rate: a backlog gets 60% of the rate limit if some replies are slow

- **Found by:** the tester of the recorded runs.
- **Symptom:** With a quarter of the replies taking 2.5 s and the others immediate, a backlog got 59 to 60% of the limit. It got 93% if none or all were slow.
- **Cause:** At a provider that is usually fast, `SendWindow` takes a late reply for a possible late arrival, and counts the request until 1 s after that reply.
- **Fix:** On HTTP/2 a [later reply confirms the arrival](K53.md#confirmed-arrivals), which gives 93%.
- **On HTTP/1.1** a [later reply on any connection](K53.md#http11) now does the same, on the assumption that a stall concerns the whole provider. Without that assumption, the gateway cannot tell slow processing from a late arrival, and counting such requests for less time would widen [K53](K53.md).
  A request that is answered after 2.5 s may have arrived at any moment of them, so only counting it for 3.5 s keeps every second within the limit. With a quarter of such
  requests the mean is 0.25 × 3.5 + 0.75 × 1.07 = 1.68 s, which gives the measured 60%. A shorter count exceeds the limit for some arrival times that look the same.
- **Test:** `ClusterRateLimitTest.givesBacklogNinetyPercentIfEveryFourthReplyIsSlow` became `...Http2ReplyIsSlow` and `...Http1ReplyIsSlow`.
