# A takeover deoptimized the hot code

**Problem.** With large payloads a takeover at peak took 4.5 to 10.7 s, although the elections ended within a second. Both survivors used 7.5 of 8 cores
while they completed as few as 6,000 calls/s.

**Wrong guess: history loads.** They are 30 KB each, at about 10,000 a second. A profile of the six seconds after the crash gave them 3% of a server.
The JIT compiler had 24% of the server and 23% of the worker. A takeover takes branches that have never run. The optimizing compiler had replaced each by a trap
that discards the compiled method, so the hot paths fell back to slower tiers at the moment of the highest load.

**Change.** `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` make it compile those branches.

| Crash at peak, 600-byte payloads, one run each | Calls/s in the next five seconds, thousands | Takeover |
|---|---|---|
| Default, with the profiler | 17, 8, 12, 27, 24 | About 9 s, by the progress lines |
| Default | 18, 15, 28, 34, 25 | About 5.5 s, by the progress lines; the disk filled before the report |
| No traps | 18, 26, 34, 29, 30 | 1.95 s |

[peak-load-payloads.md](peak-load-payloads.md) has the alternating runs with 1,000 bytes.

**Cost.** Two separate runs gave 5.55 cores a region with these options and 4.96 without, but [side by side](side-by-side.md) the difference is 1 to 6%. HotSpot has no limit for
untaken branches alone, so null checks, type checks and some intrinsics lose their traps too. Each capturing lambda is then allocated by a native call, which is 1.9% of a server's profile.

## Limits of 1

With the rest of the code cheaper, the limits of 0 cost more than that. Allocating lambdas alone was 10 of a server's 294 µs. `overload/base`, µs a call for one region without the compiler, side by side:

| Run | Options | Server | Worker |
|---|---|---|---|
| 1 | Limits of 0 | 129 | 34.0 |
| 1 | HotSpot's limits | 115 | 27.7 |
| 1 | HotSpot's limits, and `-XX:-C1ProfileBranches`, so that no branch counts as never taken | 121 | 30.8 |
| 2 | HotSpot's limits; limits of 1 | 117.5; 118.7 | |
| 2 | HotSpot's limits, and `-XX:-UseInterpreter`, which should disable only the traps of branches | Its compiler used five times as much, and it gave up shards | |
| 3 | HotSpot's limits; limits of 1 | 129.5; 127.4 | |

A limit of 1 has the whole gain: a method speculates until its first trap of each kind. Crashes at this scale had peak delays of 0.9 to 1.5 s with and without it.
At full size the servers' compilers used 1.1 to 1.6 cores in the 2 s after a fault, against 0.6 to 1.7, and the workers' 0.6 to 1.2 after the first fault, against 0.3 to 0.4.

In [two full-size runs](cpu-per-call.md#at-full-size) with limits of 1 on a contended host, the return stalled, and in the run between them it did not. So the limits stayed at 0, and these runs followed on one quiet host.
They are `main-job` with crashes of 45 s, with the same limits for servers and workers.

| Limits | µs a call: three regions; two | Servers'; workers' threads on three regions | Crash: peak delay s (stalls) | Return: peak delay s (stalls) |
|---|---|---|---|---|
| 1 | 398; 372, 383 | Shard 106, HTTP 56, Raft 45, gateway 40; 60 | 1.49 (3), 1.00 | 2.09 (2), 1.27 (1) |
| 1 | 398; 373, 381 | 107, 57, 46, 40; 60 | 1.29, 1.58 (2) | 0.63, 2.56 (4) |
| 0 | 399; 395 | 103, 57, 44, 41; 65 | 1.05 | 2.15 (3) |

**The limits stay at 0.** Both guesses were wrong:

- **That the tenth carries over to full size.** A server gains nothing on three regions, a worker 8%, and two regions 4.5% in all. Why it gains more on 2 cores was not examined.
- **That the limits stall returns.** The return stalls with either, from 16 to 20 s after the restart, as its backlogs end. What limits of 1 lengthen is the takeover: two of four stalled, against none of [three more](main-job.md#where-the-time-goes-with-composition-and-the-partial-archive) with limits of 0.

**Workers keep them too.** In one run of `overload/worker-deployment`, the restarts of two workers with limits of 1 had peak delays of 591 and 780 ms, and that of the third, with limits of 0, had 552. The scenario's limit is 400.
