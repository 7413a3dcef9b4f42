# One admission controller

It replaces the rules of [overload-control.md](overload-control.md). [request-floods.md](request-floods.md) covers requests that arrive faster than they can be refused.

## Problem

Nine rules each watched one resource, and nearly all of them limited only starts. In `overload/steps` the old code's calls fell to 38% of its capacity at the last step, and to 1% after it.
The router rescanned every pending request 40 times a second, repeated a refused read at that rate for 10 s, and hedged every late one.

## Design

From DAGOR: queueing delay as the signal, classes in a fixed order, and refusing upstream on behalf of the overloaded server. From CoDel: the delay is a windowed minimum.
From CockroachDB: each resource limits only the work that uses it. Its slots and priority queues were not taken, because a start's cost comes minutes after its request.

| Question | Choice | Rejected |
|---|---|---|
| A rate, a fraction or a concurrency | A token bucket, relative to the stream's own history, so that no cost of a call appears in the code | A fraction admits 50 times as much when the offered load jumps 50 times. Concurrency does not bound later calls. |
| Order | Two priorities for each class: its surge and its usual rate | One priority. A flood of signals would stop all starts, and so most calls. |
| Where starts and signals are limited | At the leader, by shard. Followers learn the rates from the log. | At the receiving server, whose rate jumps 3.4 times when a region's clients fail over |
| How a refusal becomes cheap | The receiving server forwards 1.5 times what the shard accepts, and repeats the leader's reason from the request's head | One throttle for all shards: if a third of them refuse everything, it falls to its minimum. |
| A takeover's delays | A bucket of 3 s of the usual rate | A special case for new leaders |
| Priorities on the shard threads and peer connections | None added. Queries were 2% of a shard thread's time, and forwarding already has its own connections. | |

Only the choices were measured. The rejections are by reasoning.

## The closed-loop model

`ClusterModel` runs the real classes in front of one queue, with tasks of 15 calls over 200 s, costs for refusals, and three attempts for each request. The base load uses 75% of the CPU, so the capacity is 1.33.
Rates are multiples of the base load's, and delays are those of the queue. Each row adds one change.

| Change | Case | Before | After |
|---|---|---|---|
| The usual rate rises by at most 1% a second | 3x starts | Reads 0.22, p99 363 ms: the first unrefused seconds became the usual rate | Reads 1.00, p99 194 ms |
| `StartCeiling` | 10x tasks that first sleep 60 s | 7.1x admitted; p99 7.2 s when they wake | 3.3x; 0.93 s |
| Growth at saturated CPU of 100% a second instead of 25% | 10x starts | p99 303 ms | 328 ms |
| A burst does not raise the rate from which the limit grows | 10x starts; 13x reads | p99 328 ms; 226 ms | 253 ms; 88 ms |
| No margin above a usual rate of the first 30 s | A first flood of signals | Reads 0.09 | 1.01 |

## Two signals: queueing delay and CPU use

The same controller in the model, with the delay replaced by the CPU use. Cells are completed calls and the p99 delay.

| Case | Queueing delay | CPU use, target 90% | Target 97% |
|---|---|---|---|
| 3x starts | 1.26; 208 ms | 1.14; 59 ms | 1.23; 256 ms |
| 10x starts | 1.21; 253 ms | 1.10; 294 ms | 1.18; 455 ms |
| 50x starts | 1.00; 382 ms | 0.99; 1.1 s | 0.99; 1.4 s |
| 2x starts for 10 minutes | 1.35; 369 ms | 1.30; 4.4 s | 1.33; 16 s |
| A flood of signals | 0.97; 294 ms | 0.68; 6.6 s | 0.60; 12 s |
| Two regions after a 3x sale | 1.04; 392 ms | 1.01; 1.3 s | 1.01; 1.8 s |

CPU use ends at 100%, so it cannot tell a full server from one that falls behind, and cannot order the classes. The real system is worse for it than the model, because batches grow with the load and compilers take idle time.
These are the old code's figures in two stepped runs. No cluster was run with CPU use as its signal.

| Cores a region | Calls/s | Of the highest rate | CPU use | Call delay p50 |
|---|---|---|---|---|
| 2 | 7,417; 12,072; 15,229; 16,467 | 45%; 73%; 92%; 100% | 62%; 74%; 92%; 97% | 63; 82; 338; 792 ms |
| 1 | 2,975; 4,423; 4,979 | 60%; 89%; 100% | 99%; 98%; 99% | 85; 115; 628 ms |

**Wrong guess:** that spare CPU should at least decide how fast a surge may grow, down to 25% a second. On one core the compiler kept the CPU at 100% for minutes with no delay at all.
The preload took 84 s instead of 50 s, and signals were refused at the base load. With 100% a second it took 60 s.

**Wrong guess:** that 75% of the CPU means 75% of the capacity, and that starts can be limited to what two regions carry by that ratio. It would have refused a sale that two regions then carried.
Two regions carry the running tasks because batches grow, and because starts, their first calls and reads can be refused. So `StartCeiling` limits only the starts that have caused no calls yet.

**Wrong guess:** that a margin of a quarter suits signals too. Their rate grows with the admitted tasks, and a refused one is repeated until it is saved, so they have a margin of three.

## Completed calls against offered load

`overload/steps`, with one core a region and clients without a retry budget. One run each: before is 6214b5f7, and after also has other changes that made calls cheaper, so the gain in calls/s is not admission's alone.
The offered load is the starts that the harness sent, times 15 calls. The last step is 11 to 12 times either code's highest rate during the steps.

| Offered calls/s, before and after | Before: calls/s | Delay p50/p99, ms | After: calls/s | Delay p50/p99, ms | Accepted starts/s | Answered reads/s |
|---|---|---|---|---|---|---|
| 3,000 | 2,975 | 85/418 | 2,997 | 74/260 | 195 | 798 |
| 6,000 | 3,433 | 97/587 | 3,443 | 79/349 | 403 | 799 |
| 12,000 | 4,423 | 115/1,468 | 4,522 | 91/479 | 788 | 799 |
| 24,000 | 4,979 | 628/4,305 | 5,245 | **537/2,634** | 889 | 790 |
| 47,000 | 4,682 | 2,087/82,706 | 5,493 | 191/778 | 650 | 798 |
| 62,000; 65,000 | 1,907 | 48,628/117,834 | 5,848 | 139/647 | 544 | 777 |
| 3,000, the next 20 s | 39 | 38,240/109,773 | 5,868 | 106/553 | 159 | 806 |

Before, 2,457 tasks changed their owner, 615 effects were listed without cause, P6 was violated 6,386 times, and the stall lasted 168 s beyond the surge. After, there was none of that, and the cluster was normal in 8.4 s.

**The run still fails**, in the step that first exceeds the capacity. No delay appears for about 4 s, in which all starts are admitted, and their first calls then arrive together.
A lower growth rate would prevent that, but slowed the preload on one core, as [above](#two-signals-queueing-delay-and-cpu-use). Stopping growth at a mean delay, as backlogs do, has not been tried.

`overload/sale-and-region-loss`, on two cores a region, in one run: 10,801 calls/s during the sale, 11,896 on two regions until its end, and 11,022 afterward, with no refusal once the sale had ended.
It **fails** too: the p99 of the 20 s that include the takeover was 1.41 s. The sale had caused no delay on three regions, so much of it counted as usual, and reads were refused before its starts.

## Attempts to defeat it

The first five are the periods of one run of `overload/unusual-traffic`, whose base load is 3,000 calls/s with a p99 of 318 ms. No task changed its owner, and no promise was violated.

| Traffic | Result | Target |
|---|---|---|
| 6x tasks that send all their calls at once | 7,293 calls/s; p99 2.5 s, then 1.06 s; normal after 5 s | **Missed.** The bucket holds three seconds of starts, whatever each causes. |
| 10x tasks that first sleep 12 s | 6.8x admitted; p99 447 ms, and 357 ms as they woke. Calls fell to 2,654/s, because sleeping tasks displaced usual starts. | **Missed** by 2% of the calls. The model admits 3.3x. The previous surge may have left no steady state for `StartCeiling`, so the cluster has not shown its effect. |
| 25 signals of 2 MB a second | Every start and read served; p99 1.4 s, then 1.5 s; normal after 11.2 s | **Missed.** The limit on large bodies was added by reasoning, and the case was not run without it. |
| 10x reads | 5,022 reads/s, every start accepted, p99 437 ms; normal after 1.3 s | Met |
| 5,000 signals/s | Every start and read served, p99 342 ms | Met. An earlier run, on a colder server without the [flood limit](request-floods.md), never recovered. |
| A sale that grows slowly, in the model: 2x for 10 minutes | It becomes the usual rate, so 88% of the reads are refused, at a standing delay of 333 ms | By design, but costly |
| More requests than can be refused | Defeated the first version | See [request-floods.md](request-floods.md) |

Not tried: all IDs on one shard, a storm of new connections, and more than three servers.

## Replaced tests

| Removed | Replacement |
|---|---|
| `StartAdmissionTest` | `RateLimiterTest`, `AllowanceTest` |
| `OverloadSimulationTest` | `ClosedLoopTest` |
| `StartThrottleTest` | `AdmissionControllerTest` |
| `OverloadDetectorTest` | `StorageMonitorTest`, and `AllowanceTest` for the thread's lag |

`BacklogPacingTest` now starts its tasks outside the overload that it simulates, which would refuse them.

## The harness

- It read the status of every refused start at once, and repeated that read until it was answered, which was a second overload. Those reads now happen at the end of the run.
- It omits a surge's requests while its own threads lag by 50 ms, and reports the rate that it offered.
- On two cores it sends at most about 3,500 starts/s, three times the capacity of regions of two cores. So the cases at ten times the capacity give each region one core.

## A host that withholds half of the CPU

Three full-size runs of `main-job` at `48ef3d26` met a contended host, and all failed.

| Seed | Wait of the virtual CPUs for the host | Result |
|---|---|---|
| 62031 | 5,730 s; 42 to 48% steal time | 1,754 violations of P6, and 298,259 final statuses not read in time. 20,342 calls/s before the crash and 12,868 overall, with delays up to 88 s. The load generator lagged throughout. |
| 62032 | 7,876 s | Stopped after 600 s, without output |
| 62033 | 888 s | Exit code 1 after 287 s. Its output was not kept. The stopped run's files may have filled the disk. |

The first is no measure of speed, but it shows what admission does not cover: the preloaded tasks alone exceeded the capacity, and some were idle for 82 s.
Seed 62031 then passed at `645b8d17`, which differs only in formatting and documents, with a wait of 73 s.

## The mean delay of the busiest leader

With each server's stages logged twice a second, `overload/steps` showed why the step that first exceeds the capacity failed. The region with 60% of the clients had a mean shard-thread delay of 70 to 340 ms,
while another's was 3 to 25 ms, so the latter went on admitting starts that the former had to apply. The standing delay was 0 in half of the samples whose mean was over 50 ms. Backlogs had [the same defect](backlog-pacing.md#the-signal).

`ClusterDelay` now adds the mean delay of the busiest leading server as a pressure on surges only. The usual rates still follow the standing delay, which ignores pauses. A surge of starts also gets one second of the bucket instead of three.
[overload-results.md](overload-results.md) compares the two signals on a cluster.

| Attempt | Result |
|---|---|
| The mean for reads too | A failed region's reads are a surge on the survivors, and a cold server refused reads at the base load. Reads cost no other server, so they are exempt. |
| The mean from a stream's first second, and half the growth rate at a saturated CPU | The preload of 100,000 tasks had 22% of them after 38 s, because a cold compiler delays threads whatever is admitted. Both were undone. |
| A target of 36 ms, with half of the workers' delay | Every p99 was under 1 s, but only 4,200 to 5,000 calls/s completed, against 6,300 to 7,000. That run's host was slower too. |
| 54 ms, with a quarter of the workers' delay, and a bucket of half a second | Still only 3,700 to 4,350 calls/s, on saturated cores. A call costs 750 µs at that delay and 430 µs at 150 ms, because batches grow, so capacity needs a queue. The target is now 108 ms. |

**The tail on one core is the workers' collector.** Young collections took 300 to 550 ms every 2 to 3 s, because their one thread shares the core with the server's threads. They took under 200 ms at the base load.

## Running tasks that exceed the capacity

The first version of `overload/capacity-loss` left every region a quarter of its two cores for 150 s. The delays of the queues stayed near half a second, so FIFO queues did share the capacity, and calls were 1.5 to 3 s late.
The harm began with [handovers](placement.md#a-busy-cluster), which moved a server's shards to peers that were as overloaded.

| Code | Longest call delay | Tasks that moved | Effects listed without cause |
|---|---|---|---|
| Before | 115.5 s | 36,014 | 42 |
| No handover between busy servers, late timers stop starts, and a paced backlog is FIFO after 30 s | 8.7 s | 0 | 0 |

The three changes were not run apart. The last two each have a test in `BacklogPacingTest` that failed before: retries could keep a backlog full, so that its youngest task never ran, and pacing hid late timers from the controller.
Both runs failed all the same, because the load generator's retries saturated its two cores and 16 GiB, so it could not read the final statuses. The scenario now gives each region one core, and the generator five.

## The refusals of the main job

`overload/decisions` has the main job's faults, and its refusals were logged by cause. The report counts only refused starts and signals.

| When | What | Cause |
|---|---|---|
| The first seconds after a return | 70 starts and 160 signals | The returned server's cold HTTP threads. Four times that is the main job's 700 to 1,000, which is an inference: no full-size run has logged causes. |
| A takeover at the base load | No start or signal. Reads on the survivors, for up to 25 s. | A survivor's reads triple, which counts as a surge. |
| A takeover during a sale | The sale's starts, and reads | Commits and shard threads, as intended |
