# Cluster-wide rate limits

## Problem

A provider must never see more than its limit in any second, while a backlog on one or two servers gets at least 90% of
it. Servers are up to 80 ms apart and share no clock.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Finding |
|---|---|
| A fixed share for each server | A backlog on one of three servers gets 33%. |
| A coordinator hands out send times | A server knows the coordinator's time only to within a round trip. With 80 ms for that and 70 ms for jitter, the rate is 1 / 1.15 = 87%. An estimated clock offset is worst just after a takeover, when the backlog appears. |
| A token is reused 1 s after its reply | Exact under any network delay, but below 90% once a query takes over 111 ms. |
| Leased shares of a sliding window | Chosen. The round trip delays a change of shares, but does not reduce the rate. |

## Design

A server with a share of n sends at most n requests in any 1.07 s, counted at the socket write. Every 100 ms while it
has demand, it reports its share, its count and its demand to the leader of shard 0. The leader grants a max-min fair
share, but only from capacity that no other server has or has recently used. Requests wait in a local queue of 0.25 s,
so the demand is known exactly.

A lease lasts 1 s from the request. For 2.57 s (lease, window, and 0.5 s of overlap with its predecessor) a new
coordinator renews valid shares and increases none. A planned change of leader therefore keeps the rate, and a crash
stops rate-limited requests for up to that long after the election. A coordinator that finds that it was paused starts
that period again.

## Three coordinators

With one coordinator, the crash of its region stopped the growth of all shares for 2.6 s, just when thousands of [exposed calls](exposed-calls.md) needed status queries. A saturated coordinator would stop all rate-limited requests of the cluster.

| Option | Finding |
|---|---|
| Grants in a shard's log | No recovery period, but a commit for each change of a share, and still one leader. Not built. |
| A fixed part for each region | A failed region's third is lost for the whole outage. Not built. |
| Grants from a majority of coordinators | Three holders with different majorities can get 1.5 times the limit. Not built. |
| **The leaders of shards 0, 1 and 2 each divide a third** | Chosen. The parts are independent, so their sum needs no new proof. |

In the 2 s after a takeover, the survivors' backlog gets 596 to 604 of 1,000 requests in the simulation, whichever server fails. Two further changes were needed. An idle holder got a quarter of the limit as spare share, and kept it
for 2 s after its crash, so the spare share is now at most four times the demand. A server's queue held 0.25 s of the whole limit, which is 6 s of its share among 24 servers, so it now follows the share.
`TaskIsolationTest` therefore sets a limit of 576 instead of 72 for the same queue of 20.

The three leaders are usually, but not always, in different regions. In a simulated cluster of 36 servers that has lost 12, the survivors get 93% of a limit of 10, 125 or 500 from the fourth second on, and about 80% before.
No real cluster of more than three servers has run it.

## Results

`ClusterRateLimitTest` simulates 60 s with round trips of 40 to 80 ms:

| Limit | Servers with a backlog | Share of the limit | Most in one second |
|---|---|---|---|
| 500 | 1, 2 or 3 | 93.2% | 490 |
| 10 | 1 or 2 | 93.3% | 10 |
| 1 | 3, rotating every 2 s | 86.7% | 1 |
| 1 | 3, rotating every 4 s (chosen) | 90.0% | 1 |

A lone request starts after one round trip in an idle cluster, and within 600 ms beside another server's backlog.

## Stalls

A backlog at peak load got 79% of the limit, not 93%. Pacing kept only 50 ms of unused budget, so a busy event loop or a
collection lost the rest. The simulation gives the same figure if both servers stall for 19 to 25% of the time. The
stalls of the real run were not recorded, so this cause is inferred, and that run has not been repeated.

| Pacing | Share of the limit with stalls of 100, 150, 250 or 400 ms | Note |
|---|---|---|
| Keeps 50 ms | 82.1%, 81.4%, 77.7%, 78.9% | |
| Keeps 50 ms, at four times the rate | 89.6%, 90.4%, 90.0%, 87.7% | Fails the test of a lone request beside a backlog |
| Keeps 250 ms (chosen) | 89.2%, 90.5%, 89.5%, 85.7% | |
| Keeps 500 ms | 90.3%, 91.4%, 91.1%, 88.8% | Can send half of the limit in one burst |
| Keeps 1 s | 90.8%, 91.7%, 91.7%, 89.6% | Fails that test, and the one of a planned change of coordinator |

## The order of a backlog

Calls that a failed leader never sent waited anywhere in the query queue, and were overdue for as long as the backlog
lasted. They are its newest calls, so a new leader now queries the inherited calls newest first. Shards ask for the
budget at random intervals, because the first in tick order used to take all of it. This may also explain the 8 s
without a resolution in `peak-backlog`: a resend after the last query takes up to the provider's 20 s, with nothing
else left to resolve. Neither has been measured at full size.

## Late arrivals

The first version counted each request for 1.07 s from its write. A provider that pauses then reads its queued requests
at once, and counts more than its limit. Counting a request until 1 s after a late reply fixes that, but costs
throughput at a provider whose replies are normally late. `SendWindow` therefore does it only while most replies take
under 70 ms. Simulated with a limit of 500, and log-normal latency with sigma 0.8:

| Count from a late reply | Most in one second, after a pause of 150, 400 or 1,500 ms | Share of the limit at a median latency of 20, 50, 70, 200 or 700 ms |
|---|---|---|
| Never | 538, 663, 1,177 | 93.2% for each |
| While under half are late | 500, 500, 500 | 93.0%, 91.4%, 89.7%, 92.8%, 91.6% |
| While under a third are late (chosen) | 500, 500, 500 | 93.0%, 91.4%, 93.0%, 92.8%, 91.6% |

A slow provider can still count more than its limit if some requests take over 70 ms longer than others to arrive.
