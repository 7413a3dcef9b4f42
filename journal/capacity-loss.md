# Running tasks that exceed the capacity

## Problem

After a region's loss at 100,000 calls/s, and on contended hosts, clusters stayed saturated until the end of the run. Tasks stalled repeatedly, some sleeps ended 55 s late, and final statuses were refused until their tasks had expired.
`overload/capacity-loss` leaves each region a third of one core for 140 s. With each thread's CPU time, the stages' delays and the requests by class, it showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| Refused reads saved almost nothing, and were repeated | A refusal took about 60 µs and a status read about 80 µs. 3,000 refusals a second answered 350 offered requests. On 12 machines the HTTP threads used 1.0 cores while refusing, and 0.94 while answering. | The delay of a later stage counts a third against the usual reads |
| A failed region's reads were a surge on the survivors | Usual rates of reads are each server's own | Their margin is 4 while a server leads no shard |
| The usual starts replaced every finished task | Their share is proportional to the pressure, so the equilibrium was a standing delay of 200 to 400 ms in a thread that a call passes several times | `SustainedPressure` |
| All shards of all replicas saved their state in the same instant | Every 20 s, 300 to 1,050 calls/s for 2 s instead of 2,300. Snapshots come first only with the main job's payloads. | Intervals of 20 to 30 s, by shard |
| A timer that was once 3 s late waited in a backlog whose rate fell to 10 a second | 34 of the 44 violations of P6 on 12 machines were sleeps. `BacklogPacingTest` fired 981 of 1,400 due timers. | The backlog gets at least the usual rate of timers |

The first change reverses the designed order, in which reads yield before starts. It still holds for the HTTP threads, memory and links, and for every surge.

A sale that had lasted for a minute was also a usual rate, so two regions accepted 99% of its starts at a median call delay of 600 ms. On saturated cores, starts beyond 1.2 times the rate of ends are now a surge.

## The model

`ClusterModel`, with the capacity reduced for 140 s. It now also reports a standing delay of the shard threads, four fifths of the queue's, in both columns. Cells are the calls, starts and reads of the last 120 s as multiples of the base load's, and the queue's median delay.

| Capacity; cost of a refusal in calls | Before | After |
|---|---|---|
| 70%; 0.04 | 0.96, 0.96, 0.07; 267 ms | 0.93, 0.87, 1.00; 143 ms |
| 60%; 0.04 | 0.83, 0.68, 0.00; 338 ms | 0.80, 0.61, 1.00; 180 ms |
| 60%; 0.12, about the measured cost | 0.77, 0.55, 0.00; 369 ms | 0.79, 0.59, 1.00; 181 ms |
| 50%; 0.12 | 0.63, 0.20, 0.02; 499 ms | 0.65, 0.24, 0.56; 297 ms |

**Wrong guess:** a margin of 4 for reads at all times. A flood of reads then displaced 28% of the starts in the model.

## Deferring timers, which was removed

Once starts have stopped, the excess of running tasks waits in the shard threads' queues, and clients' requests time out behind it. The commit "Stop starts before reads under a lasting overload" moves that wait to the timers, oldest first, down to 40% of their rate.
In one run each of a 75 s fault, the shard thread's delay fell from 300-1,100 ms to 200-800 ms, and calls rose from 2,069 to 2,138 a second, which is within the variation. Requests still timed out, and the peak call delay doubled, from 5.9 to 12.2 s (20.5 s with two HTTP threads),
because sleeps then bear the delay of all steps.

**Wrong guess:** that [two HTTP threads](request-floods.md#one-event-loop-on-saturated-cores) had ended the congestion by themselves. They were first run without the deferral on the final code, where the repeats of signals grew again,
and the call rate fell to 1,466 a second, against 1,926 before all these changes: [T-deep-overload](bugs/T-deep-overload.md). So the gains above are shown in the model and in unit tests, and on a cluster only for the reads of a failed region.

## Changed tests and expectations

An independent reading checked these.

| Before | Now | Judgement |
|---|---|---|
| `AllowanceTest.shrinksTheLowerClassFirstAtEveryDelay` put reads first | It puts them between starts and signals, and `shrinksReadsFirstAtEveryDelayOfHttpThreads` keeps the old order | Follows the policy. Reads and backlogs are no longer ordered. |
| `AdmissionControllerTest.limitsReadsForDelayedCommitsOnlyWithoutSpareCpu`, at 500 ms | At 1,500 ms | Follows the policy |
| `BacklogPacingTest.drainsLateTimersAtHalfTheUsualRateWhileTheServerStaysAtItsTarget` | `drainsLateTimersAtTheUsualRateUnderAnyPressure` | Stricter |
| `overload_refused` in `reads-after-region-loss` and `signal-flood` | `overload.surge_refused` | Weaker as a condition, because any request's 429 meets it, but the right one. Their surges have no recorded write, so the old one held only if starts were displaced. |

`sale-and-region-loss` keeps `overload_refused`: the system was wrong to refuse only reads there. `capacity-loss` has gained limits for the call rate and the recovery, without which it passed before these changes too.
