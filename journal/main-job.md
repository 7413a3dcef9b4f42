These runs predate the present code: they measured the line that ends in commit 86bc872. Its data path ships, and its Raft core does not.

# `main-job` at full size

The latest runs are those of [the regression at `56b7148`](#the-regression-at-56b7148).

## Method

`scenarios/main-job.yaml` ran unchanged, three times at `ce25c80` (`benchmarks/PREVIOUS`, on SOFAJRaft) and three times at `757493e` (on `baton-raft`).
The seeds were 90210, 90211 and 90212, with `--region` b, a and c. A run is named after that region.

**The two commits ran on different machines, not alternately, so the comparison shows no gain.** Each machine had 32 AMD EPYC cores and 128 GiB.
The harness of `757493e` gives the SDK worker the options of `bin/sdk-worker.jvm.options`, and that of `ce25c80` does not.

The first attempt alternated `ce25c80` with `e520e05`. In all three runs of `e520e05`, a server exited with code 1 within 15 s.
The logs were not kept. That build did not ship `baton-raft` with the command, which `757493e` corrects.

## Runs

| Figure | `ce25c80`, b | a | c | `757493e`, b | a | c |
|---|---|---|---|---|---|---|
| Result | **Failed** | Passed | Passed | **Failed** | Passed | Passed |
| Violations of P6 | **3,377** | 0 | 0 | **2,983** | 0 | 0 |
| Calls/s, at least 28,500 to pass | **28,220** | 29,470 | 29,296 | **28,235** | 29,089 | 29,827 |
| Crash: takeover s (stalls) | 33.77 (4) | 2.15 (1) | 1.75 (1) | 1.02 (1) | 6.77 (5) | 0 |
| Return: takeover s (stalls) | 78.79 (26) | 72.66 (10) | 68.69 (8) | 79.84 (13) | 67.15 (9) | 26.05 (4) |
| Isolation: takeover s (stalls) | 42.58 (3) | 10.84 (1) | 20.35 (4) | 54.80 (2) | 4.30 (6) | 0 |
| Crash: peak call delay ms | 2,677 | 3,113 | 2,531 | 1,304 | 1,788 | 1,337 |
| Return: peak call delay ms | 8,212 | 5,394 | 9,994 | 36,209 | 4,346 | 1,990 |
| Isolation: peak call delay ms | 36,667 | 6,480 | 19,137 | 49,021 | 1,782 | 1,240 |
| Resolution s: crash; isolation | 16.1; 42.7 | 15.9; 18.3 | 20.2; 19.3 | 21.0; 45.9 | 20.0; 18.2 | 20.4; 17.4 |
| Reconciled calls: crash; isolation | 10,093; 11,108 | 10,618; 10,325 | 10,895; 8,708 | 10,398; 8,306 | 10,408; 10,569 | 10,172; 10,575 |
| Calls for an operator: crash; isolation | 54; 30 | 58; 304 | 89; 333 | 87; 326 | 81; 37 | 59; 28 |
| Call delay p50/p99 ms: before the crash | 93/371 | 100/403 | 82/268 | 105/462 | 79/197 | 72/155 |
| After the crash | 232/606 | 100/321 | 99/639 | 159/424 | 114/324 | 75/302 |
| After the return | 202/1,152 | 336/610 | 148/702 | None | 152/720 | 90/391 |
| After the isolation | None | 136/541 | 156/612 | None | 209/799 | 106/369 |
| Whole run, without takeovers | 127/535 | 112/483 | 98/604 | 141/431 | 118/618 | 84/349 |
| Whole run, with takeovers | 260/3,215 | 160/1,768 | 163/3,262 | 214/3,998 | 148/1,422 | 86/531 |
| Start p50/p99 ms before the crash | 149/399 | 148/445 | 129/297 | 157/519 | 119/237 | 109/208 |
| Status read p50/p99 ms before the crash | 131/385 | 120/383 | 111/273 | 117/418 | 102/201 | 98/176 |
| Starts acknowledged within 15 s, % | 93.21 | 99.09 | 97.17 | 94.78 | 95.93 | 99.85 |
| Overload refusals | 75,618 | 14,098 | 40,354 | 53,015 | 45,509 | 2,118 |
| CPU µs a call: before the crash | 588 | 594 | 626 | 615 | 560 | 505 |
| After the crash | 488 | 439 | 445 | 448 | 424 | 404 |
| Whole run | 636 | 563 | 585 | 621 | 589 | 522 |
| Disk bytes per payload byte | 2.81 | 2.84 | 2.83 | 2.49 | 2.61 | 2.58 |
| Largest server; worker, MiB resident | 8,308; 6,234 | 8,714; 5,347 | 7,503; 6,609 | 6,727; 5,245 | 7,201; 5,218 | 6,096; 5,184 |
| Largest data directory, MiB | 21,642 | 19,655 | 21,559 | 24,976 | 20,199 | 18,116 |
| Clients; providers lagged, % of the time | 4.6; 8.4 | 0.1; 5.0 | 0.3; 5.4 | 10.8; 13.3 | 0.9; 9.7 | 0.1; 4.2 |
| Time that the virtual CPUs waited for the host, s | 39 | 3.1 | 2.5 | 357 | 51 | 2.5 |

"None" means that stalls covered the phase. No run stalled before the crash, and none reported a violation of P1 to P5.
The figures of the two runs that violated P6 are for diagnosis only.

## At 45,000 calls/s

`scenarios/peak-headroom.yaml` ran once at `3d22e04` and then once at `278dc6c`, on one machine of the same kind, with seed 90211 and `--worker-java-option=-Xmx6g`.
**Neither sustained the load, and neither gave a report**: the preload took several times its 60 s, so our timeout of 500 s ended both runs before the check.
Only the last progress rows were kept. They cover different phases, and the host was contended, so they measure no gain.

| Figure | `278dc6c` | `3d22e04` |
|---|---|---|
| Preload and warm-up, planned as 90 s | 451 s | 305 s |
| Period of the rows | Three regions, the 8 s before the crash | Two regions, 13 to 23 s after the isolation |
| Calls/s | 18,755 to 21,046 | 28,614 to 41,761 |
| Live tasks, of 600,000 | 421,000 to 434,000 | 547,000 to 549,000 |
| Overdue tasks | 17,388 to 24,209 | 162 to 3,942 |
| Refused requests until then | 5.26 million | 1.15 million |
| Time that the virtual CPUs waited for the host | 309 s | 929 s |

## The regression at `56b7148`

The scenario, seeds and kind of machine were as above, and most of the memory was written before each run. The plan was three runs of each commit, alternately on one machine.
The runs of `56b7148` took longer than planned, so the last two of `ce25c80` were omitted. The columns are in the order of the runs. All figures are for diagnosis only.
An attempt with `51b8580` ended at its build, which lacked a Maven dependency.

| Figure | `ce25c80`, b | `56b7148`, b | a | c |
|---|---|---|---|---|
| Result | **Failed** | **Failed** | **Failed** | **Failed** |
| Violations of each of P1 to P5 | 0 | 0 | 0 | 0 |
| Violations of P6 | **972** | **174,754** | **244,306** | **38,614** |
| Calls/s: before the crash; whole run | 30,009; 28,021 | 24,201; 16,543 | 30,821; 18,410 | 23,152; 15,270 |
| Preload and warm-up s, planned as 90 | 94 | 191 | 187 | 191 |
| Stalls before the crash | 0 | 1 | 1 | 1 |
| Crash: takeover s (stalls) | 7.65 (1) | 171.90 (1) | 174.70 (1) | 165.51 (1) |
| Return: takeover s (stalls) | 127.43 (6) | 126.75 (1) | 129.59 (1) | 120.37 (1) |
| Isolation: takeover s (stalls) | 47.69 (1) | 46.90 (1) | 49.70 (1) | 40.51 (1) |
| Crash: peak call delay ms | 4,135 | 170,525 | 171,966 | 57,475 |
| Return: peak call delay ms | 5,681 | 124,846 | 129,761 | 53,248 |
| Isolation: peak call delay ms | 33,948 | 45,220 | 48,955 | 38,339 |
| Resolution s: crash; isolation | 18.6; 37.8 | 113.6; 37.7 | 150.0; 30.8 | 39.0; 31.1 |
| Reconciled calls: crash; isolation | 9,773; 12,185 | 1,093; 843 | 10,752; 901 | 1; 3 |
| Calls for an operator: crash; isolation | 126; 62 | 0; 0 | 157; 0 | 0; 0 |
| Call delay p50/p99 ms: before the crash | 134/564 | 746/130,548 | 656/114,688 | 371/45,089 |
| After the crash | 185/677 | None | None | None |
| After the return, and after the isolation | None | None | None | None |
| Whole run, without takeovers | 166/650 | 746/130,548 | 656/114,688 | 371/45,089 |
| Whole run, with takeovers | 269/6,550 | 743/114,819 | 740/126,157 | 585/41,255 |
| Start p50/p99 ms before the crash | 176/502 | No value | 479/no value | No value |
| Status read p50/p99 ms before the crash | 154/512 | 128/1,211 | 137/1,498 | 113/1,228 |
| Starts acknowledged within 15 s, % | 93.74 | 54.09 | 53.82 | 43.90 |
| Overload refusals | 87,571 | 689,695 | 582,163 | 698,364 |
| CPU µs a call: before the crash | 662 | 654 | 578 | 563 |
| After the crash | 463 | None | None | None |
| Whole run | 657 | 779 | 684 | 714 |
| Mean cores: all servers; all workers | 14.77; 3.64 | 8.83; 4.06 | 8.43; 4.16 | 7.40; 3.50 |
| Disk bytes per payload byte: before the crash; whole run | 2.66; 2.82 | 1.59; 1.78 | 1.59; 1.77 | 1.59; 1.82 |
| Largest server; worker, MiB resident | 9,384; 7,845 | 6,021; 4,039 | 6,681; 4,049 | 5,400; 4,018 |
| Largest data directory, MiB | 19,858 | 12,881 | 14,328 | 12,084 |
| Clients; providers lagged, % of the time | 7.4; 10.8 | 1.1; 3.4 | 0.7; 3.8 | 0.3; 1.8 |
| Time that the virtual CPUs waited for the host, s | 314 | 18 | 35 | 6.3 |

In each run of `56b7148`, one stall lasted from the start of the measurement to its end. **The cause was that the [event loops stopped polling their sockets](epoll-stall.md).** The logs were not kept.

**Wrong guess: the worker's heap.** 86bc872 fails in the same way with 7,700 MiB. The suspect was `3d22e04`, which lowered the harness's limit for a region's worker heap from 7.7 GiB to 3,700 MiB, and also changed `bin/sdk-worker.jvm.options`:

- The largest worker reached the same resident size, just above that limit, in all three runs.
- The workers' CPU per call rose from 130 µs to between 226 and 245 µs, while the servers used about half as many cores.
- With `-Xmx6g`, `3d22e04` held 547,000 live tasks at 28,600 calls/s or more. The heap may have limited that run too.

The first two followed from the stall: a worker whose session ends drops its tasks and loads them again.

## Open

- **`ce25c80` and `757493e` both violated "a saved task runs or is listed with its unresolved effects" in run b.** In both, the return's stalls lasted until the isolation, and the
  isolation's lasted beyond the end of the load. The logs were not kept. [region-return.md](region-return.md) has a reproduction on `baton-raft`, and its causes. Run b was also the first on each machine and had
  the longest wait for the host, so these runs do not separate the region from the machine.
- **The return stalled tasks in every run**. Its first stall ended 17 to 29 s after the restart.
- At `757493e`, the order of the runs by CPU per call is their order by the wait for the host.

## Where the time goes with composition and the partial archive

Commit `940ad883`, seeds 63101 to 63103, on a quiet host (the virtual CPUs waited 4 to 19 s). All three passed. They did not alternate with another commit.
Triples are the seconds after the fault or restart at which half, 90% and all of the shards had finished.

| | Region a crashes | b | c | Limit |
|---|---|---|---|---|
| Crash: new leaders | 0.42/0.43/0.43 | 0.44/0.47/0.47 | 0.41/0.42/0.42 | 0.3 s and a round trip |
| Crash: peak call delay, s | 1.09 | 1.05 | 0.90 | 0.5 |
| Return: counts for the quorum | 7.1/10.9/16.0 | 6.2/9.3/9.4 | 7.0/10.9/11.1 | |
| Return: backlog applied | 14.1/18.4/18.5 | 13.8/17.3/17.6 | 14.7/17.9/18.8 | 5 |
| Return: leads | 23.6/27.1/27.1 | 21.4/24.9/24.9 | 21.0/24.2/24.2 | |
| Return: peak call delay, s | 1.01 | 1.64 | 1.08 | 0.16 |
| Isolation: new leaders | 0.50/0.53/0.53 | 0.40/0.40/0.40 | 0.40/0.41/0.41 | |
| Busy/idle/disk wait, %: three regions | 45/54/1 | 43/56/1 | 46/48/6 | |
| Two regions | 71/28/1 | 68/32/1 | 67/32/1 | |
| Return | 72/27/1 | 78/18/4 | 72/26/2 | |
| Refusals | 674 | 55 | 0 | |

| µs a call, median run | Shard | Worker | Worker's collector | HTTP and sessions | Raft | Gateway | Store | Collector | Compilers |
|---|---|---|---|---|---|---|---|---|---|
| Three regions | 103 | 64 | 11 | 73 | 44 | 41 | 42 | 15 | 3 |
| Two regions | 79 | 80 | 41 | 62 | 27 | 36 | 37 | 13 | 4 |
| Return | 130 | 96 | 30 | 77 | 46 | 41 | 67 | 15 | 71 |

- The shards elect together, so a takeover has no tail. Over half of its delay follows the election.
- Each run logged a slow sync of the log 13 to 18 s after the restart, while the returned server writes its backlog to the disk that all regions share. The third run's stall was at that second. Pacing the deletion of segments has not removed it.
- The third run waited for the disk before any fault, and its p99 was 395 ms then. The cause was not examined.
- CPU per call is 392 to 405 µs, against 393 and 429 before child tasks, updates, schedules and tracing.

## The final code beside release 0.1.0

`ea5cedf` and `4c26c304` alternated on one machine, with seeds 64101 to 64103. The virtual CPUs waited 2 to 6 s in each run, but 68 s in the last.
Each side ran its own scenario file, and the clients of 0.1.0's do not fail over as the SDK's client does. Cells are the runs in which region a, b and c crashes.

| | 0.1.0 | Final | Limit |
|---|---|---|---|
| Result | Failed with 1 violation of P6; passed; failed with 4 | Passed three times | |
| CPU per call on three regions, µs | 648, 654, 667 | 367, 379, 380 | 150 |
| Call delay p99 on three regions, ms | 388, 337, 334 | 137, 135, 134 | 61 |
| Peak call delay: crash, s | 1.36, 2.18, 2.80 | 0.84, 0.85, 0.97 | 0.5 |
| Return | 2.83, 19.3, 2.03 | 0.84, 0.40, 0.88 | 0.16 |
| Isolation | 22.6, 18.9, 23.5 | 0.75, 0.85, 1.16 | 0.5 |
| Stalls | 14, 13, 10 | 0, 0, 0 | |
| Refusals | 54,699; 59,585; 39,876 | 152; 222; 1 | |
| Backlog applied by half, 90% and all of the shards, s | 42/68/90, 31/74/97, 35/76/93, of 21 to 24 shards | 12/19/20, 14/19/19, 20/35/36 | 5 |
| Server's resident memory, GiB | 8.2, 7.8, 8.2 | 3.4, 3.4, 3.7 | |
| Busy/idle/disk wait, %: three regions | 81/15/3, 82/14/4, 83/13/4 | 39/60/1, 41/58/1, 41/58/1 | |
| Two regions | 92/7/1, 88/11/1, 90/9/1 | 63/36/1, 63/36/1, 66/33/1 | |
| Return | 77/20/3, 79/17/5, 78/18/4 | 71/22/6, 72/25/3, 69/19/11 | |

| µs a call, final code, run b | Shard | Worker | Worker's collector | HTTP and sessions | Raft | Gateway | Store | Collector | Compilers |
|---|---|---|---|---|---|---|---|---|---|
| Three regions | 99 | 60 | 10 | 68 | 43 | 39 | 41 | 14 | 3 |
| Two regions | 75 | 72 | 37 | 58 | 24 | 35 | 34 | 14 | 3 |
| Return | 130 | 93 | 36 | 74 | 46 | 41 | 64 | 15 | 67 |

The returned server led six of its eight shards after 21 to 23 s. The output did not separate its last two from those that it won at the isolation.
The last shards of the third return waited for the disk, which a [backlog now does](return-disk.md) instead of delaying the log.

| Missed target | Obstacle |
|---|---|
| CPU per call; half the cores | [No part dominates](cpu-per-call.md). The largest is a quarter, and the target needs a third less. |
| Peak call delay at a takeover | The election takes 0.4 to 0.55 s. The survivors are then saturated, and [delivering histories](takeover-phases.md) is the largest phase. |
| The return's peak and duration | The backlog is [bound by the disk](return-disk.md), and compilers then saturate the region for 15 s. |
| Call delay on two regions | It includes the takeover, and the workers' collections take 60 ms on average and up to 144. |
| Disk writes | The history files alone are 1.1, and [compressing them](log-compression.md#options) costs 15 to 18 µs a call. |

**Contended hosts.** In the hour before these runs, nearly the same code failed every full-size run on hosts whose virtual CPUs waited 300 to 3,900 s, without a violation in those that gave a report.
With 21 to 27% of steal time it completed 27,671 calls/s, and left 1,016 final statuses unread.
