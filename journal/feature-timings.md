# Gaps that the feature timings showed

[Feature timings](../docs/feature-timings.md) has the current figures. Unless a row says 8 cores, each figure here is one sample on a busy 2-core machine.

| Gap | Change | Result |
|---|---|---|
| The console took 22 s to show a task with 10,000 steps, and 8.4 s to cancel it. | Paged tables, and payloads loaded when they are expanded | 1.6 s and 0.8 s |
| A client command used 4.7 s of CPU time. | Only the first compiler tier, and the serial collector | 2.8 s |
| The same | A class data archive as well | 2.1 s. First rejected, because it needs a writable cache and printed warnings into the output. Adopted later, from 2.3-2.5 s to 1.5 s: the archive is beside the JARs, which a rebuild deletes, and its log is off. |
| A server uses about 11 s of CPU time to start. | None at first, and [later a cache](start-up.md). Half is the compiler, and the largest other part, TLS set-up, is a tenth. | Huge pages were suspected, but disabling them changed little. |
| The replay of a 56 MiB history had not finished after 150 s and about 490 elections. The event loop blocked for 2 to 5 s at a time, and workers reconnected. | The history was one frame, and is now sent in fragments. | 2.2 s on 8 cores. The first compiler tier has no AES instructions, which probably aggravated it. |
| A bulk resolution searched the task once for each key. | One query for each shard, which examines each task once | On 8 cores, 24, 130 and 470 ms for 300, 3,000 and 10,000 effects of one task. The old code was not timed at the larger sizes. |
| With 56 MiB of replies, `task status` took 8.3 s on 8 cores, against 0.45 s over HTTP. | The text format fetches no payloads unless the task has completed. | 3.6 s on 2 cores, where a cancellation took 4.4 s in the same run |
| `task events` took 13 s for that task on 8 cores, and 11.4 s of CPU time against a stub server. | An escaper instead of a regular expression, and each value formatted once | 9.5 s of CPU time |
| The same | ChaCha20 instead of AES as well | 7.8 s. Rejected: a proxy need not offer that cipher. |
| The same | The optimizing compiler instead | 9.0 s, and a small command rises from 1.7 to 2.9 s. Rejected. |
| A search for a label or state scans the live tasks: 110 ms, and 540 ms of CPU time, for 400,000 on 8 cores. | None | An index would cost memory and time at every start, for a request that only operators make. |

## A profile of the client

**Method.** Three stub HTTPS servers answered with generated tasks, and the client ran on two shared cores. One command's CPU time varied by 30% between
consecutive runs, which hid every small gain. Running the variants concurrently, pinned to one core, usually kept their ratio within 5%. The CPU percentages are the medians
of such ratios (3 to 5 rounds, or 1 to 2 for 56 MiB). Durations are the medians of alternating runs.

### A small command

`task status` of 15 calls used about 1.2 s of CPU time, with no dominant cost: 30% in the compiler, 21% in building picocli's model, 17% in the TLS handshake and
the exchange, 9% in creating the HTTP client and 5% in initializing Jackson. Three suspects were wrong: the launcher takes 0.09 s even in a checkout, the exit takes
5 ms, and logging does not appear in the profile.

| Change, each by itself | CPU time | Verdict |
|---|---|---|
| picocli builds only the selected command method | -10% | **Adopted** |
| Two threads initialize TLS and Jackson while picocli runs | -1% | **Adopted** for the duration: 0.92 to 0.87 s, and 0.63 to 0.56 s in the fastest of 15 runs. More than two cores were not measured. Without TLS, one thread's work is partly wasted. |
| An AOT cache recorded from the same command | -8% | Rejected: the first command would take 6 s of CPU time, and the cache needs [its own checksum](start-up.md#damaged-caches). |
| The servers' AOT cache, which would remove the archives from the launcher | 1.40 to 1.55 s, alternating | Rejected |
| A static class archive | -4% | Rejected: it takes two steps to create. |
| No verification of the archive | -2% | Rejected: a damaged archive could crash the JVM. |
| picocli first on the class path | 0% | Its Java 5 class files are in neither the dynamic archive nor the AOT cache, but finding them is cheap. |
| No inlining; four times the compilation thresholds | +3%; -1% | Rejected |
| Only the interpreter | 1.2 to 4.1 s, alternating | Rejected |
| No relocation of the archive; huge pages; fewer picocli converters; only X25519 key shares | Within the noise of alternating runs | Rejected |

With both adopted changes, the CPU time is 11% lower. `task status` fell from 1.07 to 0.80 s, and `task cancel` from 0.94 to 0.79 s (15 runs each).
A much faster command needs a native executable, which was not tried.

### A history of 56 MiB

`task events` spent 25% of its CPU time in AES-GCM, 23% in the collector, 13% in parsing and 16% in formatting and printing.

| Change, each by itself | Result | Verdict |
|---|---|---|
| Each event is parsed just before it is printed | -14% CPU time, and 330 instead of 720 MB of memory | **Adopted** |
| Events are parsed and formatted in a parallel stream (`1d256ef`) | 6.0 to 6.5 s, and 350 to 580 MB | Rejected on two cores. It might gain on more. |
| The optimizing compiler, with five times the thresholds | -8% CPU time, and 7.2 to 5.3 s | Rejected: 15 calls rise from 0.87 to 1.05 s, and 9,998 calls from 1.5 to 2.2 s. |
| The same with far higher thresholds, except for AES-GCM | 8.1 to 6.6 s | Rejected: the higher thresholds alone raise a small command from 1.3 to 1.6 s of CPU time. |

With all adopted changes, the command fell from 9.1 to 7.2 s (3 runs each).

**Duplicate downloads.** The client tried the next server after 2.5 s even while a reply's body was arriving, so up to three copies competed. With the stubs limited to 50 Mbit/s
in total, `task export` failed with `UNAVAILABLE` after 16 s. Now an arriving body defers the next attempt, and the export succeeds in 10 s. The deferral ends after 20 s, so that a
very slow server cannot hold the client. It has two costs: a body that stalls is detected after up to 5 s instead of 2.5 s, and a large download takes 4% more CPU time.

**The SDK's status read** is slower than the benchmark's HTTP read because that one does not parse the reply. In a warm JVM, the download takes 0.4 to 0.7 s of CPU time, and building
the payloads' trees 1.0 to 2.2 s. The trees are part of `TaskStatus`, so `getStatus` is unchanged. `getStatusWithoutPayloads` now avoids both costs.

## A machine that is not warm

On 8 cores, `e2d161d` took 1.3 to 2.5 s for a small command soon after the machine's start, and `ccf6fc0` took 0.6 to 0.8 s 80 minutes later. Unchanged HTTP requests
also became up to twice as fast, so most of that is the machine and not the changes above.

## Logging in a client command

A class-loading log showed what the profile had not: with `--ca-file`, one static logger made every command parse Logback's XML configuration, for a tenth of its duration.
That logger is now created only for its warning, and the preloading thread also creates an HTTP client. Together they took `task status` from 0.71 to 0.59 s, and from 1.87 to 1.74 s of CPU time
(medians of 15 alternating runs against a stub, on a busy machine). They were not measured separately. The CLI remains the largest gap of every feature, and resets, skips, resends and labels showed no other.

## The critical path of a client command

Earlier changes were judged by CPU time, but on several cores three paths run in parallel: picocli, TLS and Jackson. A class-loading log showed 110 ms before the first class, and a profile by thread
showed that the main thread opened 80 JARs to find picocli, and that the TLS thread spent almost half of its time on the P-256 table. Each row adds to the one above: `task status` against a cluster, 8 cores, medians of 15 alternating runs.

| Change | Duration s | CPU s |
|---|---|---|
| Before | 0.53 | 1.40 |
| `cksum` instead of the JVM's check of the archive, which now runs once. A damaged archive is replaced; one with a damaged header used to stay, with a warning at every command. | 0.50 | 1.29 |
| picocli first on the class path, which had gained nothing in CPU time | 0.45 | 1.23 |
| The P-256 table on its own thread | 0.44 | 1.14 |

In a noisier run with a base of 0.50 to 0.55 s, an AOT cache of this one command took 0.37 s. It needs a training run with a cluster, and was not built. No bytecode verification, a class path of only the needed JARs, and TLS 1.3 alone were within the noise.

## Backups and schedules

The benchmark had no group for backups. The new one showed that the launcher ran them like any short client command, without the optimizing compiler, which alone uses the processor's AES and SHA instructions.
`baton schedule` had the opposite fault: it was missing from the list of client commands, so it started with a server's JVM options and without a class archive. Single runs on 8 cores:

| Seconds | Before | After |
|---|---|---|
| A whole backup of 617 MiB, without a rate limit | 12 | 5.7 |
| `verify-backup`; `restore` of one server | 4.7; 4.4 | 2.5; 2.2 |
| A whole backup of 4 MiB; its verification | 3.1; 1.7 | 4.2; 1.4 |
| `schedule put`; `schedule delete`, with the earlier figures from another kind of machine | 0.71 to 0.79; 0.65 to 0.70 | 0.54 to 0.57; 0.54 to 0.55 |

**One task still answers 235 updates a second.** By the code, that is one for each [frame to its worker](tick-phases.md), which leaves every 4 ms while a session has traffic.
An immediate frame for a queued update would at best double it, because the shard thread then polls every 2 ms and the worker waits 0.75 ms before it answers. That was not built.
Only [a queue on the worker](queued-signals.md) removes the round trip.
