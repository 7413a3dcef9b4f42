Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# Measuring a slow region

## Problem

The harness could stop a host but not slow it, although a slow region is Baton's worst case. Its takeover time is 0 for any pause that makes no call
a second late. Its typed tasks received all their requests in a 15 KB input, and its clients tried a dead region first for every request. No user does either.

## Slow disks

The fault must work without root at 30,000 calls/s, and cost nothing while it is off. Options marked "not built" were rejected by reasoning.

| Option | Verdict |
|---|---|
| cgroup `io.max`, or `dm-delay` | Not built. Both need root, and the three hosts share one file system's journal, so one host's limit would stall the others. |
| The FUSE file system of the power-loss tests | Not built. One thread would copy every byte and keep it in memory. |
| `LD_PRELOAD` | Not built. It needs a C compiler. |
| A Java agent | Not built. It would miss RocksDB's syncs. |
| A seccomp filter that suspends `fsync` and `fdatasync` for a helper process | Chosen. Data still goes straight to the real disk. |

The cap is a model: a sync waits until a device of that throughput would have written the pages that the server has dirtied. It does not slow reads, and has no
limit on dirty pages. Before their faults, the two runs with the filter had a call delay p50/p99 of 82/266 and 61/147 ms, and six runs without it 59/136 to 80/244 ms.
Its cost is therefore not distinguishable from the noise between single runs.

Caps are fractions of the throughput just before the fault. A fixed "third of the needed throughput" would stop being a fault as soon as Baton wrote less.

## Slow links

Providers and clients share a link, and its queue is FIFO, so a delay for the providers would have held up the clients too. Degraded packets have their own queue.
The first version allocated and zeroed those queues at the injection. On a busy 2-core virtual machine, touching 256 MiB took 10 s, and the fault lasted 14 s instead of 4.
They now come from `malloc`, and are touched only as packets arrive.

## Figures

- **Peak call delay** counts the calls that became ready in the 0.5 s before a fault toward that fault. Otherwise the calls in flight at the second fault,
  an estimated 0.7% of a window, would set the figure of the heal before it.
- **Disk writes** come from `/proc/PID/io`. Over 51 s at peak, the three servers' counters rose by 8.56 GB and the block device's by 9.32 GB. The device also carried the harness's records and the file system's journal.
- **SDK failover** is a copy of the rules of `FailoverHttpClient`, which blocks a thread for each request and hides its attempts from the checker. A change to those rules must be made in `SdkFailover` too.

## The starting point

Single runs of `223771d` on 32 AMD EPYC cores, seed 1, 30,000 calls/s, 300-byte payloads. The build may have included the next commit, `9ab274d`. None violated P1 to P5.

`peak-small-payloads`, which is `main-job` with those payloads:

| | Takeover s | Stalls | Peak call delay ms | Then: call delay p50/p99 ms | CPU µs a call | Disk bytes per payload byte |
|---|---|---|---|---|---|---|
| Before any fault | | 0 | | 74/237 | 589 | 3.89 |
| Crash | 1.84 | 1 | 3,021 | 135/632 | 460 | 3.99 |
| Return | 19.88 | 3 | 1,935 | 101/573 | 659 | 5.28 |
| Isolation | 6.43 | 2 | 2,675 | 177/651 | 467 | 3.78 |

The `peak-slow-*` scenarios were shortened to a fault of 40 s in a run of 72 s. A takeover of over 40 s means that the stall outlasted the fault.

| Region a has | Takeover s | Stalls in the run | Peak call delay ms | Starts acknowledged in 15 s | Result |
|---|---|---|---|---|---|
| 2 of 8 cores for the server | 54.6 | 3 | 44,827 | 77.1% | Failed. About 20,000 calls/s, and no task moved. |
| 1 core for the workers | 0 | 0 | 1,024 | 100% | Passed. The worker needs about one core. |
| 300 ms syncs | 0 | 0 | 621 | 99.97% | Passed |
| A third of the disk throughput: 17.3 MB/s | 33.8 | 2 | 7,913 | 100% | Failed. The first 25 s had no stall. |
| 10% loss | 0 | 0 | 437 | 100% | Passed, with BBR as the kernel's congestion control |
| 300 ms more delay | 0 | 0 | 818 | 100% | Passed. The start latency p50 rose from 118 to 426 ms. |
| Half the bandwidth: 4.27 MB/s a link | 45.8 | 2 | 26,182 | 87.1% | Failed. 405 effects were listed without a lost reply, and 189 final reads came after the retention of 15 s. |
| 2 s more to the providers | 8.45 | 2 | 4,739 | 100% | Failed. 67 delayed calls had a superseded epoch. |
| 2 server cores for 25 s, while c is down | 36.7 | 2 | 28,885 | 65.9% | Passed, because it may cost time. About 14,000 calls/s. |
| Three times the starts for 45 s, as all regions do | 66.9 | 16 | 5,902 | 95.2% | Failed. 73,523 tasks moved. |

The guess that all eight single faults would fail was wrong: four cause no stall today. `peak-slow-jitter` was not run.

Of the scenarios in `slow/`, run at once on two cores each, `server` (takeover 30.5 s), `workers` (30.0), `disk` (19.7), `bandwidth` (10.2), `provider-path` (21.7) and
`overload` (1,677 tasks moved) failed. The other five passed.

## The harness lags

Every peak run warned that the harness did not keep up. The providers lagged 4 to 12% of the time, by at most 252 ms. A garbage collection log of one run
had 5.3 s of pauses over 50 ms in the JVM that was probably theirs, and 5.8 s in the load generator's. That hardly affects the figures above, but it will matter for a peak
call delay near 400 ms. In the overload run the providers lagged 63% of the time, so its delays are partly the harness's.
