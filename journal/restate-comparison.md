# Comparing with Restate fairly

## Problem

Figures from different load generators and machines cannot be compared, and a badly configured peer proves nothing. Restate had to run
under Baton's own harness, and every bad figure had to be suspected of being our mistake. docs/comparison.md has the results.

## Design

An adapter on the harness's class path replaces the system under test through `ServiceLoader`, so scenarios, options and the checker
are shared. The service is a separate Maven project, because Restate's SDK needs Vert.x 4.

| Choice | Rejected, without measuring | Reason |
|---|---|---|
| A status read is the workflow's output | A shared handler that returns the steps | It adds a state write to each step and an invocation to each read. The price is three rules that cannot be judged. |
| Retry inside the run block | Throwing | Restate would replay the task for each 503. |
| At-least-once run blocks | A journaled marker, or a status query, before each unsafe call | Either would remove duplicates, but adds a round trip or queues calls behind the query cap after a failover. |
| Waiting tasks stay in the service | Suspension after a minute | Each resumption replays the journal. |

## Our mistakes

| Symptom | Cause | Result of the fix |
|---|---|---|
| Call delay p99 3,582 ms (6 partitions) and 3,506 ms (24) at 3,000 calls/s on 4 cores a region | `runAsync` starts a block only when it is awaited, so parallel calls ran in sequence | With `DurableFuture.all`: 1,137 and 656 ms at 4,500 calls/s |
| Single calls 3 s late, 7 to 14 s after a fault | A sleep that was not yet journaled started again after the failover | It now counts from the journaled time of the reply. Only run at 30 calls/s. |
| Single calls 1.1 to 1.2 s late, in tasks preloaded in the first second | Their first sleep began late, probably in a cold JVM | The scenarios ramp up instead of preloading. Only run at 30 calls/s. |
| The service failed to start, on the large machine only | Several event loops created endpoints at once | Creation is serialized |

## Tuning

| Partitions | CPU µs a call at 300, 3,000 and 4,500 calls/s | Leaders on each node | First stall after a fault, s |
|---|---|---|---|
| 6 | 5,738 to 7,843; 2,397; 1,937 | 1, 2, 3 | 4.2 to 5.6 |
| 24 | 8,064 to 11,090; 2,589; 1,914 | 7, 7, 10 | 3.6 and 4.0; over 20 for region a, which provisioned the cluster |

Neither is better at both, so the default is 6 and throughput runs use 24. With 24 partitions and region a crashed, the two survivors
declared each other dead and lost the metadata quorum repeatedly. When a region returned, its cluster controller and the survivors'
moved leaders back and forth, and each move repeated the calls in flight.

## Open questions

- An earlier experiment with the same timeouts took over in 1.6 to 3.6 s at 50 calls/s. The load may explain the difference, or our
  larger log read-ahead (4,000 records and 1 MiB batches, against 20 and 32 KiB) may congest the links after a failover. The raised
  limits in `restate.toml` were not measured one by one.
- The short failure timeouts may make a region's return worse than Restate's defaults would.
- The target was half of Restate's CPU time for a call. Before its own optimizations Baton needed 81%.

## Second measurement

With the service's sleeps and the preload corrected, Restate's takeover fell from 4.6 to 14.6 s to 1.8 to 4.4 s. Baton's CPU per call at
10,000 calls/s did not improve with its optimizations: 1,568 µs at `5bdd2f6`, then 1,692 and 1,716 µs at `c71ec5f`, on another virtual
machine, where Restate's rose from 1,927 to 2,077 µs. The ratio stayed at 81%.

## Third measurement

At `52510bc` Baton needs 866 µs a call at 10,000 calls/s and Restate 1,625 µs, a ratio of 53%. Two changes to the harness came first:

- Restate's service had not been getting `bin/jvm.options`, and now does. Its gain was not measured separately.
- The load generator uses G1 instead of ZGC. In Baton's runs its clients lagged 0.0% of the time, against 68% before.

Our timeout of 160 s was too short, and lost the reports of six of Restate's eight runs on 8 cores a region. There is therefore no
takeover time for Restate under load, and no CPU figure at a second high rate. Its highest sustained rate lies between 10,000 and 14,000
calls/s, or slightly above on an uncontended host. Why it completed no calls after a region's return at 5,000 calls/s is open.

- Restate completed about 14,000 calls/s with 2,000 to 3,000 tasks overdue, while the cores waited 120 s for the host. Offered 18,000, it
  completed under 9,000. With 6 partitions at 10,000 it had up to 522 overdue, with 208 s of waiting.
- At 5,000 calls/s Baton took over in 1.55 to 1.72 s. Restate was completing no calls 28 to 36 s after the return in all three runs.
- Baton completed 29,116 of 30,000 and 35,660 of 38,000 calls/s without a stall, but 1.7% and 3.9% of the starts were late or refused.
- The worst of six takeovers at 300 calls/s were 1.84 s and 4.95 s, with 0 and 411 duplicates.

## Fourth measurement

At `1bc08d5`, with a timeout of 230 s, every run gave a report. Baton now acknowledges every start at 30,000 calls/s, but **its CPU per call
did not improve**: 844 against 866 µs at 10,000 calls/s, and 599 against 548 µs at 30,000, on another machine. The ratio to Restate is 51%.

Restate stalled for 7 s at 10,000 calls/s, which it had sustained before. Host contention may be the cause, so the summary keeps its better run.

| Offered calls/s | System | Calls/s | Stalls | CPU µs a call | Call delay p50/p99 ms | Start p50/p99 ms | Read p50/p99 ms |
|---|---|---|---|---|---|---|---|
| 10,000 | Restate, run 1 | 9,994 | 0 | 1,625 | 115/572 | 146/291 | 56/112 |
| 10,000 | Restate, run 2 | 9,474 | 5 | 1,653 | 146/3,451 | 182/1,838 | 56/130 |
| 12,000 | Restate | 10,680 | 9 | 1,569 | 154/6,545 | 191/5,951 | 54/137 |
| 10,000 | Baton | 10,025 | 0 | 844 | 56/122 | 96/171 | 120/194 |
| 20,000 | Baton | 20,186 | 0 | 680 | 64/147 | 101/189 | 131/211 |
| 25,000 | Baton | 25,078 | 0 | 628 | 71/182 | 108/221 | 137/247 |
| 30,000 | Baton | 29,589 | 0 | 599 | 87/377 | 139/617 | 162/527 |

In the last three rows the providers lagged 3%, 6% and 10% of the time, and the clients 0%, 1% and 5%, by at most 191 ms.
The machine's cores waited for the host for 70 s in total in Restate's run 2 and Baton's run at 10,000 calls/s, and for 14 s in Restate's run at 12,000.

## Fifth measurement

One run each at 10,000 calls/s, one after the other on one machine: 976 µs a call for `bad5d15` and 1,615 µs for Restate, a ratio of 60%. The cores waited 44 and 8 s for the host.
On another machine the same commit needed 774 to 834 µs. At this load a server uses 2.8 cores, against 4 to 5 at three times the load, so most of its cost is for wake-ups and small
log entries. A longer batching interval would trade call delay for that CPU, and was not tried here.

## Sixth measurement

At `fdf8a4a`, in the same way: 892 against 1,619 µs, a ratio of 55%. Baton's six takeovers were repeated, and the worst fell from 2.01 to 1.69 s. Restate's were not repeated.

## Seventh measurement

docs/comparison.md has its figures. Baton's six faults and its run at 2,000 calls/s are of `beb279b8`, and its run at 300 calls/s is of a build from 50 minutes before. Restate's six faults were repeated too, and changed little: the worst takeover was 4.82 s against 4.95, with 461 duplicates against 564.

**The pair at 10,000 calls/s failed.** On a host for which the cores waited 1,123 s, Baton passed at `e2988d45` with 513 µs a call. Restate then stalled, and our timeout of 200 s ended it before its report, as in the third measurement.
A run of `steady.yaml` lasts over 120 s, because the preload's period passes even without tasks to preload. Against Restate's 1,615 to 1,653 µs on other machines of that kind, Baton would need 31 to 32%, and the target is 25%.

The fallback was 2 cores a region. Restate stalled at 3,000 calls/s, at 1,199 µs a call, so the pair is at 2,000. Two runs of Baton, at 2,000 and 3,000, were ended by our timeout of 130 s before their reports.

**At 300 calls/s Baton needs 1.4 times Restate's CPU time, and the target is half.** In a longer run with a profiler, a region used about 0.42 cores, nearly all of it independent of the load:

| Threads | Millicores |
|---|---|
| Raft, peer I/O and the log | 135 |
| Compilers, still after three minutes | 20 to 140 |
| Shard threads | 65 |
| HTTP; sessions; gateway | 31; 21; 18 |
| Worker | 35 |
| Control and load monitor | 24 |

Half of Restate's time would be 195 millicores, which the first and third rows alone exceed. They follow the tick of 8 ms, so only [a longer one](tick-phases.md#longer-intervals-that-follow-the-load) would shrink them, at the cost of call delay.
