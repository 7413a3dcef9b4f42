# K53: A rate limit is exceeded within one second

- **Found by:** the promise auditor.
- **Symptom:** A recorder that often stalled saw 28 calls in one second at a limit of 20, and never over 100 in 5 s.
- **Cause:** A request counts for 1.07 s from its write. If a slow provider stalls before it reads, the delayed requests and later ones arrive together. The gateway cannot tell that delay from normal latency.
- **Fix:** [On HTTP/2](#confirmed-arrivals), and later [on HTTP/1.1](#http11).
- **Tests:** `ClusterRateLimitTest.holdsLimitAtSlowProviderThatPauses` became `holdsLimitAtSlowHttp2ProviderThatPauses` and `holdsLimitAtSlowHttp1ProviderThatPauses`.
  `ProviderLimitsTest.holdsRateLimitAtSlowHttp2ProviderThatStopsReading` uses a real socket, and fails without the fix.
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

## Confirmed arrivals

That bound holds only if replies are the only evidence. An HTTP/2 server reads a connection's frames in order, so a reply to a *later* request on it, or the acknowledgement of a PING, proves that it has read the earlier ones.
A request now counts until 1 s after that proof, less the connection's shortest round trip, and for at least 1.07 s.

| Simulated, with a limit of 500 unless stated | Without proof | With proof |
|---|---|---|
| Most arrivals in a second at a limit of 20, median latency 700 ms, after a stall of 500 ms | 27 | At most 20 |
| Share of the limit if every fourth reply takes 2.5 s | 60.1% | 93.2% |
| Share at a median latency of 20, 50, 70, 200 and 700 ms | 93.0, 91.4, 93.0, 92.9, 91.6% | 93.2, 93.2, 93.2, 93.0, 91.4% |

Later replies alone would give about 85% at a median of 700 ms, by calculation, so a provider that is usually slow also gets probes. One with each write was rejected unbuilt, because servers limit control frames ([K28](K28.md)).
The sender's tick of 100 ms suffices, since the first 70 ms are counted anyway. A stall behind a proxy is not covered, and HTTP/1.1 has no such proof.

## HTTP/1.1

`ArrivalEstimator` takes a reply as evidence for every *earlier* request on any connection. That assumes that a stall concerns the whole provider. Unlike the second attempt's evidence, it cannot come from a request that was read before the stall.
Each cell is the share of the limit that a backlog gets, and how many of 10 seeds exceed the limit after stalls of 0.5 and 1.5 s. The first row also had a stall of 0.2 s. Latencies are log-normal, except the last.

| Rule | Limit 500, 20 ms | 500, 700 ms | 125, 200 ms | 20, 700 ms | 125, 2 s | 500, constant 700 ms |
|---|---|---|---|---|---|---|
| Count until 1 s after the evidence, less the shortest latency | 93%; 10 | 90%; 8 | 92%; 9 | 77%; 4 | 73%; 0 | 93%; 10 |
| Only late evidence counts, and the first ends the stall | 93%; 1 | 91%; 10 | 93%; 8 | 79%; 7 | 73%; 7 | 87%; 10 |
| Every late evidence ends it; late is twice the mean | 93%; 0 | Just under 90%; 0 | 92%; 0 | 75%; 1 | 66%; 0 | 87%; 10 |
| **Late is 2.5 times the mean** | 93%; 0 | 90%; 1 | 93%; 0 | 75%; 1 | 66%; 0 | 88%; 10 |

The first rule has no margin: the stalled requests arrive in one instant, so an error of a millisecond exceeds the limit by a whole burst.

**What no sender can do.** A request leaves the window 1.07 s after its write. If no reply comes that soon, a stall and a slow reply look the same, and only a rate of 1/(1 + latency) is safe.
Above a mean of 600 ms the estimator therefore stops waiting for evidence, as in the last column, and at a limit of 5 with 700 ms (4 of 10 seeds). That bounds the loss at about a third.
