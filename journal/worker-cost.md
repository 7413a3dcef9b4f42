# A worker's CPU and memory

**Problem.** A region's workers hold up to 200,000 live tasks in 4 GiB, with a CPU budget of about 30 µs a call.

**Method.** `baton worker` ran on JDK 25 with G1 against a throwaway WebSocket server on loopback, which sent one frame a
millisecond. Bodies and replies had 1 KB. The 2 cores were shared, at a load average of 10 to 20, so these single runs are
orders of magnitude.

## Memory

The JVM cannot report what one thread's stack retains, so the cache uses an estimate. Counting the input and all replies
would overstate a plan, which drops each stage once it has started; `reportRetainedBytes` corrects that. Eviction by measured
heap use was rejected unbuilt, because that figure is current only after an old collection.

| Waiting plans, each with 8 bodies left | Heap limit | Live heap | Resident |
|---|---|---|---|
| 88,500, none evicted | 5 GiB | 1.31 GB: 14.8 KB each, of which 8 KB are bodies and 2 KB stack | 3.1 GB |
| 200,000, with eviction | 3 GiB | 1.42 GB | 3.4 GB |

So 200,000 such tasks fitted only with about half of them evicted, and each of those cost a history load at its next result.

Wrong guess: that a dead parameter never retains a task's input. A test showed that it does while the method is interpreted.
At volume, where the frames are compiled, the heap histogram has no room for retained inputs.

Starved of CPU, the worker kept the input of every start that waited for a carrier thread. Past 64 MiB a session now drops
the input and loads it later, within the limit on loads.

## CPU

At 10,000 calls/s, with a sleep before every third call, a call cost **61 µs**, twice the budget:

| Threads | µs a call |
|---|---|
| Virtual threads: plan parsing, task code, updates | 23.5 |
| WebSocket reader and dispatch | 19.7 |
| WebSocket writer | 12.4 |
| Garbage collection | 4.0 |

A profile showed no method above 6%. `ByteBuffer` allocation, which only the JDK's WebSocket client does here, was 42% of all
allocation. Untried: a Netty transport, at the cost of a large dependency for users, and longer intervals between frames, at
the cost of call delay.

## Fewer objects for a waiting plan

At peak, the collector used over half of a worker's CPU and paused it for 140 to 400 ms. Its cost followed the number of objects, not of bytes.

The table is from 60,000 plans with 15 calls on average and 1 KB payloads, at 8,000 calls/s, against a throwaway server in the worker's JVM.
Each row adds to the one above. They are single runs on two shared cores: the sizes repeat, and the times vary by a third.

| Change | Objects a task | KB a task | Collector µs a call | Allocated KB a call |
|---|---|---|---|---|
| None | 172 | 15.5 | 25 | 17.4 |
| Each later stage is one serialized array | 97 | 14.7 | 14 | 19.7 |
| No thread while a plan waits (`ResumableCode`) | 91 | 11.0 | 10 | 19.4 |
| Used step names are 64-bit fingerprints | 55 | 10.2 | 5 | 19.6 |

With 200,000 plans and a reused frame buffer, a call allocated 16.2 KB. The collector then took 30 µs a call on the oversubscribed machine.
On the 32-core machine it fell from about 0.8 to 0.2 cores.

Unsent request bodies are 8.5 of the remaining 10.2 KB. Three ways to drop them were rejected unbuilt:

- **Sending only ranges.** The leader takes each body from the worker's update, and would instead read the whole input from its store for every call.
- **Compression.** Deflate would cost an estimated 20 µs a call.
- **Memory outside the heap.** Arrays are cheap for the collector, and a use after free could send another task's body.

## Heap size and pauses

G1 starts to mark when its heap is nearly full and then adds 40% of free space, so the heap grew to its limit whatever the live data.
With `MinHeapFreeRatio=10` and `MaxHeapFreeRatio=25`, workers with 550-byte payloads peaked at 2.3 to 2.5 GiB resident through two faults.

Pauses still reached 260 to 430 ms, because G1 then grew the young generation to fill its goal of 200 ms. A lower goal had failed
[before](takeover-priorities.md), probably because the young generation was already at its minimum. These are 30 s at peak, with 600-byte payloads on three regions:

| Options | Cores of a worker | Median pause ms | Longest pause ms | Heap GiB |
|---|---|---|---|---|
| Default goal | 0.70 | 60 | 225 | |
| **`MaxGCPauseMillis=50`** | 0.75 | 45 | 96 | 3.3 |
| The same with `MaxTenuringThreshold=0` | 0.86 | 41 | 63 | 2.0 |
| Generational Shenandoah | 0.97 | | | |

CPU limits two regions, so the second row was chosen. G1 also grows the heap whenever pauses take 8% of the time: on two cores that took
2 GB of live data to a heap of 7.8 GB. `GCTimeRatio=4` raises that threshold to 20%. It was not measured alone.

### Memory that is touched for the first time

In a slow takeover, a worker was paused 25% of the time, but its eight collector threads together used less than one core during the pauses. On that virtual machine the first
write to a page costs 3.4 ms for each MiB. A collection that promoted 20 to 30 MB into a growing heap took 90 to 170 ms, which fits.

One run each, at 30,000 calls/s with 400-byte payloads: a crash, a return, and an isolation 50 s later. The last two rows also have the [faster return](leader-balancing.md).

| Worker options | Pauses of one worker: count, sum in s | Call delay p99 ms | Takeovers s | Resident GiB |
|---|---|---|---|---|
| The defaults | 139, 8.7 | 469 | 2.04, 6.98 | 2.0 |
| Generational Shenandoah | 113, 0.1 | 586 | 2.97, 15.8 | 4.2 |
| `-Xms3g -XX:+AlwaysPreTouch` | 33, 2.8 | 360 | 1.94, 1.42 | 3.3 |
| The defaults | 118, 7.0 | 433 | 1.68, 2.07 | 1.9 |
| `-Xms3g`, without huge pages | 36, 4.0 | 452 | 1.69, 2.00 | 2.7 |

Pre-touching is not a default, because every idle worker would then hold 3 GiB. [Sizing](../docs/sizing.md) recommends it for a loaded one.

### A heap that shrinks

Slow isolations recurred on a machine whose memory had all been touched, so that was not the whole cause. The collector's log showed `MaxHeapFreeRatio=25` shrinking the heap
from 1.6 to 1.1 GB after a marking cycle. The young generation is a share of the heap, and a pause took 50 to 100 ms at either size, so the smaller heap only paused more often.
The peak resident size had been reached by then anyway.

The same scenario, one run each, in this order on one machine:

| Worker options | Pauses of one worker: count, sum in s | Takeovers s | Resident GiB |
|---|---|---|---|
| The defaults; the machine's first run, in which the host took 4.4 cores | 122, 14.2 | 1.58, 19.1, and three stalls after the return | 2.1 |
| The defaults, with a profiler | 118, 9.5 | 2.35, 6.51 | 2.0 |
| `-Xms3g -XX:+AlwaysPreTouch` | 38, 3.0 | 1.90, 2.04 | 3.3 |
| The defaults | 143, 9.3 | 1.69, 2.59 | 1.9 |
| HotSpot's `MaxHeapFreeRatio=70` and `GCTimeRatio=12` | 90, 6.2 | 1.36, 1.51 | 2.1 |
| `-Xms3g` | 36, 4.3 | 1.63, 2.37 | 2.8 |

`MaxHeapFreeRatio` was removed. `GCTimeRatio=4` stayed, because the heap's growth with full payloads could not be measured. A default `-Xms` would prevent a start with a smaller `-Xmx`.

Twelve faults then took at most 2.11 s, against 8.39 s before. **That is not this change's own gain:** the machine differed, and the host took less time in each successive run above.
Only the shorter pauses are clearly due to the heap. The 2 MiB limit on a worker's socket, which had been suspected, was the same in all these runs.

## The loads of a takeover

A second takeover took 14 s with CPU to spare. It needed 7,000 loads/s, but the session carried 40 to 100 MB/s, and every notification waited 1 to 3 s behind histories.

Wrong guess: that the server limited the session by writing one frame for each iteration of its event loop. The worker's reader thread used few
samples of a CPU profile, but a wall-clock profile showed that it never idled. The server now writes up to 16 frames at once anyway.

| Change, with 50,000 loads on two cores | Reader µs a load | Task threads µs a load | KB a load |
|---|---|---|---|
| None | 123 | 202 | 24.8 |
| Events are parsed on the task's thread | 64 | 228 | 24.8 |
| A plan's history omits used bodies and unread replies (`CompactHistories`) | 57 | 235 | 10.1 |

- Compaction costs the server's read threads about 50 µs a load. Other task types' events are sent as stored, without parsing.
- The server records at a plan's start whether it reads replies. Searching the input's text at each load had repeated the parser's field names.
- A new worker's first 5,000 loads took 490 to 860 µs each on the task threads, and 310 µs after 4,000 sample replays. Those cost 9 s of CPU, and leave the JDK's socket code cold.
- Notifications pass the histories in the server's queue, and a session requests 32 MiB of histories instead of 64. Neither was measured alone.

Together, these changes shortened the second takeover from 14.0 to 1.76 s with 500-byte payloads. The server queued at most 5 MB,
and the pauses had a median of 51 ms and a maximum of 84 ms.

## Typed tasks

`TripTask` retained 50 KB in 1,530 objects, of which about 1,400 were its own records of the input. 200,000 such tasks needed 10 GB.
The cache counted 28 KB for each, so it filled the heap before it evicted anything. A mapped input now counts twice.
The scenario's task was left unchanged, although releasing its finished steps would halve those records.

| Change | µs to map 1 KB | Allocated KB a call | KB a task | Kept |
|---|---|---|---|---|
| None | 12.4 | 30 | 51 | |
| UTC instants bypass `DateTimeFormatter`, and the buffer pool has no lock | 10.1 | 23 | 50 | Yes |
| Strings of up to four characters are shared | 14.5 | 24 | 43 | No, removed in `2c8950c` |

The look-ups for sharing cost about what the collector saved, and the table would keep values such as card security codes for the life of the process.

With 30,000 tasks in 1,170 MiB, the proportions of two regions at peak, 15% of the calls needed a reload.
A call cost 350 µs instead of 150, and the collector, which shared two cores, fell back to a full collection three times in 40 s.

### What the SDK retains

Heap histograms of 12,000 waiting `TripTask`s at 3,000 calls/s, against a throwaway server, without eviction. Each row adds to the one above.
The collector's CPU time varied more between these single runs than any change could explain.

| Change | KB a task | Objects a task |
|---|---|---|
| None | 49.5 | 1,517 |
| A decimal keeps its source text only if that is not its plain form | 47.3 | 1,422 |
| A waiting task drops its compensations and their replies | 38.8 | 1,354 |

A task that then fails is replayed once, which registers its compensations again. That delays them by a load, and by a commit if a result is still speculative.
The replay precedes the change to `compensating`, because a load could overtake that update, and the replay would then repeat it.

Wrong guess: that replayed events, request bytes or input bytes were retained. The histogram has no room for any of them.
About 34 KB of the rest are the task's own records, 3 KB its stack, and under 2 KB the runtime's objects.
**So 200,000 such tasks need 7.8 GB, and no further trimming of the SDK fits them into 4 GiB.** Only eviction does, at the cost of reloads.

### Eviction order

Eviction in load order ignored when a task would resume. The cache now evicts the longest expected wait: the rest of a sleep, or for
any other step the time already waited. It ranks all executions once for each 3% of the limit, so a task that blocks updates no shared structure.

Reloads for each call, with 3,000 tasks at twice real speed and 38,000 calls a run:

| Tasks that fit | At peak, that is about | Load order | Longest wait |
|---|---|---|---|
| 70% | 133,000 tasks in an 8 GiB heap | 0.091 | 0.052 |
| 48% | 200,000 in 8 GiB | 0.165 | 0.109 |
| 23% | 200,000 in 4 GiB | 0.241 | 0.216 |

An earlier model had predicted a fifth fewer reloads at 40%, for which the change had been rejected unbuilt.

## SDK code at peak

This section and the next were measured on commit 86bc872. [The last one](#with-the-value-mapping-of-010) has the difference to the shipped code.

**Problem.** With `TripTask`, TLS and 300-byte payloads, a worker on three regions used about 95 µs a call: task threads 37, marking 23, the socket's reader 16,
young collections 10 and the writer 7. No task was evicted or replayed. A first reading had found 14 µs of replays, but those were from a restarted worker's takeover.

### Marking

A marking cycle took 5 to 8 s of CPU for 133,000 tasks, and one began about every 25 s.

- **Its frequency.** The worker had G1's defaults. The young generation then takes all free heap, and G1 subtracts that from its threshold for marking.
  `bin/sdk-worker.jvm.options` fixes it at an eighth of the heap. The harness's typed worker uses that file, as the [manual](../docs/sdk.md) recommends.
  A comparison at an eighth of the scale on two busy cores failed: the compiler and the marking threads were starved in both runs.
- **Its cost.** Half of it was `nmethod::oops_do`. For each frame of a waiting virtual thread, G1 reads all relocations of the frame's compiled method.
  The SDK's frames under the task's code had 106 KB of machine code, because the compiler had inlined the load, the input's mapping and the compensations.
  A trampoline (`ExecutionStage`) left 4 KB.

The figures below are from one process without a socket: 18,000 tasks to compile the code, and then six marking cycles over 10,000 waiting `TripTask`s with 1 KB payloads.
Each row adds to the one above. The three builds ran at the same time on two busy cores, because separate runs of one build differed by a factor of 1.8.
Such separate runs with 300-byte payloads had suggested 36, 26 and 16 to 30 µs.

| Change | Median marking µs a task | Objects a task | KB a task |
|---|---|---|---|
| None | 44 | 336 | 10.3 |
| The trampoline | 38 | 331 | 10.1 |
| Inputs share short strings (`StringCache`), and the runtime has 13 fewer objects | 35 | 244 | 8.1 |

Sharing strings had been [rejected](#typed-tasks) for all payloads. An input is mapped once and kept, so the look-ups repay there, and the table is cleared every 200 ms.
The task threads' time did not change measurably: 35 to 44 µs a call in all three builds. Three fifths of it is Jackson, with no method above 4%.

### An estimate that is twice too high

With 1 KB payloads a task retains 8 KB, but halfway through its calls the cache counts about 16 KB, because it counts every reply that was read.
A heap of 3.8 GiB would so hold 120,000 of the 200,000 tasks of two regions, in a quarter of its space.

- Counting only the latest replies would exhaust the heap of code that keeps them all.
- A weak reference to each mapped reply would miss code that keeps a part of one.
- **Chosen:** `EstimateCorrection` scales the estimate by the lowest recent ratio of used heap to estimate. The used heap is an upper bound at any time,
  so no particular collector or notification is needed. The factor stays between 0.5 and 1, and returns to 1 when a collection leaves 80% of the heap in use.

### Wake-ups

Parking and waking carrier threads took 8 µs a call. The server wrote a frame whenever a shard thread had a message, and each frame woke its event loop,
the worker's reader, several carriers, and the worker's writer twice.

- The server flushes a busy session every 2 ms. That adds about 1 ms to a call's delay, and nothing on a quiet session.
- The worker's writer slept for 1 ms after every frame. It now waits 0.75 ms before a frame, and only on a busy session, so one frame answers one frame.

Rejected unbuilt: confirming a speculative result only on request. The `confirmed` notifications cost about 4 µs a call on the worker. They also tell
a replaced execution that its history lacks a result, so removing them would need another proof that no task waits forever. The step table is now one array instead,
which spares each confirmation two cache misses.

## Code that helped only `plan`

**`ResumableCode` was removed** (last in `5ed0b7f`). With the trampoline, a waiting thread is cheap enough. Both builds ran at the same time, with 10,000 waiting plans and 1 KB bodies:

| A plan waits | Task threads µs a call | Marking µs a task | Objects a task | KB a task |
|---|---|---|---|---|
| Without a thread | 17 to 19 | 17 | 57 | 13.1 |
| **As blocking code** | 12 to 17 | 21 to 28 | 64 | 14.5 |

**`CompactHistories` was removed** too, on the [earlier figures](#the-loads-of-a-takeover). It cut a load from 25 to 10 KB, but the worker's CPU was the same with it (292 µs a load),
and the server spent 50 µs to parse every event. A plan's load now has about the size of that of SDK code, which a takeover must carry anyway. A takeover of plans at full size was not repeated.
`ignores_replies` stays, because apply uses it for a history's capacity.

**`InputBodies` stays.** Request bodies are a third of a plan's bytes in the log, on the links and on disk. Stored histories contain its ranges, so deleting it would remove only the
few lines that write them. It cannot help SDK code, whose requests are serialized from objects and are no range of the input.

### Together, at peak

Profiles of `peak-small-payloads` on three regions, one run each, in µs a call. The second run's worker also had the options of `bin/sdk-worker.jvm.options`, where the first had
G1's defaults. That probably explains much of the marking, whose first cycle then came after about 170 s and adds an estimated 3 µs.

| Threads | Before | After |
|---|---|---|
| Tasks | 36 | 33 |
| Socket | 23 | 16 |
| Young collections and refinement | 13 | 10 |
| Marking | 16 | 0 |
| Total | 90 | 59 |

Pauses still take 100 to 175 ms. The `confirmed` notification, about 4 µs, and the task ID in every message remain.

## With the value mapping of 0.1.0

New tasks have [a cheaper mapping](value-mapping.md#cost). Tasks in flight have the runtime above, and 0.1.0's mapping: a [separate pass](bugs/T-strict-mapping.md) checks primitives, and each parser has [its own symbol table](bugs/N8.md).

One process without a socket ran rounds of 5,000 `TripTask`s with 15 calls and 1 KB payloads. The figures are the whole process's, in rounds 6 to 10, on three cores of a busy machine.
The heap is the used size after a collection, halfway through the first round.

| Code | µs a call | Allocated KB a call | Heap MB |
|---|---|---|---|
| 0.1.0, one run | 43 to 52 | 32 | 133 |
| **With that mapping**, one run | 36 to 42 | 32 | 64 |
| The same with one symbol table for every 32 KiB of JSON, two runs | 31 to 37 | 19 | 65, 67 |
| 86bc872, two runs | 20 to 25 | 11 | 61, 62 |

The shared table was not kept: it retains keys, which may be data, between documents. The remaining 10 µs are probably the second pass. Skipping it needs a decision
from the type that no primitive can be missing, which is a redesign of the mapping.

On 500 random programs of `RandomProgram`, about half of them with a takeover at every step, the shipped SDK and that of 0.1.0 scheduled the same step definitions, apart from the values of UUIDs.
`ReleasedHistoryTest` keeps 40 of the histories of 0.1.0.

## The collector in a heap of 3,700 MiB

**Problem.** In `main-job` the workers' collector took 53 µs a call, against 11 with 7,700 MiB ([runs](port.md#with-baton-raft)). The live data is about 43% of the smaller heap,
so G1 began a marking cycle at its initial threshold of 45% soon after the last one.

One run of `main-job` at `e10cc9a` gave each region's worker other options, so that all three had the same host. Region a crashed and region b was isolated.
The figures are the collector's millicores, as pauses + concurrent threads. On three regions, 10 millicores are 1 µs a call.

| Region | Options | The 53 s before the crash | Two regions, after the crash | Three regions again | Young pauses in the run: p50; p90; longest ms |
|---|---|---|---|---|---|
| b | `NewRatio=15`, the previous file | 213 + 184 | 418 + 244 | 177 + 148 | 41; 87; 202 |
| a | `NewRatio=7` | 143 + 95 | | Not comparable: restarted, with more tasks | 66; 105; 120, until the crash |
| c | **`NewRatio=7`, `InitiatingHeapOccupancyPercent=60`** | 121 + 1 | 352 + 329 | 194 + 57 | 58; 115; 156 |

No worker had a full collection or an evacuation failure. The last row was chosen, although [pauses are longer](network-cost.md#a-workers-pauses).

- **It saves 27 µs a call before the crash, but that overstates the lasting gain.** The first marking cycle came after that window. Later it saved about 7 µs.
- **It saves nothing on two regions.** Only a larger heap helped there: 27 µs a call against 58.

At 4,000 calls/s on two busy cores a region and 500 MiB, single runs gave the collector 36 and 53 µs with `NewRatio=15`, 24 with 7, 20 with 3, and 16 with 15 and 1,030 MiB.
`NewRatio=3` paused for 245 ms and was rejected. Three of these five runs failed on the overloaded machine, two of them with violations of P6.
