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
