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

## Results

`ClusterRateLimitTest` simulates 60 s with round trips of 40 to 80 ms:

| Limit | Servers with a backlog | Share of the limit | Most in one second |
|---|---|---|---|
| 500 | 1, 2 or 3 | 93.2% | 490 |
| 10 | 1 or 2 | 93.3% | 10 |
| 1 | 3, rotating every 2 s | 86.7% | 1 |
| 1 | 3, rotating every 4 s (chosen) | 90.0% | 1 |

A lone request starts after one round trip in an idle cluster, and within 600 ms beside another server's backlog.

The bound holds where requests are written. If the network or the provider delays some requests by over 70 ms more
than others, the provider can count more than its limit.
