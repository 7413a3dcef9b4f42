# Full-size payloads saturate the surviving regions

**Problem.** The runs of [peak-load.md](peak-load.md) had 150-byte requests and replies. With 1,000 bytes,
three regions write 400 to 800 MB/s to their shared disk, and two regions have almost no idle CPU.
The first loss of a region now takes seconds; a second one soon after a restart does not. `docs/performance.md` at `ea5cedf` describes the machine.

## Attempts

Every row is a single run, with a timeout of 205 or 215 s. Runs A1 to A6 had a profiler attached and a 35 s
preload, and a bug in the summary script lost their reports. Later runs preloaded for 60 s.

| Run | Configuration | Shards | Fault | Result |
|---|---|---|---|---|
| A1 | Baseline | 24 | Not reached | Timed out with 310,000 tasks overdue. First run on its machine. |
| A2 | Short pauses | 24 | Crash of a | Failed; 35,000 overdue after 21 s |
| A3 | Baseline | 24 | Not reached | Timed out with 74,000 overdue |
| A4 | Short pauses, workers on ZGC | 24 | Isolation of b | Warm-up of 176 s; timed out with 31,000 overdue |
| A5 | Baseline | 12 | Crash of c | Passed; a stall of about 9 s, and another that ended between 18 and 21 s |
| A6 | Short pauses | 12 | Crash of c | Failed; 38,000 overdue at the fault, with 23 ms for a disk write |
| B1 | Final | 12 | Not reached | Warm-up of 193 s; timed out with 22,000 overdue |
| B2 | Final | 12 | Isolation of b | Passed; takeover 10.7 s, call delay 239/1,692 ms, 568 µs a call |
| 1 to 7 | Final | 24 | Various | Runs 2 and 5 (isolations) passed, with 7.3 and 10.0 s; 1 and 3 timed out; 4, 6 and 7 did not recover in 22 s |

**Short pauses** is huge pages, `MaxTenuringThreshold=1` and `MaxGCPauseMillis=40`. It was rejected. Median
pauses fell from 77 to 35 ms in a server and from 165 to 71 ms in a worker (A5, A6). But collections were four
times as frequent and used 0.59 instead of 0.26 cores, and the server's heap grew to its limit of 12.6 GiB,
probably because the state of open calls was promoted.

**Final** is three changes, measured only together:

1. *Huge pages for the heap and for `malloc`, and `MaxTenuringThreshold=1`.* In the finished runs, median pauses
   are 39 to 63 ms in a server and 121 to 179 ms in a worker.
2. *Three RocksDB background jobs on 8 cores, instead of eight.* Equally loaded shards reach their flush and
   compaction thresholds together, and could occupy every core.
3. *A weakly referenced cache of history prefixes*, so that a polled task reads only its new events. The read
   threads used 0.77 to 0.92 cores in the finished runs, and 0.81 to 1.12 before, by a different method.
   RocksDB's blob cache was the first choice, but its Java API has no setter for it.

The evidence for a gain is weak. With 24 shards the baseline reached its fault in neither of two runs, and
the final configuration in six of seven, but the slower preload may explain that.

## Wrong guesses

- *The overload detector misreads ZGC's pools.* Its code selects only the old generation. This was not tested.
- *Twelve shards take over faster.* They saved 10% of the CPU, but took 10.7 s against 7.3 s.
- *A machine's first run is slow because its memory is touched for the first time.* After 110 GiB had been
  written and freed, the first run still waited 486 core-seconds for the host, against 281 and 326 without.

## Where the time goes

| Phase of a takeover | Ends after, runs 2 and 5 | Runs 4, 6 and 7 |
|---|---|---|
| First election | 0.7 to 0.8 s | 0.7 to 0.8 s |
| Last handover to the other survivor | 1.2 to 1.7 s | 1.6 to 3.7 s |
| Calls/s first exceed 30,000 again | 6 to 7 s | 7 to 9 s |
| Under 0.1% of the tasks are overdue | 7.3 to 10.0 s | Not while under load |

A surviving server in run 2 used these cores: shard threads 1.27, HTTP and worker connections 1.08, history
reads 0.77, gateway 0.55, flush and compaction 0.50, garbage collection 0.31, compiler 0.27, peer I/O 0.23.

## Alternating runs with one crash

`bin/baton fault-test scenarios/peak-takeover.yaml --region a`, then `b` and `c`, with a timeout of 235 s. Calls/s, call delay, CPU
and the mean time of a disk write are from before the fault. Memory is the peak resident size of the largest server and worker.

| Commit | Crash | Takeover s | Calls/s | Call delay p50/p99 ms | CPU µs | Write ms | Memory GiB | Result |
|---|---|---|---|---|---|---|---|---|
| `83992c5` | a | Over 22 | 25,250 | 610/7,967 | 649 | 22.5 | 8.2, 6.6 | Failed: 6,963 violations of P6 |
| `cf22e82` | a | 9.23 | 28,407 | 236/553 | 481 | 9.3 | 7.7, 4.8 | Failed: 28,189 calls/s overall, minimum 28,500 |
| `83992c5` | b | Over 17 | | | | 2.7 | | Timed out with 87,000 overdue; 479 s of waiting for the host's cores |
| `cf22e82` | b | 4.52 | 29,857 | 85/339 | 587 | 0.6 | 6.3, 4.4 | Passed |
| `83992c5` | c | Over 22 | | | | 1.5 | | Timed out; 23,000 overdue when the starts stopped |
| `cf22e82` | c | 10.65 | 28,232 | 215/626 | 476 | 8.3 | 8.0, 5.0 | Failed: 28,481 calls/s overall |

CPU limits the takeover at `cf22e82`: in its first 6 s the survivors use 7.4 to 7.7 of 8 cores, while a disk write takes under 2 ms
and a server's longest pause is 79 ms. See [deoptimization.md](deoptimization.md). Before the fault, the call delay follows the disk.

## Alternating runs with a crash, a return and an isolation

The same scenario with `duration: 88s`: a crash at 18 s, the return at 38 s, and an isolation of the next region at 68 s.
The timeout was 255 s. `1d9919a` adds the options against deoptimization to `e1c24f8`. **No run passed, and none recovered from the
isolation in the 20 s before the starts stopped.** The four reports show no duplicate, loss or stale call.

| Commit | Regions | Calls/s | Call delay p50/p99 ms | CPU µs | Write ms | Crash: first stall ends, takeover s | After the return s | Peak overdue | P6 violations | Starts in 15 s | Memory GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `e1c24f8` | a, b | 28,175 | 238/469 | 585 | 4.5 | 21.1, 21.1 | 29.1 | 121,331 | 55,051 | 68% | 14.7, 7.8 |
| `1d9919a` | a, b | 29,048 | 222/493 | 573 | 4.5 | 4.2, 9.6 | Over 30 | 105,792 | 15,749 | 51% | 14.2, 6.9 |
| `e1c24f8` | b, c | Timed out | | | 0.9 | | | At least 72,318 | | | |
| `1d9919a` | b, c | 29,210 | 376/970 | 681 | 4.6 | 5.9, 35.0 | 26.6 | 111,659 | 64,480 | 69% | 10.5, 7.9 |
| `e1c24f8` | c, a | Timed out | | | 0.4 | | | At least 114,996 | | | |
| `1d9919a` | c, a | 20,835 | 254/10,813 | 640 | 6.1 | Stalled from 8 s before it to the end | Over 30 | 99,542 | 18,409 | 60% | 12.2, 6.5 |

- In the first four runs the survivors used 7.0 to 7.8 cores while the region caught up. In the last two they used at most 6.3, and a
  disk write took 10 ms.
- The isolation comes 30 s after the return, against 135 s in `zimlo.yaml`. The returned region had probably not caught up, and the
  quorum needed it: the fifth run completed under 1,000 calls/s for about 15 s.
- The clients lagged 13% to 21% of the time in the first three reports.
- Each run logged at most two log writes of over 500 ms. The fourth and sixth runs directly followed a killed run.
- The records of the runs that violated P6 were not kept. In two, 185 and 3 violations were listings of calls that were not exposed.
  The last run stalled before its fault with half of the cores idle, for an unknown reason.

## After write-behind

Single runs, with [write-behind](write-behind.md). None violated P1 to P5. Call delay and CPU are from before the first fault.

| Commit | Scenario | Takeover s | Call delay p50/p99 ms | CPU µs | Starts in 15 s | Memory GiB | Result |
|---|---|---|---|---|---|---|---|
| `2b149c4` | `peak-takeover`, a | 3.52 | 144/595 | 553 | 99.995% | 6.0, 7.1 | Passed |
| `2b149c4` | `peak-takeover`, c | 7.89 | 158/493 | 506 | 99.996% | 6.9, 5.4 | Passed |
| `2b149c4` | `peak-secure` | 35.6 | 76/230 | 611 | 99.88% | 6.0, 5.3 | Failed: 26,605 calls/s |
| `2b149c4` | `peak-typed-tasks` | 61.6 | 494/1,282 | 739 | 94.5% | 7.7, 8.0 | Failed: 22,736 calls/s, 2,023 violations of P6 |
| `2b149c4` | `peak-storm` | 14.7 | 84/356 | 550 | 99.98% | 6.8, 5.1 | Passed: 130,147 signalled tasks in 14.5 s |
| `2b149c4` | `zimlo` | 308, one stall from the crash to the end | 77/360 | 549 | 83.8% | 13.9, 7.9 | Failed: 26,720 violations of P6 |
| `a73a9e8` | `zimlo`, first 90 s | 15.6; the first stall ended at 2.17 | 84/486 | 580 | 99.998% | 6.0, 6.4 | Passed; the second stall was 20 ms, during thread dumps |
| `a73a9e8` | `peak-secure` | 3.27 | 110/449 | 593 | 99.999% | 6.4, 4.9 | Passed |
| `9ab6497` | `zimlo` | Crash 2.02, return 78.4, isolation 59.1 | 109/641 | 599 | 95.5% | 9.9, 8.0 | Passed; free disk space fell to 1 GiB |
| `9ab6497` | `peak-empty-disk` | Crash 2.32, return 89.5, isolation 14.8 | 113/265 | 483 | 99.998% | 8.1, 7.1 | Failed its limits of 0 and 3 s |
| `9f11776` | `peak-successive-faults`, 700 bytes | Median 34.5, worst 93.6 | 80/287 | 569 | 99.63% | 10.1, 7.9 | Failed its takeover limits |

**One survivor fell behind with idle cores.** In `peak-secure` at `2b149c4`, region b sent 92% of the late calls, while both survivors used
7 cores. At `a73a9e8`, one HTTP event loop of b ran 82% of the time and waited for a core 12%, often parsing starts; no other thread of b exceeded
40%. `adfb199` therefore added event loops. But the long stalls had already gone at `a73a9e8`, whose changes include a larger worker cache,
so their cause is not established. Of the P6 violations in `zimlo`, 87% were idle tasks that made a call after their final read.

**An empty disk is refilled in a minute.** After the restart, the last shard had joined as a [witness](witness.md) at 5.7 s, had its state at
41.9 s and its history at 58.6 s. The return's 89.5 s is the end of the last of three stalls of 70 to 150 ms, during the handovers.

**A restarted region was slow at the next fault.** The twelve faults (`retention: 30s`, a 35 s preload, `duration: 700s`) took:

| Fault | Takeovers s, in order |
|---|---|
| Crash | 2.05, 21.7, 33.6, 7.9, 10.1, 12.4; the second and third began during the previous stall |
| Isolation, 50 s after a restart | 81.7, 93.6, 56.6, 47.0, 54.0, 35.4; the last ended with the load |

Before five isolations the restarted region led no shard, and before the sixth it led one. It then led 12 within 2 s, and sent 61% to 94% of
the late calls. In `zimlo` its worker was still idle 135 s after the restart. Code that had not been compiled yet is the probable cause.
The host took 1.3 to 2.9 cores during the first isolation.

## A comparison with the baseline that gave no result

Six alternating runs of `peak-takeover`, at `48967e9` and `a4bdeb7`, all reached a timeout of 360 s before their reports. The machine's cores
waited 1,530 to 3,117 s a run for the host, and both commits completed only about 15,000 calls/s.

## The baseline at 10,000 calls/s

`bin/baton fault-test benchmarks/scenarios/crash.yaml --rate 10000 --region a`, then `b` and `c`, alternately at both commits, with
1,000-byte payloads and 30 s tasks. All six passed without a violation. Figures separated by semicolons are from the 5 s before the crash,
from two regions, and from after the return. Only the first run's harness lagged for over 1% of the time.

| Commit | Crash | Takeover s: crash, return | Resolution s | Call delay p50/p99 ms | With takeovers | Start p99 ms | Starts in 15 s | CPU µs | CPU µs, whole run | Servers MiB | Workers MiB | Steal s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `48967e9` | a | 1.21, 11.45 | 12.2 | 59/140; 76/179; 74/346 | 76/406 | 180; 2,243; 568 | 99.706% | 1,103; 799; 1,312 | 1,113 | 5,056, 3,585, 3,123 | 1,025, 1,303, 1,264 | 3 |
| `bad5d15` | a | 1.89, 0 | 16.1 | 56/122; 74/155; 71/152 | 72/157 | 164; 2,224; 1,412 | 100% | 807; 622; 1,000 | 847 | 2,658, 2,794, 2,813 | 948, 1,679, 1,689 | 1 |
| `48967e9` | b | 1.83, 0 | 18.9 | 57/123; 95/195; 75/439 | 89/331 | 163; 2,193; 631 | 100% | 984; 662; 1,069 | 917 | 2,930, 3,302, 2,887 | 1,317, 463, 1,323 | 1 |
| `bad5d15` | b | 1.38, 0 | 17.4 | 56/116; 94/192; 75/186 | 89/191 | 166; 2,189; 881 | 100% | 774; 598; 1,088 | 871 | 2,771, 2,699, 2,859 | 1,678, 1,050, 1,683 | 2 |
| `48967e9` | c | 1.51, 0 | 16.3 | 59/120; 54/158; 55/487 | 55/373 | 180; 2,103; 693 | 99.889% | 1,166; 676; 1,108 | 954 | 2,894, 2,929, 3,617 | 1,315, 1,321, 685 | 21 |
| `bad5d15` | c | 1.46, 0 | 13.9 | 56/116; 54/166; 56/119 | 55/160 | 177; 2,105; 215 | 100% | 834; 636; 1,119 | 904 | 2,767, 2,846, 2,671 | 1,681, 1,681, 1,041 | 7 |

The takeover after a crash is unchanged. The medians of the call delay's p99 with takeovers fell from 373 to 160 ms, and of the whole run's CPU
from 954 to 871 µs. A worker is larger, and the starts' p99 after the return is worse in two of three runs.

## The peak at `bad5d15`

Single runs with 1,000-byte payloads. None violated P1 to P5 or stalled before its first fault. Latency and CPU pairs are from before that fault
and from after its takeover. Lag is the share of the time in which the harness's clients and providers lagged, so every report warned of imprecise latencies.

| Scenario | Result | Takeover s (stalls, first ends) | Resolution s (calls) | Call delay p50/p99 ms | Starts in 15 s | Start p99 ms | CPU µs | Servers MiB | Workers MiB | Lag % | Steal s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-one-way-cut` | Passed | 6.84 (5, 2.15) | 37.6 (11,087) | 74/241; 146/664 | 100% | 234; 866 | 540; 485 | 5,566, 5,624, 5,140 | 2,564, 2,936, 3,567 | 4.8, 8.8 | 254 |
| `peak-link-cut` | Passed | 0 | 40.5 (18,934) | 78/192; 96/259 | 100% | 231; 433 | 562; 549 | 5,144, 4,981, 4,845 | 2,554, 2,602, 2,457 | 0.3, 7.1 | 308 |
| `peak-secure` | Passed | 6.65 (2, 2.09) | 18.3 (10,566) | 88/235; 123/653 | 99.979% | 304; 2,437 | 595; 424 | 5,516, 6,122, 5,236 | 2,418, 3,011, 2,678 | 3.4, 9.9 | 155 |
| `peak-backlog` | Passed | 5.56 (1) | 72.6 (29,106) | 122/470; 90/283 | 100% | 548; 2,324 | 543; 415 | 5,480, 6,267, 5,601 | 2,204, 4,325, 4,122 | 3.1, 7.6 | 1 |
| `peak-typed-tasks` | Failed: 27,977 calls/s | 9.67 (7, 3.09) | 19.6 (9,904) | 99/459; 131/519 | 100% | 489; 2,363 | 650; 479 | 6,473, 8,916, 5,530 | 7,180, 8,144, 8,142 | 0.4, 4.8 | 2 |
| `peak-storm` | Passed | 10.11 (1) | 19.5 (10,165) | 82/355; 84/244 | 99.999% | 411; 2,253 | 475; 366 | 3,748, 6,757, 6,207 | 1,643, 2,087, 2,262 | 4.8, 4.8 | 0 |
| `peak-short-overload` | Passed | Surge 71.1 (33, 31.9), its end 0 | | 77/190; 98/496 | 94.5% | 247; 517 | 482; 456 | 6,926, 6,430, 5,732 | 2,231, 2,233, 2,245 | 0.2, 8.1 | 5 |
| `zimlo`, contended host | Failed: 20,090 calls/s, 29 final reads missing | Crash 119 (6, 22.3), return 135 (48), isolation 18.5 (5) | 20.7 (9,950); one of 6,409 unresolved | 86/323; 120/557 | 52.4% | 345; 438 | 600; 766 | 14,373, 14,461, 14,461 | 2,948, 3,524, 3,233 | 46.4, 14.1 | 2,377 |
| `zimlo`, `retention: 15s` | Failed: 27,560 calls/s, **22 violations of P6** | Crash 1.72 (1), return 131 (31), isolation 11.4 (1) | 19.8 (9,618); 17.9 (9,327) | 78/337; 109/550 | 89.1% | 384; 2,540 | 548; 451 | 7,468, 6,131, 6,872 | 2,888, 3,681, 3,770 | 2.0, 6.7 | 379 |

- **The return still stalls tasks.** The last row is the run of [this chart](zimlo.svg). Its longest stalls, of 11 and 23 s, coincide with mean disk
  writes of 13 and 31 ms, against under 1 ms before the return. The host took up to 2.5 cores during the return. Free disk space fell to 11 GiB.
- **The 22 violations** are calls that were listed although no fault had exposed them: 14 with `gateway_unreachable` and 8 whose reason is reported as `unknown`.
  Region b sent 21. The three examples were listed at 164 s, in the 11 s stall. The logs were not kept, so the cause is not established.
- **A server that lacks CPU grows to 14 GiB.** The contended run lost 4 to 11 cores from the crash on. Its second figures are from after the isolation.
- In the one-way cut, `peak-secure` and `peak-typed-tasks`, region b sent at least 90% of the late calls in every stall after the first.
- `peak-backlog` made 463 of 500 allowed queries a second, without a 429. `peak-storm` resumed 130,125 tasks in 10.1 s.
- In `peak-short-overload`, refusals began after 26 s, and the sampled rate was then 35,000 to 53,000 calls/s. It refused 70,181 requests and no task changed its owner.
  The longest stall was 1.9 s with 2,234 overdue tasks, and the longest call delay 2.2 s. Its second figures are from after the surge.

Six attempts have no report. Three were stopped in the preload and one before the build, at 7% to 40% of steal time. An unchanged `zimlo` was stopped
at 210 s, with 5 stolen cores and 4.8 GiB of free disk space. `peak-empty-disk` reached the machine's time limit during its final reads.
`peak-successive-faults` and `peak-two-regions` were not run at this commit.

## With the faster return, at smaller payloads

Single runs with `retention: 15s`, on a machine with 24 GiB of disk. None violated a promise.

| Commit | Scenario, bytes | Takeovers s | Stalls after a return | Other |
|---|---|---|---|---|
| `ff7e47c` | A 60 s outage, then an isolation; 300 | 2.35, 2.21 | None | So the full-size run's stalls depend on its payloads or its machine. |
| `ff7e47c` | The same, with the disk capped at 320 MiB/s | 1.92, 6.77 | None | The five-second means stayed under the cap, so this did not reproduce them. |
| `ecfc056` | `peak-empty-disk`; 400 | 1.44, 1.78 | None | Passed |
| `ecfc056` | `peak-successive-faults`; 150 | Crashes 1.86, 1.69, 2.06, 1.81, 0, 1.76; isolations 2.50, 1.57, 9.18, 2.16, 6.73, 2.00 | One, 2 s before the fifth isolation | The host took 1.3 cores on average. |
| `4095f52` | `peak-two-regions`; 150 | 1.67, and a later stall | | 97/281 ms and 400 µs a call for 15 minutes |
| `efb9534` | `peak-successive-faults`; 150 | Crashes 0, 1.86, 1.94, 1.55, 1.30, 1.72; isolations 2.30, 8.39, 5.30, 7.66, 4.27, 4.78 | One of 1.1 s | The host took 0.4 cores, nearly all before the third isolation. |
| `efb9534` | `zimlo`; 250 | 1.56, 0 | None | Under 2 GiB were free from 20 s after the return, so starts were refused and the load fell. |
| `efb9534` | `zimlo`; 100 | 0, 1.36 | None | Passed at 246 µs a call, against 611 in the preceding run with 150 bytes. Pauses halved too, so the host probably changed. |

- **The faster return did not remove the slow isolations.** One short run had suggested that. The second long run was worse than the first, without a busier host.
  Between them, the bytes pending on a worker's socket were limited to 2 MiB, and elections and reads changed. None of these was compared alone.
- **Two long runs stalled for 1 s, both 602 s after their start.** No server had been up that long in one of them. That machine writes dirty pages after 600 s, and the harness
  had never synced its records, which share the servers' disk. It now syncs every 4 MiB, and the next run had no stall at that time.

## After the change to the worker's heap

`docs/performance.md` at `ea5cedf` has these runs, and [worker-cost.md](worker-cost.md#a-heap-that-shrinks) the change. Further details:

- The twelve takeovers at `ad1e61a` were 1.72, 1.17, 1.84, 1.54, 1.27 and 1.63 s for crashes, and 1.78, 1.72, 0, 1.47, 2.11 and 0 s for isolations. The host took 0.1 cores.
  The short hold-down stayed, because none of the returns stalled.
- In `peak-link-cut`, one of 19,186 exposed calls had no outcome at its final read, soon after the run ended 22 s after the cut. A lost reply takes 30 s to time out,
  which is the probable cause. The record was not kept.
- The storm took 15.9 s, against 10.1 s at `bad5d15` with larger payloads on another machine. Its clients lagged 29% of the time. The difference was not investigated.
- Both late stalls of `peak-two-regions` were in region b, at about the time of mixed collections that paused its server for up to 130 ms and its worker for 210 ms. Those alone are too short to explain them.
- On two saturated cores, `rolling-restart` and `provider-faults` missed their time limits, without a violation. Both passed on the eight and four cores that they are specified for.
- `peak-short-overload` barely exceeds the capacity with 300 bytes, so it says little about refusals.

**A profile of a survivor,** with 400 bytes, as shares of its 4.5 sampled cores:

| Work | Share | Largest parts |
|---|---|---|
| Status reads | About 35% | RocksDB scans 12%, rendering 6%, HTTP/2 replies 5%, parsing events 2% |
| Applying entries | 20% | Commands 10%, saving changes 6% |
| The gateway | 9% | |
| Garbage collection | 8% | |
| Flushes and compaction | 5% | |

Three ways to cheapen the reads were rejected unbuilt. A prefix filter would save an estimated 1.5%. Storing payloads apart from their events would double the writes of apply.
Refusing reads during a takeover would free most of a core or more, but just when customers ask about their bookings.

## Open

- Typed tasks saturated the survivors at 7.7 cores, and their workers paused for 1.3 to 1.4 s of the first 6 s.
- A worker's collections pause it for up to 190 ms even without a fault, and it exceeded its 4 GiB target in every full-size run before `bad5d15`.
- `zimlo` nearly filled the 79 GiB disk at `9ab6497`, which may explain its late starts. At `5888247` it used about 2 GiB more and failed
  with a full disk 74 s after the restart, without a report. The restarted region had led no shard by then.
