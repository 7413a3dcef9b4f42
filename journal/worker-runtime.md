# A worker's cache, socket and threads

Three problems share the task cache: [a pause](#a-returning-worker) discarded it, [long tasks](#the-size-of-the-cache) overfilled it,
and a worker cost [71 µs a call and its collector 11 to 41](#cpu). [worker-cost.md](worker-cost.md) has the earlier work.

**Method.** The figures for one worker are from `trip-worker` with TLS against a throwaway server that sends a frame every 4 ms and draws the main job's plans.
They are the scheduler's counters for each thread. The variants of one table ran at the same time on the same cores, once each.
Compare rows within a table: the same build cost 71 to 87 µs on different occasions.

## CPU

133,000 tasks and 9,700 calls/s, a region's share of the peak, in 3,700 MiB. No marking cycle fell into the window.

| µs a call | Task threads | Reader | Writer | Collector | Total |
|---|---|---|---|---|---|
| The JDK's WebSocket client, four carriers | 39.5 | 9.9 | 4.8 | 15.9 | 70.7 |
| A blocking socket | 39.3 | 8.6 | 4.1 | 15.3 | 68.0 |
| The same with one carrier | 30.9 | 8.4 | 4.9 | 14.2 | 59.3 |

**The socket gains 2.7 µs,** less than the prototype's 8. Wrong guess: that the JDK client's buffers were most of the reader's time. Three fifths of it is dispatch,
mostly cache misses in the map of tasks, and parsing Protobuf. The SDK frames WebSocket messages itself, in about 150 lines. Libraries were rejected unbuilt, from what is known of them:
Java-WebSocket queues without a bound, so a pong could not pass updates, and reports no progress within a frame; OkHttp and Netty are large dependencies for users.
`java.net.Socket` tunnels through an HTTP proxy by itself.

**One carrier gains 8.4 µs,** but a takeover needs several. `CarrierLimit` probes the scheduler's queue at every frame, withholds all carriers but one while the worker is busy and the delay is under 10 ms,
and restores all at once. Resuming tasks in a chain, without touching the JVM's scheduler, was rejected unbuilt: an unpark from a carrier wakes another carrier too. A scheduler of the SDK's own needs `--add-opens`.
The first version restored the parallelism but woke no carrier, because the pool signals only for a submission to an empty queue: a backlog behind a task of 300 ms waited for all of it. A submission from a new thread ends that in 2 ms.

**The limit is now off unless the worker declares a dedicated JVM** (`setDedicatedJvm`), as the harness's worker does. It applies to the whole JVM, and its probe runs only when a frame arrives,
so an embedding application's requests shared one carrier and waited up to 10 ms, or for the next frame. Tying it to `runUntilShutdown` was rejected, because an application can call that too.

**Batches follow the frames.** The writer woke at the first update, slept for 0.75 ms and woke again. Now a virtual thread that is queued behind a frame's tasks wakes it once,
and updates are encoded straight into its buffer, which removes two copies, or 2.1 of the 20.5 KB that a call allocates. The writer fell from 7.8 to 4.4 µs at 4,800 calls/s, in separate runs.

Half of a region's share on two regions, 100,000 tasks and 7,500 calls/s in 1,850 MiB, with marking:

| Build and options | Task threads | Sockets | Pauses | Marking | Total | Median; longest pause ms |
|---|---|---|---|---|---|---|
| Before, with `-Xms` | 40.1 | 15.5 | 21.2 | 24.9 | 103 | 41; 115 |
| **After** | 34.4 | 11.8 | 17.3 | 14.5 | 80 | 53; 151 |
| A fixed marking threshold of 70%, 10% reserve | 35.3 | 12.2 | 16.5 | 11.6 | 78 | 42; 121 |
| Compact object headers | 34.6 | 12.2 | 16.2 | 14.9 | 80 | 54; 151 |
| No JVM option but `-Xmx` | 29.3 | 12.8 | 16.4 | 8.6 | 70 | 94; 188, and one full collection of 710 |

The window had two to five marking cycles, so the two changes of options are within the noise, and were not kept.

**The heap shrank although `InitialRAMPercentage` was 100.** A marking cycle for class metadata, 1.4 s after the start, shrank it to 40 MiB, and it regrew only to 2,268 of 3,700.
The options now have `MaxHeapFreeRatio=100`.

At full size (`c9cf6dc2`, without the batches), two runs gave the workers 62 and 71 µs and their collector 10 and 11, against 77 and 12 before. The server's end of the sockets costs 14 µs. On two regions they cost 73 and 33, against 82 and 45,
but a later run with the batches had 81 and 40, so the differences between machines are as large as the gain.

### Pauses

On two regions, pauses of 140 to 185 ms set the p99 of the call delay. They are G1's mixed collections. A young collection copies the tasks' own records: stacks are 4% of its samples.
The same half share as above, with four collector threads:

| Options | Young; mixed pause, median ms | Collector µs a call | Worker µs a call |
|---|---|---|---|
| **The file's** | 39; 77 | 35 | 91 |
| A pause goal of 25 ms | 41; 75 | 41 | 100 |
| That goal, and 14 mixed collections a cycle instead of 8 | 43; 59 | 39 | 97 |
| That goal, 16 of them, and half the young generation | 25; 44 | 52 | 114 |

None was kept. Each costs CPU, and on starved cores two similar variants fell behind and had full collections of 2.1 and 3.5 s, which the file's options did not.
Two workers with half the heap each should halve the pauses without more marking. That was not measured in a cluster.

### What is left

- **Jackson has half of the task threads' time:** replies 30%, inputs 16% and requests 15%, with no method above 2.5%. Each value is parsed once. The copy of a payload before its parse is 6% of the allocation.
- **A waiting task retains 7.7 KB in about 215 objects.** Three quarters are the task's own records and strings, 0.9 KB its stack and 1.4 KB the runtime's objects.
  Creating the runtime's empty maps lazily would remove 3% of the objects, and was not built.

## The size of the cache

The estimate of a task could only be corrected downward, so code that retains more than its payloads filled the heap. It is now scaled to the old generation's size after a collection,
which every collector reports. G1 reports several times in a cycle, at first with the garbage, so the lowest report counts. That is still 20 to 40% above what a full collection leaves.

400,000 tasks of 21 minutes and 4,800 calls/s in 1,850 MiB. Their histories are short, because they were preloaded. The last column adds an estimated 300 µs a load, for a history of the mean length and the server's share.

| Limit | Options | Loads a call | Collector µs | Worker µs | With the estimate |
|---|---|---|---|---|---|
| 50% | The file's | 0.190 | 42 | 100 | 157 |
| 35% | The file's | 0.236 | 28 | 88 | 159 |
| 20% | The file's | 0.278 | 15 | 76 | 159 |
| 35% | None | 0.234 | 12 | 70 | 140 |
| 20% | None | 0.290 | 17 | 74 | 161 |
| 50%, in another run | None | 0.154 | 96, and four full collections | 171 | 217 |

- **Keeping and replaying cost the same over a wide range,** so the limit stays at half of the heap, where the main job's tasks just fit on two regions. At 35% that job needed 0.078 loads a call instead of 0.018, for the same CPU on the worker.
- **Without options, a half-full heap is marked continuously.** While cycles have no gap, the live heap therefore counts 1.5 times. Lowering the limit by the rate of evictions was rejected:
  the main job at 35% evicts 8% of its cache in 10 s, as long tasks do at 50%, so one step of the estimate would have kept it there.
  With that rule and no options, a longer run had 0.200 loads a call, 26 µs for the collector, 87 in all, and no full collection.
- **A wait of over 10 minutes is evicted from a large cache in any case.** Marking cost 1.1 µs for each task and second, and 2.6 at the margin of a full cache, so a replay of 350 µs equals two to five minutes there, and longer in a cache with room.
- **The leader announces a sleep a second before its end,** and a worker that lacks the task loads it behind those that are due. A worker that remembered its evicted tasks' timers would grow with their number.
  A prefetched task's empty update costs one more command.

`overload/long-tasks`, with 630,000 tasks and heaps of 1,200 MiB, passed once: no stall, no full collection, a p99 of 277 ms, and pauses of up to 510 ms on its two cores a region.
The build before these changes passed it too, with a p99 of 555 ms and no full collection either, so at this scale the scenario does not reproduce the pauses of 2 to 3 s.

## A returning worker

A worker keeps a blocked execution when its epoch or session ends. It must then prove that a replay would reach the same state.

| Proof | Verdict |
|---|---|
| Equal counts of steps and results | Wrong: the worker's last update may have been lost, and other code may have scheduled another step at that index. |
| Load the history and compare it | It saves only the task's code, and not the read, the transfer or the parse. |
| Acknowledge every update | One more message for each call, in normal operation. |
| **The counts, and the term and epoch of the last applied update** | 8 bytes for each task in each replica's memory. They are sent only until the new epoch's first update. |

The stamp is not stored, so a server that has just loaded its state proves nothing until a task's next update. A hash of the task's start time and the shard's data losses covers a rewritten history.
An execution with an uncommitted result, an open local step or compensation, or a last update without a step is never kept, because the counts do not show what happens to those.

The simulation's model worker loads the task wherever the SDK would adopt it, and compares the two (`SAFE_ADOPTION`).

Groups return to the worker that lost them. The first version remembered every former owner, including those of planned moves, and so returned the wrong half.

In `overload/worker-pause`, the stall of a 2 s pause ended after 2.9 and 2.5 s, and in a second run after 2.7 and 3.0 s, against 3.2 s before on a slower engine. **Adoption does not shorten that stall:** it is the lease of 1.5 s, and the other regions' replays of the tasks
that became due meanwhile. It spares the returning worker its replays. A longer lease for a region's only worker would hide a pause of 2 s, and delay every real loss by as much; it was not built.

## A deployment

Each region's only worker is stopped and then started, 25 s apart, at 7,500 calls/s on two cores a region. One run for each row. The servers became cheaper between the rows too.

| Groups leave a draining worker; reach the new one | Stalls end after s | Peak call delay ms |
|---|---|---|
| At once; one in 0.5 s | 10.3, 12.5, none | 2,370, 1,713, 1,019 |
| One in 0.5 s; one in 2 ms for each of its tasks, if the last report of the delay was short | 13.7, 31.7, 24.6 | 1,962, 6,812, 4,686 |
| **One in 0.5 s; one in 2 s, once the worker has kept up for 2 s** | None | 450, 453, 768 |
| The same, as `overload/worker-deployment` | None | 457, 422, 438 |

The stalls came when tasks reached the new JVM, whose compiler needs about half a core for 30 s. Wrong guess in the second row: that a group had 1,000 tasks, as at full size. It had 260, so the pace was the old one,
and a single report of the queueing delay was short often enough to let every step pass.

At full size, `peak-deployment` had no stall in the restarts of two runs, and a highest p99.9 of 400, 560 and 560 ms, and of 797, 550 and 620. **The target of 400 ms is missed.** While its owner is in another region, a task that must be loaded
waits for three round trips of up to 80 ms, and a pause of that worker adds 100 to 200 ms.

### Attempts to reach 400 ms

A timeline of `overload/worker-deployment`, by region and with the collectors' logs, showed three causes:

- **The new worker's first samples** saturate the region's two cores for 0.7 s, and delay all of its calls by 400 to 600 ms.
- **The first drain step** moves a group of every shard at once, to workers that have hardly ever replayed a task: 500 to 720 ms.
- **A remote owner.** A call after a sleep whose task must be loaded takes three round trips of up to 80 ms and a commit. The workers pause for 70 to 130 ms every 1 to 2 s, so such calls take 400 to 450 ms while nothing moves.

| One run each, none with a stall | Peak call delay of the three restarts, ms |
|---|---|
| Unchanged, twice | 509, 564, 649 and 563, 596, 408 |
| No samples, and a moved group's tasks with an open call or a due sleep are loaded at once | 854, 1,213, 1,747 |
| The interval of samples falls from 400 ms, the shards begin to drain 250 ms apart, and the first group moves after 3 to 5 s | 423, 431, 604 |

Without samples their peak was gone, but the first group on the cold worker cost more. The early loads showed no gain. The last row is within the spread of the first, and still fails for the third cause.
Its harness also lagged by up to 227 ms. Neither variant was kept.

## Sessions on their own threads

[K48](bugs/K48.md) concluded that this needs a second port, because Vert.x binds a connection to its event loop before the first request. Netty can move a channel, though:
after the upgrade, the server removes Vert.x's handlers and registers the channel with another loop. That loop's batching also replaces the session's flush timer.

`FrameWriterTest.limitsPendingBytesUntilPeerReads` now counts a Netty channel's pending writes instead of a Vert.x socket's. `EstimateCorrectionTest`'s tests of expiring samples were replaced by those of the collector's reports.
