# The port of 86bc872's data path and features

**The port alone passed `main-job` three times of three, but missed its goal of 0.75 of 0.1.0's CPU per call, at 0.84.** With the Raft core, one parse of each value and new worker options, [it needs 0.67](#the-result).

## Problem

0.1.0 (`ea5cedf`) passed two of eight runs of `main-job`. Two regions need about 90% of their cores, so any disturbance overloads them.
The unshipped `86bc872` needed 25% to 43% less CPU per call and had more features. It had been given up over failures that were blamed on the worker's heap,
but came from event loops that stopped polling their sockets under epoll. It also lacked 0.1.0's fixes: 23 of 41 recovery cases failed on it, and one lost acknowledged writes.

## Options

| Option | Cost | Decision |
|---|---|---|
| Continue from `86bc872`, and repeat the fixes | Any fix that is missed can lose data. | Rejected |
| Port slices onto 0.1.0, each passing CI | Each can be measured alone. But the CPU gain is spread over storage, HTTP, gateway and worker, and the slices share files and formats. | Not tried |
| One three-way merge, resolved by module | 356 files conflict in 791 hunks, of which an estimated 100 need a design decision. 22 Protobuf field numbers clash. Hunks without a conflict can undo a fix, so each module's whole difference must be read. | **Chosen**, because the modules can be resolved in parallel |

Where behaviour differs, 0.1.0's stands, and so do its field numbers. The price of the merge is that no change has a measured gain of its own.

Left out:

- **The Raft core and its driver.** They account for at most a tenth of the CPU difference, and replace the rejoin protocol that holds the fixes for data loss.
- **The shorter takeover and the partial index,** which need that driver. The index's run at the peak had no verdict.
- **The placement policy.** It left a slow disk sooner, but moved 88,997 tasks in an overload.
- **`86bc872`'s own clock, data-loss and format mechanisms,** and its variants of fixes that 0.1.0 has too.

## Runs

`benchmarks/main-job CHECKOUT --seed SEED --region REGION` ran `ea5cedf` and the port (`ed416c5`) alternately, on one virtual machine with 32 AMD EPYC cores and 128 GiB that had been written once.
Seeds 61001 to 61003 go with regions a, b and c. These are all the runs.

Each commit ran its own harness and scenario with the default options, which differ in two ways. The port's clients fail over as the SDK's does.
**A worker's heap is 3,700 MiB in the port, and about 7,700 MiB in `ea5cedf`.** The host was more contended in `ea5cedf`'s runs, which favours the port.

| Figure | `ea5cedf`, a | b | c | Port, a | b | c |
|---|---|---|---|---|---|---|
| Result | **Failed** | **Failed** | **Failed** | Passed | Passed | Passed |
| Violations of P6; none of P1 to P5 | 1,946 | 9,129 | 2,352 | 0 | 0 | 0 |
| Calls/s, at least 28,500 to pass | 27,758 | 24,874 | 27,435 | 29,579 | 29,367 | 29,759 |
| CPU µs a call before the crash | 630 | 647 | 650 | 543 | 557 | 532 |
| The same on two regions, after the last stall | 475 | 489 | 441 | 447 | 455 | 449 |
| The same in the whole run | 658 | 750 | 670 | 532 | 568 | 536 |
| Call delay p50/p99 ms before the crash | 104/381 | 182/708 | 168/922 | 76/178 | 79/200 | 74/175 |
| The same on two regions | 140/508 | 351/957 | 136/773 | 119/426 | 162/612 | 91/681 |
| Crash: takeover s (stalls) | 7.3 (8) | 32.4 (26) | 35.5 (11) | 5.2 (4) | 4.5 (3) | 2.9 (2) |
| Return: takeover s (stalls) | 121 (11) | 157 (32) | 131 (10) | 65 (5) | 63 (3) | 0 |
| Isolation: takeover s (stalls) | 41 (1) | 77 (1) | 52 (1) | 21 (6) | 32 (2) | 16 (2) |
| Peak call delay s: crash | 3.1 | 4.5 | 4.7 | 3.1 | 3.0 | 2.6 |
| Return | 38 | 76 | 43 | 1.9 | 1.7 | 0.9 |
| Isolation | 38 | 66 | 42 | 3.9 | 4.8 | 3.5 |
| Starts acknowledged within 15 s | 88.1% | 71.1% | 86.9% | 98.8% | 97.0% | 100% |
| Refusals for overload | 143,771 | 331,344 | 152,497 | 25,843 | 57,566 | 62 |
| Disk bytes for a payload byte, before the crash | 2.69 | 2.72 | 2.71 | 1.66 | 1.65 | 1.65 |
| Largest server, resident MiB | 7,721 | 8,618 | 8,727 | 5,240 | 5,581 | 6,814 |
| Largest worker | 7,791 | 8,197 | 8,171 | 3,484 | 3,470 | 3,491 |
| Share of the time in which the providers lagged | 6.3% | 10.6% | 8.4% | 4.9% | 7.4% | 4.9% |
| Time that the virtual CPUs waited for the host, s | 74 | 390 | 76 | 6 | 86 | 3 |

## Where the time goes

Medians of the three runs. Triples of times are when half, 90% and all of the 24 shards had finished.

| Phase | Limit, and how it is counted | `ea5cedf` | Port |
|---|---|---|---|
| Call delay before the crash, p50/p99 | 41 to 61 ms: a round trip and a sync | 168/708 ms | 76/178 ms |
| The same on two regions | 41 to 81 ms, by the failed region | 140/773 ms | 119/612 ms |
| Peak call delay: crash; isolation | About 0.5 s: a timeout of 300 ms and three round trips | 4.5; 42 s | 3.0; 3.9 s |
| Last exposed call resolved: crash; isolation | The providers' longest latency, up to 20 s | 19; 52 s | 18; 20 s |
| Backlogs applied after the restart | About 3 s: 45 s of log at the least CPU cost | Only 22, 18 and 19 shards in the whole run | 29/54/64 s |
| The returned server leads its first shard | About 5 s | 19 and 17 s; not recorded in run b | 68 s |
| Peak call delay on the return | 0.16 s: two round trips | 43 s | 1.7 s |
| Cores computing / idle / waiting for the disk, on three regions | | 79/13/4% | 67/30/3% |
| The same on two regions | | 94/5/1% | 85/14/1% |
| The same in the returned region's first 30 s | | 77/18/2% | 62/33/4% |
| Threads waiting for a core in each region: three; two regions | 0 | 8.7; 13 | 2.8; 5.5 |
| CPU a call on three regions | 150 µs: the sum of prototypes of each part | 647 µs | 543 µs |

Sending counts as computing. The elections' spread and the delay of the exposed calls were not measured.

µs a call from the scheduler's counters, on three regions and on two. The last column is one earlier run on three regions, with a worker heap of 7,700 MiB,
on another machine, where `ea5cedf`'s workers needed 112 µs.

| Threads | `ea5cedf` | Port | `86bc872` |
|---|---|---|---|
| Workers, with their collector | 144; 145 | **147; 166** | 70 |
| Shard threads | 149; 96 | 138; 94 | 117 |
| HTTP API and worker sockets | 99; 73 | 70; 59 | 48 |
| RocksDB's background threads and history reads and writes | 90; 77 | 21; 22 | 15 |
| Gateway | 63; 47 | 48; 39 | 37 |
| Peer I/O, Raft and log | 49; 25 | 56; 29 | 60 |
| Servers' collector, and the rest | 46; 27 | 61; 32 | 29 |

**Why the last were last.** Shards queue for admission to catch up, while a third of the returned region's cores is idle. The port's server takes its first shard about 5 s after its last backlog,
so it had few of its shards when the next region was isolated, 80 s after the restart. That probably explains why the isolation costs more than the crash.
`ea5cedf` had not caught up by then, and its calls were up to 76 s late.

## What stands in the way

**Wrong guess: that the port would have `86bc872`'s ratio of 0.57.** That was one run of each commit. In alternating runs `86bc872` needed 507 to 518 µs, against 695 in the only run of `ea5cedf` with a figure.
The port gains in storage, HTTP and the gateway, but nothing in the workers. The goal needs 58 µs less. Two causes are likely, and neither was measured here:

- **The worker's heap is half as large,** and its young generation is a sixteenth of it. The workers' cost rises on two regions, where each holds more tasks, while `ea5cedf`'s does not.
  `--worker-java-option=-Xmx7700m` would test it.
- **The SDK parses each value twice,** for 0.1.0's `PrimitiveChecker`. That cost 11 µs a call in a prototype.

## With baton-raft

Three more runs of `main-job`, with the Raft core and a value mapping that parses once. All passed, without a violation. These are all the full runs before [the result](#the-result).

| Figure | `54d55f9`, a | `54d55f9`, b, worker heap 7,700 MiB | `e10cc9a`, a, [mixed worker options](worker-cost.md#the-collector-in-a-heap-of-3700-mib) |
|---|---|---|---|
| Time that the virtual CPUs waited for the host, s | 500 | 2 | 281 |
| Calls/s | 29,299 | 29,842 | 29,864 |
| CPU µs a call: before the crash; two regions; whole run | 532; 422; 548 | 430; 384; 457 | 488; 397; 496 |
| Workers without their collector, before the crash | 86 | 70 | 77 |
| Workers' collector: three; two regions | 53; 58 | 11; 27 | 32; 45 |
| Shard threads; HTTP; Raft; gateway; store | 152; 78; 63; 53; 26 | 130; 62; 67; 45; 20 | 142; 70; 69; 50; 23 |
| Servers' collector | 21 | 22 | 21 |
| Call delay p50/p99 ms before the crash | 93/246 | 70/160 | 75/187 |
| Takeover s (stalls): crash | 18 (9) | 1.6 (1) | 6.5 (1) |
| Return | 46 (5) | 29 (1) | 33 (1) |
| Isolation | 18 (1) | 0 | 1.3 (1) |
| Backlogs applied after the restart, s | 29/43/46 | 20/30/32 | 23/37/39 |
| The returned server leads its first shard, s | 30 | 26 | 32 |
| Largest worker, resident MiB | 3,446 | 4,785 | 3,441 |

The heap explains the workers' gap: with the heap of `86bc872`'s run they need 81 µs against its 70. The first two runs also differ by about 60 µs in threads that the heap
does not affect, probably because the host was contended. So a ratio of CPU times needs runs with similar waits.

**Wrong guess: that the merge had left an expensive method.** JFR profiles of `54d55f9` and `86bc872` at 4,000 calls/s had similar shares in the worker, the shard threads and HTTP.
With 400 to 1,400 samples each, they would miss a difference of a few percent. At full size, Jackson's mapping has 42% of a worker's samples, and no method of Baton has over 3.2% of the shard threads'.

## The result

`ea5cedf` and `ff51a2f6` ran alternately as above. The latter also has the safe defaults, the shorter takeover and the new worker options. These are all the runs.

| Figure | `ea5cedf`, a | b | c | `ff51a2f6`, a | b | c |
|---|---|---|---|---|---|---|
| Result | **Failed** | **Failed** | **Failed** | Passed | Passed | Passed |
| Violations of P6; none of P1 to P5 | 3,046 | 959 | 500 | 0 | 0 | 0 |
| Calls/s | 27,377 | 28,457 | 27,960 | 29,854 | 29,841 | 29,832 |
| CPU µs a call before the crash | 658 | 661 | 668 | 443 | 439 | 442 |
| The same on two regions | 510 | 493 | 493 | 395 | 384 | 408 |
| The same in the whole run | 686 | 640 | 656 | 478 | 480 | 480 |
| Stalls: crash, return, isolation | 1, 21, 1 | 1, 11, 1 | 2, 17, 1 | 0, 0, 3 | 0, 1, 1 | 0, 0, 1 |
| Refusals for overload | 145,056 | 104,390 | 121,382 | 0 | 134 | 0 |
| Time that the virtual CPUs waited for the host, s | 183 | 3 | 7 | 3 | 3 | 3 |

The ratio of the medians is 0.67 before the crash, 0.73 in the whole run, and 0.80 on two regions. The first is flattered by the worker options, which move the first marking cycle past that window.

| Phase, medians | Limit, and how it is counted | `ea5cedf` | `ff51a2f6` |
|---|---|---|---|
| Call delay before the crash, p50/p99 | 41 to 61 ms: a round trip and a sync | 97/348 ms | 70/160 ms |
| The same on two regions | 41 to 81 ms | 172/671 ms | 97/324 ms |
| Peak call delay: crash; isolation | About 0.5 s: the timeout and three round trips | 3.4; 31 s | 1.5; 1.6 s |
| Backlogs applied after the restart, half/90%/last | About 3 s | 40/80/110 s, and not all in two runs | 21/30/33 s |
| The returned server leads its first shard | About 5 s | 17 s | 31 s |
| Peak call delay on the return | 0.16 s: two round trips | 22 s | 1.5 s |
| Cores computing / idle / waiting for the disk: three regions | | 83/14/3% | 53/44/2% |
| The same on two regions | | 92/7/1% | 73/26/1% |
| The same in the returned region's first 30 s | | 79/17/4% | 75/17/8% |
| Threads waiting for a core in each region: three; two regions; return | 0 | 7.0; 11; 29 | 1.8; 3.2; 11 |

| µs a call on three regions; on two | `ea5cedf` | `ff51a2f6` |
|---|---|---|
| Shard threads | 148; 91 | 133; 94 |
| Workers | 122; 105 | 71; 73 |
| Workers' collector | 41; 43 | 11; 41 |
| Peer I/O, Raft and log | 55; 27 | **67; 36** |
| HTTP API and worker sockets | 98; 72 | 64; 57 |
| Gateway | 64; 47 | 46; 40 |
| Store | 86; 71 | 21; 21 |
| Servers' collector; the rest | 23 + 27; 12 + 15 | 22 + 3; 19 + 2 |

**Why the last were last.** The returned server is short of CPU: it applies its backlog while it compiles, which costs 46 µs a call, and takes its first shard only when that is nearly done.
The shard threads are now the largest part. The Raft threads cost more than SOFAJRaft's, but the rest fell by more; whether that is the library's work under other thread names was not checked.
Why a takeover needs 1.5 s here and 0.8 s [at a small load](takeover.md#the-port) was not measured.

One more run, of `40cae342` with seed 61004 on another machine, passed without a stall: 29,819 calls/s, 382 µs a call before the crash, and peak call delays of 1.3, 0.6 and 1.4 s.
