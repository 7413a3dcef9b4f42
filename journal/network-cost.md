This ships, with one correction: the select strategy polls after every pause, without which [epoll stalls](epoll-stall.md). The figures were measured on 86bc872, before that correction.

# The CPU cost of sockets, event loops and carrier threads

## Problem

At peak, a profile gave the HTTP loops 53 µs a call, the gateway 42, the peer connections 23 and the worker 59. The operating system
reported about 150 µs more than all samples together.

## The unsampled time was a sampling error

**Wrong guess: wake-ups and context switches that the profiler cannot see.** A server switches about 7,500 times a second, and all of its
system time is a fifth of its total.

In the harness's user namespace, async-profiler has no performance events and uses CPU timers, which fire only on the kernel's tick of 4 ms.
With a sampling interval of 4 ms, a thread that runs in short bursts meets no tick in a fraction 1/e of its intervals.

| One thread with 1,500 ms of CPU, in bursts of 0.2 ms | Sampled ms |
|---|---|
| Timers, interval 4 ms | 964 |
| Timers, interval 20 ms | 1,480 |
| Performance events, interval 4 ms | 1,364 |

A peak profile had 407 of 576 µs, or 71%. **Profiles at 4 ms understate event loops and shard threads by up to a third**, and not the collector or the compiler.

## Method

Separate runs differ by more than most gains. So each region of one run drew new random settings every 2 s, through the switches of commit
`903505f`. A least-squares fit of each thread group's logarithmic CPU time, from the scheduler's
counters, has a term for each setting, each 2 s phase and each region of a run.

There were three runs of `main-job` without faults, with 400-byte payloads and equal shares of clients. Of 68 phases, three were left out: two during a
handover, and one in which a worker's tasks used twice their usual CPU. The method says nothing about latency, so the delays below are calculated.

## Each change by itself

The means were 67 µs a call for the HTTP loops, 54 for the gateway, 26 for peer I/O, 48 for the worker's tasks and 23 for its sockets.
The standard errors are 1.3 to 2.6 points.

| Change | CPU of those threads | Added call delay | Kept |
|---|---|---|---|
| HTTP loops every 4 ms instead of 2 | -11%; worker's sockets -11% and tasks -7% | 2 ms | On a busy loop |
| Gateway every 2 ms instead of 1 | -9% | 1 ms | On a busy loop |
| Gateway every 4 ms | -16% | 3 ms | No |
| 1,000 streams on a provider's connection instead of 128 | -9% | | With `deduplication` |
| No flush through TLS without a write (`EmptyFlushFilter`) | Gateway -3%, HTTP +1% | | In the gateway |
| Request headers as `AsciiString` | +1% | | No |
| Peer I/O every 1 ms; every 2 ms | -12%; -27% | Up to 2; 4 ms | No |
| One replication connection instead of four | -1% | | No |
| Frames to a worker every 4 ms instead of 2 | Sockets -10%, tasks -4% | 1 ms | No |
| Four carrier threads instead of eight | -14% | | Yes |
| Two carrier threads | -28% | | No: a takeover's loads need about three cores |
| Each busy thread of a server pinned to a core | Whole server -3% | | No |

The handover followed a phase with two carriers, in which a worker answered after 600 ms. Its cause was not established.

`BatchingSelectStrategy` doubles its interval only as an iteration's work grows, so a quiet server keeps its latency. The runs had fixed intervals.

## Options of a whole process

Each ran in one region of one run, beside a region with the defaults. Regions differ by several percent, which the shard threads' column shows for options that do not affect them.

| Option | Shards | HTTP | Gateway | Peer I/O | Kept |
|---|---|---|---|---|---|
| Native epoll | -5% | -13% | -12% | -11% | For HTTP and the gateway, with NIO as the fallback |
| BoringSSL | -2% | -8% | -4% | -7% | No |
| Two HTTP loops instead of four, and one for peers instead of two | -4% | +2% | +4% | -23% | No |
| All three | -5% | -26% | -13% | -35% | No |
| BoringSSL and Netty's pooled allocator | -3% | +22% | +7% | -4% | No |
| HotSpot's default trap limits | -8% | -14% | -8% | -4% | No: [deoptimization](deoptimization.md) |

The third and fifth rows are probably too high, because their reference region had handed over six shards during the warm-up.

- Epoll saves about 10 µs a call. The peer connections would add under 2, and a second copy of the selection between transports.
- BoringSSL saves about 6 µs. It supports fewer key types than the JDK and no renegotiation, which existing clusters and providers may need.
- One peer loop saves 5 µs, but heartbeats would share it with all of a catch-up's decryption.

## A worker's pauses

A pause of 100 ms is 67% copying and 28% scanning cards. The server occupies half of the cores meanwhile, so the options below mainly shrink the young generation.
These are 133,000 `TripTask`s in a heap of 3,500 MiB, for 37 to 68 s. Compare rows within a run.

| Run | Options | Median; longest pause ms | Time paused | Pauses' CPU µs a call |
|---|---|---|---|---|
| 1 | `NewRatio=7` | 120; 215 | 5.1% | 20 |
| 1 | **`NewRatio=15`** | 79; 130 | 6.4% | 24 |
| 1 | `NewRatio=31` | 49; 143 | 8.3% | 32 |
| 2 | `NewRatio=7`, with fewer tasks in memory | 92; 133 | 4.0% | 17 |
| 2 | `NewRatio=15`, four collector threads | 74; 102 | 5.2% | 17 |
| 3 | `NewRatio=7` | 100; 145 | 3.7% | 14 |
| 3 | `NewRatio=31`, `MaxTenuringThreshold=0` | 45; 93 | 6.2% | 26 |

`NewRatio=15` also promotes a sixth more, so marking cycles are that much more frequent. With ZGC, the whole worker used 116 µs a call against 81 in the same run.

A server's pauses have a median of 50 to 60 ms. `MaxGCPauseMillis=50` gave 45 ms for 31 µs a call more, and four collector threads 97 ms.

## A worker's resident memory

SDK code fills its heap, and the harness gave a worker 6% of the machine: 7.7 GiB at full size, of which 5.1 were resident. It now gives a region's workers at most 3,700 MiB.
That costs more frequent marking, and some evictions on two regions.

## One busy provider

Each provider had one gateway thread, which would be saturated by 18,000 calls/s at 54 µs a call. `SenderGroup` now gives it a sender with its own connections on each thread.

- Round-robin was rejected unbuilt. It divides a log entry's calls between two writes, and a quiet provider would open connections on every thread.
- **Chosen:** 32 consecutive calls go to the sender with the fewest open ones, counted in units of 128.

A plug-in had always run on one thread, so calls into it now take a lock.

`GatewayBenchmark` offered 10,000 calls/s without TLS, 80% of them to one provider, with a mean latency of 200 ms. It shared two cores with its server and with other work.

| Protocol | Calls/s after the warm-up | µs a call on the two threads | Results |
|---|---|---|---|
| HTTP/1.1 | 9,950 to 10,000 | 32 to 36, and 33 to 37 | All 235,737 of the busy provider succeeded |
| HTTP/2 | 7,200 to 10,000 | 22 to 32, and 23 to 32 | All succeeded, with a backlog of over 20,000 |

On a busier machine, HTTP/2 carried 3,100 to 8,200 calls/s with epoll and 3,200 to 4,700 with NIO. The gateway had under a third of the process's CPU time then.
A peak run with HTTP/1.1 and TLS ended at its start, because the switch for carrier threads made `CarrierPool` request fewer than one. That is fixed, but the run was not repeated.

## The shipped gateway

`GatewayBenchmark` offered 6,000 calls/s over HTTP/2 without TLS, with deduplication, status queries and 300 ms of latency. It shared three cores with its server, on a busy machine.
The ranges cover the last three rounds of each run.

| Code | Threads | Runs | µs a call |
|---|---|---|---|
| Version 0.1.0 | 1 | 2 | 34 to 38 |
| 86bc872 | 2 | 2 | 27 to 31 |
| 86bc872 with the corrected select strategy | 2 | 3 | 33 to 38 |
| Shipped | 2 | 5 | 36 to 47 |

**Part of 86bc872's gain came from the defect**, which skipped polls and so read more replies at once. In one profile of each, the largest difference was in socket reads.
The first row has one thread's wake-ups instead of two, so this benchmark does not show a gain over it.
