# Updates

**Problem.** In a trial with a booking service, a synchronous change took a signal, a local step that stored the answer, and polling: 176 ms at the median. A signal that did not map to
its type suspended the task, and left four holds and four authorizations open.

## An update is a signal with a reply

An update uses the signal's command, queue, [speculative consumption](queued-signals.md) and withdrawal. It adds one record with the value's digest, the receiving run and the reply.
The first commit saves the update, and the second saves the answer together with whatever the code does next. `ClientUpdateTest` counts the two log entries.

| Where the answer is saved | Consequence |
|---|---|
| As a local step | Two steps for each update, so a history holds half as many |
| **As an idempotent field of the worker's next command** | No step. A replay repeats the answer, and apply keeps the first |

The leader holds a request's result for up to 1 s, and returns a reply of at most 8 KiB in it, so the usual update needs no read. A later or larger reply uses the [waits for results](waiting-for-results.md).

## Rejecting an update that nobody will read

When a task compensates or ends, no reply is written for its open updates: a record without one then reads as rejected. So a task needs no list of its pending updates.

The harder case is a task that still runs, after a wait for the update has lost `awaitAny` or timed out. The server cannot know whether the code will wait for that name again.

| Rule | Why not |
|---|---|
| Reject as soon as the code blocks on anything else | A loop that makes a call between two waits rejects updates at random |
| Reject whenever the task is idle and has no such wait | It rejects an update that arrives before the first wait |
| Reject only after an explicit call that closes the name | Code that omits the call leaves a late update pending until the task ends |
| **Close the name when its wait loses, and reject once the task waits only for sleeps, signals or updates** | Chosen. A loop with a sleep between two waits still rejects the updates that arrive during the sleep |

A value that does not map to the type is answered with a rejection, and the wait is renewed with the rest of its timeout. Resetting the timeout would let a faulty client keep a task waiting forever.

## Measurements

`benchmarks/features/run --groups updates`, on loopback. [Feature timings](../docs/feature-timings.md#updates-and-new-runs) has the table.

- A signal, which is one commit, takes 8.0 ms, and an update 16 ms, after 10 and after 8,000 earlier updates. Nothing was measured with a delay between the regions.
- One task answers 235 concurrent updates a second, or one in 4.3 ms. That is half a commit, so the bound is probably the round trip between the leader and its worker. Sending the queue to the worker would remove it,
  at the costs listed in [queued signals](queued-signals.md).

## The cost when unused

`benchmarks/datapath/run replay` of one recording of the main job, in three rounds with the four builds side by side. It covers a server's data path, and neither HTTP nor the worker.

| Change | CPU time per call before, in µs | After | Allocated bytes per call before | After |
|---|---|---|---|---|
| Updates | 41.5, 34.8, 33.4 | 41.7, 34.0, 34.0 | 12,626 | 12,702 |
| Schedules and new runs | 42.0, 34.8, 35.6 | 42.0, 34.5, 35.3 | 12,722 | 12,745 |

The CPU time is within the noise, and the bytes written are unchanged. Allocation grew by 0.8%, probably for the new fields of the Protobuf messages.

## Simulation

`STABLE_UPDATE_REPLY`, `SINGLE_UPDATE_DELIVERY` and `WAIT_WAKEUP` found no fault of the server in 700 seeds. They did fail for a wrong checker, which did not count a compensating task as ended.
