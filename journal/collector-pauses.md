# The collector's pauses, and a server's resident memory

## Problem

The call delay's p99 on two regions was 371 to 556 ms against a target of 200, and a worker's mixed collections took 140 to 185 ms. Servers had 4.0 to 4.2 GiB resident against a target of 4.
**The pauses were not shortened.** Every option that did so at a quarter of the size cost CPU, and the two that ran at full size gained nothing there.

## The p99 on two regions includes the takeover

Wrong guess: that pauses alone set that figure. A phase leaves out a takeover only until its last stall ends. A takeover without a stall therefore counts, and its 2 to 3 s are 5% of the 45 s on two regions.
In a full-size run whose phase had a p99 of 371 ms, the 2 s windows at the end of that phase had a *p99.9* of 296 to 385. At a quarter of the size, phases with 270 and 340 ms had a median p99 of 213 and 215 ms in their later half seconds.
The definition was not changed. So the figure falls with the takeover's length first, and only then with the pauses, and even without the takeover it would miss its target.

## What a worker promotes

About 1.3 to 2 KB for each call, and 80% of what survives one collection survives the next. A histogram of 31,700 waiting tasks had 7.9 KB in 210 objects for each:

| Owner | KB | Objects |
|---|---|---|
| The task's input, latest reply and result: strings, records, lists | About 4.5 | About 165 |
| Stack chunks; a third of the threads retain a second one | 1.4 | 1.5 |
| The virtual thread and the SDK's runtime | About 1.7 | About 43 |

A task replaces its latest reply and its stack chunk at each step, and keeps both through its next sleep or signal wait, for half a minute on average. So old regions fill with garbage between live inputs, and a mixed collection copies mostly live data.
Copying is over half of a pause, and scanning cards the rest. The SDK can remove little of that: its own objects are created once for each task.

## Options of the worker

`overload/base`, 2 cores a region, one region for each variant of a run. Runs 1 to 3 and 5 are on two regions with heaps of 925 MiB, and run 4 on three with 650. Compare rows within a run.
*Paced* means `MaxGCPauseMillis` of 30 to 50 and `G1MixedGCCountTarget` of 12 to 16. With the default goal of 200 ms, G1 adds old regions to a mixed collection until it reaches that.

| Run | Options | Pauses p50; p90; longest ms | Cores: collector + tasks |
|---|---|---|---|
| 1 | Shipped | 72; 164; 172 | 0.11 + 0.23 |
| 1 | Paced, `MaxTenuringThreshold=0` | 40; 61; 69 | 0.10 + 0.29. It allocated 70% more, probably in replays: continuous marking makes the cache evict. |
| 2 | Paced | 90; 151; 213 | 0.14 + 0.24 |
| 2 | Paced, `MaxTenuringThreshold=0` | 68; 112; 163 | 0.16 + 0.25 |
| 3 | Paced, `NewRatio=11`, live threshold 60% | 73; 102; 135 | 0.13 + 0.22 |
| 3 | Paced, `NewRatio=15`, live threshold 70% | 57; 95; 121 | 0.19 + 0.22 |
| 4 | Shipped | 71; 120; 135 | 0.08 + 0.20 |
| 4 | Paced, `NewRatio=10`, live threshold 70% | 64; 97; 136 | 0.09 + 0.20 |
| 4 | Paced, `NewRatio=15`, live threshold 70% | 44; 83; 136 | 0.11 + 0.21 |
| 5 | Paced, live threshold 60% | 93; 122; 170 | 0.14 + 0.22 |
| 5 | Generational Shenandoah | 0; 0; 5 | 0.60 in all. Its region was saturated for 10 s, and the takeover failed its limit of 5 s. |

| `main-job` on two regions, [a contended host](cpu-per-call.md#at-full-size) | Steal time | Pauses p50; longest ms | Collector µs a call |
|---|---|---|---|
| Paced, `NewRatio=11`, live threshold 60% | 9% | 113; 220 | 70 |
| Shipped | 3% | 97; 208 | 46 |
| Paced, live threshold 60% | 0% | 80; 195 | 40, against 32 and 33 in earlier quiet runs of the shipped options |

A pause does not shrink with the young generation, because the cards of the resumed tasks and their replies are copied at any size, and the collector's threads share their cores with the server.
What remains untried is two workers in a region, each with half of the heap and of the calls.

## A server's resident memory

A server has under 1 GB of live objects and about 0.85 GB outside the heap. The rest is heap that G1 adds. It does so when pauses exceed 1 / (1 + `GCTimeRatio`) of the time, and scales that threshold down while the heap is under half of its limit:
to 2.5% for 2 GB of 12.5. Every takeover and backlog exceeds that.

| `main-job`, one run each | Resident MiB | Pauses of three servers in 25 s | Collector µs a call |
|---|---|---|---|
| HotSpot's `GCTimeRatio=12` and `MinHeapFreeRatio=40` | 4,624 on a contended host; 4,053 earlier | 70 | 13 |
| 4 and 10 | 3,666; 4,343 with 11% of steal time | 121; 119 | 19; 24 |

**Chosen: 8 and 10,** between the two, because 6 µs is too much for the last 300 MiB. That setting is an interpolation, and had not run at full size when it was chosen.

One later run at a quarter of the size had heaps of 500 to 3,100 MiB, and a crash and return of the third region:

| Surviving server | Largest heap MiB | Collector before the crash, µs a call for one region | Time paused in the 40 s after the takeover |
|---|---|---|---|
| HotSpot's options | 998 | 8.5 | 1.1 s |
| 8 and 10 | 780; the returning server had 882 | 11.2 | 1.5 s |

So a fifth less heap costs a third more collection, or about 4 µs a call at full size. That return had no stall.
