# Child tasks and the path between shards

## Problem

The user trial built a multi-leg trip by configuring Baton as its own provider. The parent reported `failed` while a child was still refunding, and forty tasks stalled with
the region that the `base_url` named. No command could go from one shard to another.

## The path

| Option | Verdict |
|---|---|
| The parent's worker calls the HTTP API | Not built. The start is no part of the parent's log, and admission refuses it like a new task |
| Children on the parent's shard | Not built. 1,000 children would load one shard thread, and signals need any shard anyway |
| An outbox in the source's state, with ordinary commands as messages | Chosen. The target reuses the dispatcher, and `StartTask` and `SignalTask` were already idempotent |

One batch in flight for each pair of shards gives the order and the pacing with no further rule. Pipelining would save up to half a commit when a pair is busy, and would
need an ordering key. The acknowledgement's commit delays only a sent signal's step. Without messages, the cost is one comparison in each leader's tick, and three field
lookups when a task ends. That was not measured by itself.

**A wrong guess: idempotent commands are enough.** A refusal is not idempotent. A late copy of a batch could save a signal after the sender had recorded that its recipient did not exist.
I had judged that too rare to fence, and a review disagreed. With late copies in the simulation, 40 of 100 seeds violated `ORDERED_TASK_SIGNALS`, and none of 200 did with stamps.
A stamp starts with the sender's applied log time instead of its term, because a restore lowers terms for good, and the target would refuse that shard forever.

What remains: if a batch's acknowledgement is lost, a signal that was refused in it can be saved by the repetition, after a later signal of the same sender. Both steps then succeed.

## Compensating a completed child

| Option | Verdict |
|---|---|
| Only a compensation that the parent declares | Rejected. A child that completes just before the cancellation arrives would keep its charge, and each parent would repeat its child's logic |
| Reopen the child from the archive | Rejected. It may have expired or been erased, and the parent can run for longer than the retention |
| Keep the child live until its parent ends | Chosen. It costs one release message and the heap of a waiting task. A child without compensations is archived at once |

The price is that a child's `completed` is not final. The replay that compensates it is the one that a late success already used.

## Timings

Three servers and a worker on 8 cores, loopback, medians of five, from the start to `awaitResult`. That call alone takes about 100 ms for a task with one call.

| Children | 1 | 100 | 1,000 | 9,000 |
|---|---|---|---|---|
| Run, plan | 110 and 130 ms | 130 and 160 ms | 220 and 240 ms | 1.3 s |
| Run, SDK | 130 and 130 ms | 130 and 130 ms | 230 and 210 ms | 0.83 s |
| Run and compensate, one at a time | 160 ms | 5.8 s | 56 s | not run |
| Run and compensate, concurrent children together | 160 ms | 0.28 s | 0.41 s | 1.9 s |
| The slowest other task meanwhile | 110 and 110 ms | 81 and 96 ms | 130 and 99 ms | 750 ms |

Two values are two runs. The worst gap was compensation: each child took 56 ms in sequence, and would take several round trips between regions. A child is now compensated together with
those that were scheduled while it was open, which is the only order that its parent's code can have relied on. In the same change a report names the compensating step, since
finding it among the open ones would have become quadratic. That part was not timed by itself.

## Limits

Children pass admission, so recursive code could fill the heap. Holding starts in the outbox would not help: the parents' open steps fill it too, and a held start
blocks the reports behind it. A product of the children started so far would refuse a long sequential loop. The limit is therefore on the product of open steps along
the ancestry. It does not bound completed children that their parents retain.

## After a data loss

A backup takes a consistent cut, but an accepted loss of cold copies does not. A shard that records a loss repeats its starts, stops and reports, and asks every other shard to do the same.
For that, an open step keeps its child's start, and a finished child its report, because apply cannot read histories.

- A child's ID comes from the step's name, so a parent that replays finds the same child.
- A child that starts again has a new instance. Its own children's IDs therefore depend on its ID alone.
- It is held if its start is a repetition, comes from a held parent, or was scheduled before the target recorded its loss. The last case is a delivery that the target has lost before the sender's acknowledgement.

`ChildDataLossTest` runs 300 seeds on three state machines whose logs lose their ends independently.

## Checks

The simulation has one shard, so its messages return to that shard through the router and Raft. Mutations, 60 seeds each:

| Mutation | Failed seeds | Invariant |
|---|---|---|
| A cancelled parent does not wait for its child | 32 | `CHILDREN_END_FIRST`, `SINGLE_CHILD` |
| A new leader skips the outbox | 37 | `RECOVERY` |
| A terminated child reports `cancelled` | 11 | `SINGLE_CHILD` |
| No release | 51 | `RECOVERY` |

The simulation also found a second `cancel_requested` event in a child that had completed despite a cancellation and was then compensated.

`scenarios/composition.yaml` passed its first run, with 1,960 bookings, 2,360 compensated or cancelled children, 2,740 updates and 630 due times. `CompositionCheckTest` changes one fact
of a correct record for each of its rules.
A second run, with another seed and region, passed too. A build that started a second child for 1% of the steps, and whose cancelled parents did not wait, failed it with 74 extra children,
148 unexplained calls, 39 repeated signals and 287 children that were not compensated in time. The rules for updates and schedules have failed only on changed records.

Not tested: a child on a worker of 0.1.0, and an accepted loss with children on real servers.
