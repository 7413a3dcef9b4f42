# Pacing backlogs

## Problem

When the provider of 80% of the calls returned after two minutes, its backlog was released at up to 8,000 calls a second for each shard and queue. At ea5cedf, throughput fell to a fifth and healthy providers' calls waited 36 s.
The later engine no longer collapsed in `overload/provider-outage`, but was saturated for 30 s. Its queue was in order of arrival, so each of a task's consecutive calls waited for the whole backlog: 22 s between two calls in one history.
A burst of timers fired at 512 for each shard and round trip, and delayed every running task.

A release is hard to control because most of its work comes later. The reply costs as much as the request, and is followed by 2.3 further calls on average.

## Options

| Option | Finding |
|---|---|
| A window of released calls in flight | Not built. The right size depends on the provider's latency, and timers have no completion to count. |
| The clients' `RateLimiter` | Not built. Its burst is 3 s of the usual rate, and it does not limit a stream without a history, which is the case of a restart. |
| One token bucket for each server | Not built. Shards tick in a fixed order, so the first would take all tokens. |
| **One `BacklogPacer` for each shard and stream, relative to the stream's own rate** | Chosen. It needs no knowledge of the capacity and no shared state. |

- **Oldest task first also closes the loop.** While a provider has a backlog, all its calls take tokens, so the pacer controls a released task's next calls too. Those outrank the queue and get their permit with the intent, at no further commit.
  Ages are capped at 10 minutes, and a task keeps its rank for eight parallel calls, so neither old nor bulk tasks starve the others.
- **The first rate is the stream's usual one,** which is frozen during the backlog. Starting from the minimum would turn an outage of a second into a stall of several.
- **The usual timers are not paced,** because a takeover's delays would throttle them just when they are late. They fire newest first within 1.5 times their usual rate, so they pass a burst.
- **Waiting already cost no commit.** The circuit breaker admits ten probes a second on each server. Each call still costs one commit when it is listed after 60 s.
- **Starts** slow down only for task types that wait, once those are 40% of a shard's tasks, and never stop. A paused provider does not count.

## The signal

All runs are single ones of `overload/provider-outage`: 7,500 calls/s on 2 cores a region, on a shared machine. The harness lagged in each, for 6 to 12% of the time.

| Build | Calls/s in each 2 s of the drain | Healthy providers' p99 after the return | Overdue calls that were ready after the return | Drain |
|---|---|---|---|---|
| Unpaced | 7,400 to 27,100 | Not reported by that harness | 257,000 | 33 s |
| Paced by this server's standing delay | 7,300 to 20,800 | 1,937 ms | 59,000 | 32 s |
| And by the mean delay of all leading servers | 6,900 to 16,800 | 968 ms | 18,000 | 38 s |
| **And a [guaranteed rate](#a-starved-shard), on a later engine** | 8,700 to 19,700 | 932 ms | 14,000 | 31 s |

The paced builds also have the admission controller, which refused 37% of the starts during the outage, so their backlog was smaller: 136,000 live tasks instead of 158,000.

**Wrong guess: a leader's own delays suffice.** The fluid model in `BacklogPacerTest` had one queue, and showed delays under 0.35 s. In the real run, server a released 9,000 calls/s without a standing delay,
while server b's shard thread spent all its time applying them and delayed b's own calls by 1 s. A commit needs only a follower's log, so a never noticed. The standing delay was also 0 until the mean was about 60 ms, and then jumped,
which made the rate oscillate with a period of 8 s. Growth now stops at a mean delay of 50 ms on any leading server.

Shrinking the rate by that mean too lowered the model's use of the capacity from 91 to 82% in its worst case, because the mean outlasts a queue by a second. Only a standing delay shrinks it.

The third run had a further stall of 2 s in one region, 12 s after the drain. Its cause is unknown.

## A starved shard

The first version failed at full size. After a return, a worker's pause, and handovers during a second fault, about one shard's young tasks waited for 11 to 47 s while all others ran.
The cause was inferred from those figures and reproduced in `BacklogPacingTest`. A new leader has no usual rate, and any queue of over 64 calls was a backlog. A short queue thus throttled all calls to its provider
to 10 a second. Growing by 25% a second, the rate reaches a shard's 600 after 18 s, and above the target delay it never did. Oldest first made the youngest tasks wait for all of that time.
The scaled runs had no change of leader, and their shards have a quarter of the rate.

The mistake was to let pressure limit new calls, which are foreground work. Now a queue is a backlog only at a mean wait of 2 s. Under any pressure its rate is at least 1.1 times its arrivals, plus its peak size in a minute.
The pacer can therefore no longer protect a cluster whose running tasks alone exceed its capacity.

A later run overshot to 21,700 calls/s, at a p99 of 1.48 s. With half the gain from spare CPU, the [mean delay](admission-control.md#the-mean-delay-of-the-busiest-leader) and [no handover](placement.md#a-busy-cluster), the p99 was 672 ms, and the drain took 35 s instead of 29 s.

That result did not last: two later runs had a p99 of 1.00 and 1.03 s. In the second, the drain oscillated between 11,000 and 23,000 calls/s with a period of 4 s, and each peak queued 100 to 250 ms in the shard threads.
With both gains halved and growth stopping at 30 ms, the rate rose steadily from 10,000 to 16,700 calls/s, the p99 was 495 ms, and the drain took 33 s instead of 28.

## Other backlogs

Single runs at the same load. Only the unpaced restart had the usual status reads.

| Scenario | Unpaced | Paced |
|---|---|---|
| `timer-burst`: 60,000 timers | Drained in 8 s. 10,900 overdue calls that followed a call, a signal or a start, and two further stalls. 97.3% of the starts acknowledged within 15 s. | First version: drained in 13 s, 235 such calls, and all starts acknowledged. Final version: 12 s, and no such call. |
| `signal-burst`: 60,000 signals, which admission limits | Not run | Done in 13 s without a stall, at a p99 of 691 ms |
| `restart-after-outage` | A stall until 59 s after the heal, and under 1% of the starts acknowledged within 15 s. 100,000 overdue calls that followed a call, a signal or a start. The load generator was saturated, at 16 GiB. | A stall until 54 s after the heal, and 3,100 such calls. It **fails**: 737 final statuses were not read in time, and under 1% of the starts were acknowledged within 15 s. The load generator lagged for 47% of the run with its retries, so the servers' part in that is unknown. |
| `http1-provider` | Not run again | Not run |

## Traffic that defeats it

- **A provider that flaps and returns slow** (`flapping-provider`, before the guaranteed rate). It failed narrowly: healthy providers' p99 was 1,031 ms in one of seven periods, and 188 to 698 ms in the others. That period began when the provider
  failed again at 20,000 calls/s. The likely cause is that failures return at once and are retried until the circuit breakers open. Each return took 2 s to reach the usual rate, while the breakers closed.
- **A slow provider** holds its calls for 20 s, so they cause no load, and the rate grew until the limit on open calls stopped it. Their replies came in waves of 13,000 a second. The p99 was 654 ms.
- **A new leader,** as above.

## Limits

- A queue of under 64 calls in a shard, or of under 2 s, is not paced, so the simultaneous return of dozens of small providers is not.
- Calls in flight are not a backlog. A provider that holds many and answers them at once causes a burst that only `max_concurrent_calls_per_server` bounds.
- The harness counts a timer burst's own calls as calls to healthy providers, so `overload/timer-burst` cannot limit the p99 of the running tasks alone.

## The gateway's CPU

A profile at 6,000 calls/s was flat. TLS takes about 17% of the gateway's threads, HPACK 6%, the socket calls 7%, waiting 6%, and Baton's own request building, classification and limits about 12%.
No change worth more than about 1% of a call's total CPU was found, and none was made.
