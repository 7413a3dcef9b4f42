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

So 200,000 such tasks fit only with about half of them evicted, and each of those costs a history load at its next result.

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
