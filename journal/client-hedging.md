This design ships, with the two rules of [the last section](#large-uploads-and-retry-after). Its figures were measured on commit 86bc872.

# Hedging in the client

## Problem

The client waited 2.5 s for a dead or slow server, so a start missed its 2 s target at every region failure. A server that answered within 2.5 s was never left, however slow.
The harness had its own copy of these rules.

## Design

`FailoverRequest` and `FailoverPolicy` take the time as an argument. The SDK runs them on the caller's thread, and the harness on its generator thread.

| Question | Choice | Rejected, by reasoning alone |
|---|---|---|
| When to hedge | After 4 times the mean latency, for reads and writes separately. The delay falls at once, and doubles in 30 s at most. | A plain moving mean or percentile. At 1,000 requests/s it follows a slow server within milliseconds, and then never hedges. |
| How many | 5% of the answers of the last 20 s, which is one second of requests, and a reserve of three. None for 1 s after a 429. | A refill by time: many idle clients would each hedge every request. A fixed bucket is too small for a busy client, or too large for an idle one. |
| When to prefer another server | It has won a race, and most of the nearer server's attempts of the last 250 ms were late or failed. | Any won race. While a third of the shards elect a leader their requests are late everywhere, and every client would move. |
| When to return | One request every 10 s goes to the nearer server first, and is hedged outside the budget. | |

The failover after 2.5 s remains and needs no budget, so an empty budget gives the earlier behaviour.

## What a result means

- Of several attempts, a success outranks a rejection, that an unknown outcome, and that a refusal. So `NO_QUORUM` from a hedge never hides an attempt that may be saved. The SDK
  throws only `UNAVAILABLE` for all three failures, but its message could name a server's later `NO_QUORUM` in place of its earlier `COMMIT_UNKNOWN`, or of an open attempt.
- A write's hedge can be rejected because of what the first attempt saved, as when it retries a task that is no longer suspended. A rejection therefore waits for the
  other attempts, until they are 2.5 s old.
- A first start's hedge can be answered with 200 instead of 201. Waiting for the 201 would undo the hedge, and neither `BatonClient` nor the command line tells the two apart.

## Simulated results

`FailoverRequestTest` has one client at 1,000 requests/s, and latencies of 50 to 150 ms.

| Case | Result |
|---|---|
| No fault | No hedge in 30,000 requests |
| The nearest server dies | Every request is answered within 1 s |
| It takes 700 ms | It receives under 1,000 of the next 30,000 requests, and all of them within 11 s of its recovery |
| A third of the requests take 900 ms everywhere | The client stays |
| Every server takes 0.5 to 2 s | At most 5% more attempts |

## Large uploads and Retry-After

Two fixes of 0.1.0 predate the merge of this design, and are now rules of `FailoverRequest`.

- **[A slow upload](bugs/T-slow-upload.md).** A body over 64 KiB is never hedged, because a hedge after 200 ms would share the uplink with almost every such upload. Its server's `/readyz` is read
  1 s after the last progress, and must answer within 1.5 s as before. That is a check about every second, where 0.1.0 sent one every 2.5 s.
- **[Retry-After](bugs/T-client-retry-after.md).** 86bc872 kept one delay for the whole round. It is kept for each server, and no hedge is spent if no other server may be tried.

The test of the upload had been shortened to 4 s, which a client that defers only once also passes. The HTTP test now withholds the reply until the sixth check, and a simulated one uploads for 19.9 s.
