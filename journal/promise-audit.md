# Promise audit

**Problem.** The tests and the history checker share their authors' assumptions. The audit compared the product with P1 to P7 and the
documented API, using a client, providers and a checker that share no code with the repository and are not kept in it. It covers the
commits `eab64b8` to `c71ec5f`. A [second](#second-audit), a [third](#third-audit), a [fourth](#fourth-audit) and a [fifth audit](#fifth-audit) cover later changes.

**The latest is the [seventh audit](#seventh-audit), of release 0.2.0.** It lists [what it did not test](#not-tested). The [sixth](#sixth-audit) has the [coverage](#current-coverage) of the gateway, the limits and the console at `ccf6fc0`.

## Findings

Reading the code, and the Raft library's, found all four. The recorded runs found none of them. Each test failed before its fix.

| Promise | Defect | Fix | Test |
|---|---|---|---|
| P1 | A follower's fsync stalls, the leader resends the entry, and the fsync then fails. SOFAJRaft 1.4.1 answers the duplicate with success, so a write was acknowledged while it was on one disk. | A success requires the entry to be in the synced log. | `DiskFaultTest.acknowledgesNoResentEntryAfterStalledSyncFails` |
| P1, P7 | `--confirm-disk-current` was ignored only in the start that found the log empty or corrupt. An operator passes it in the next start, by which time the log looks intact. With an empty disk, 20 of 25 acknowledged writes were lost. | The marker records the loss until the replica has rejoined. | `ignoresOperatorStatementAfterEarlier...` in `RejoinTest` and `SharedLogTest` |
| An outcome revokes unsent permits | A new leader saved an operator's `not_applied` while its predecessor's send lease still allowed the call. | Outcomes wait for the lease, as transfers do. | `FencingTest.operatorOutcomeWaitsForTheFormerLeadersSendLease` |
| 409 for another value | Unpaired surrogates had the digest of `?`, so a different start or signal passed as a repeat. | The digest covers UTF-16 code units. | `JsonBodyTest.digestDistinguishesSimilarValues` |

Suspicions that the source refuted: a candidate that requests votes before its term is synced, a vote granted after a failed write, a
resend to a new endpoint after a reload, and a header value that makes the gateway's dispatch loop throw.

**Open.**

- Only a late success was a conflict. A final decline after an operator's `succeeded` has since been made one too.
- Twice, after a pause and after a restart, one server answered no HTTP request for about 20 s while the others served. Both times the
  machine was overloaded, which is the likely but unconfirmed cause.

## Recorded runs

Three servers with three shards and two workers ran in network namespaces, without added delay, at three starts a second. Four HTTP/1.1
providers covered each combination of deduplication and status queries. For 40% of attempts they answered 429, failed before or after
applying the call, applied it after the timeout, truncated the reply, or raced it with two contradicting webhooks. The faults were
SIGKILL, SIGTERM, pauses, isolation, one-way and single-link cuts, series of cuts of 0.4 to 2.2 s, empty and old disks, an old disk
while the only other holder was isolated, and a restart of all servers without markers.

| Subject | Checked |
|---|---|
| P1, P2 | Acknowledged starts, signals, cancellations and outcomes are kept. Every call has a saved intent and applies once, and its saved outcome and body are the provider's. |
| P3, P4 | No call arrives after a read showed a later epoch, or after its outcome was acknowledged. No read goes back. The three replicas end equal. |
| P5, P7 | A server without a majority answers only 503. A write refused with `NO_QUORUM` is never saved: each attempt carries a unique label, reason or signal ID. |
| P6 | Every saved task finishes once the faults stop and the listed effects are resolved. |
| Repeats | 201, 200 and 409 agree with the value that was saved. Signals are consumed in order. |
| Cancellation | No later step is sent. Exactly the successful effects are compensated, latest first. |
| Conflicts | A delivered success that contradicts an operator is listed. One was not, and its server had a fault during the call. |
| Streams, listings | A stream resumed on any server has no gap or repeat. Neither has a listing paged across servers. |
| Payloads | `19.90`, `-0.0`, `1E+400` and 30-digit integers reach the provider as written. |

| Seed | Commit | Faults | Tasks | Requests | Provider calls | Violations |
|---|---|---|---|---|---|---|
| 1 | `eab64b8` | 6 | 281 | 6,708 | 1,528 | 0 |
| 2 | `caecf00` | 10 | 338 | 8,252 | 1,876 | 0 |
| 3 | `cc23b7b` | 42 | 407 | 9,816 | 2,307 | 0 |
| 4 | `0659c2b` | 3 | 313 | 7,566 | 1,704 | 0 |
| 5 | `96ff46b` | 26 | 402 | 9,925 | 2,223 | 0 |
| 6 | `8fd0329` | 16 | 364 | 9,199 | 2,086 | 0 |
| 7 | `c71ec5f` | 10 | 156 | 3,495 | 889 | 0 |

The runs include 2,182 writes refused with `NO_QUORUM`, 362 with `COMMIT_UNKNOWN`, 1,313 compensations, 1,151 effects resolved by an
operator or webhook, 280 conflicts, 1,697 resumed streams and 1,189 listings. The checker caught 11 of 12 edits of a record at once. The
twelfth changed the provider's result for an effect that an operator had decided, and was caught when repeated on another effect.

Not run: power loss, clock errors, HTTP/2 providers, TLS, membership changes, retention, tasks written in Java, and peak load.

## Changes to fault tests

| Commit | Change | Verdict |
|---|---|---|
| `19619c9` | The small scenarios use 6 shards, after `region-crash` failed 4 of 8 runs with the default of 24 on two cores | **Loosened.** A pass with 6 does not show the takeover limit with 24. |
| `19619c9` | `random-faults` no longer draws `cut_providers` | **Less coverage.** `provider-cut` tests it alone. |
| `19619c9` | The pause scenarios allow 80 concurrent calls instead of 32, and slow a provider before each pause | As strict for safety, **looser for timing**: that provider's calls from the slow period are never overdue. In both versions, calls over the limit wait without a permit, so they do not test the send lease. |
| `8fd0329` | `corrupt-log` damages an earlier segment | The expected log message was wrong for the last segment. That case is now only in unit tests. |
| `19619c9`, `30a8269` | The load ramps up, `timer-burst` has a fixed warm-up, and `peak-takeover` preloads more slowly | The measured load, faults and limits are unchanged. |
| `56bbbcc` | The simulation's worker does not evict during a load | The model was wrong: the SDK evicts only a started execution whose results are committed. |
| `b5605d0`, `5f9e2e8`, `8a343a6` | More expectations, and fewer calls exempt from the takeover time | Stricter. |
| `2381c54`, `c340637` | Reports for other systems, and lag for each component | Baton's rules are unchanged. |

## Second audit

It covers `83992c5` to `7052516`, and was done by a model that wrote none of the code. **It is mostly a code review.** It ran no fault
scenario and no simulation, and did not repeat the recorded runs above. It found no violation of P1 to P5 or P7.

### What was read

| Change | Why it is safe |
|---|---|
| `HeartbeatCoalescer` (P4) | A heartbeat is attached before the entry is sent, and needs a success in its own term. Predicted probes bypass the coalescer. The joint-consensus guard also sees coalesced answers. Check-quorum gets the earlier send time. No response takes the coalescer's monitor. |
| One carrier thread | Log and vote writes park. Payload reads, flushes and name resolution use platform threads. The library spins in `Node.join`, which runs on them too. A queue's consumer can spin while a producer on a platform thread is preempted before it publishes, which costs only time. |
| Both rejoin fixes (P1, P7) | A crash during the copy leaves the tombstone, the formerly deleted entries, or a snapshot after the move. The [remaining limit](rejoin.md#a-removed-voter-that-returns) is now an assumption of P1. |
| Sleep start | It is computed from logged values only. Reading the time is a step, so a sleep until a computed deadline is not shortened. |
| Three new refusals of starts (P5) | Each precedes the proposal. The router returns no 429 after an attempt with an unknown result. |
| Faster resends, abandoned connections (P2) | Each resend still needs `OpenStep.allowsAttempt` and a committed permit. An abandoned call ends as unknown. |
| Label index, cached status views (P4) | Index entries change in the transaction that archives or expires the task, and each hit is checked. Every status read still asks the shard, and compares the task's instance. |
| `FrameWriter` | No frame starts inside another, and each fragment resets the worker's idle timeout. |

Not read: the console, the CLI's client commands, the parsers' changes and the benchmarks.

### What was run

Each ran on two cores at `7052516`.

| Run | Result |
|---|---|
| `HeartbeatCoalescerTest`, `ReplicationTest`, `DiskFaultTest` and `MembershipTest`, with one carrier thread | 32 passed |
| `FrameWriterTest`, `DataFixtureTest` | Passed |
| `benchmarks/features/run --groups replay --shapes 28x2097152 --repeats 1 --interfaces http`, once | A new worker replayed the 56 MiB history in 3.2 s. The worker's lease expired twice while the history was recorded. |
| The same with `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC`, twice | **Failed.** The history was still not recorded at the timeouts of 240 s and 80 s. |

### Open findings

| Finding | Evidence |
|---|---|
| On CPU-starved servers, 28 parallel replies of 2 MiB start elections that do not end. | The first failed run had 789 elections in under four minutes, and terms up to 56. In the second, peer I/O was the busiest thread of each server. The likely cause is TLS without AES intrinsics, with each new leader sending the large entries again. [peer-transport.md](peer-transport.md) has the cause that was found later, and the runs since. |
| `e1c24f8` changed the log's checksum without a new format version. An older data directory is accepted, although its log no longer passes the checksums. No such format was released. | With the earlier fixture, the servers start and `DataFixtureTest` fails with `NO_QUORUM`. The loss of the log follows from the code. |
| A bulk resolution can get 429 after its outcomes were saved, because a reply over 8 KiB needs buffer memory. P5 now says so. | A temporary test with a budget of 8 KiB got 429 after one command had been submitted. |

### Changes to fault tests

| Commit | Change | Verdict |
|---|---|---|
| `80c17cf`, `0a89b51` | The limit after the heal in `short/power-loss-everywhere` rose from 30 s to 1 minute, and then to 2. The short scenarios went from 24 shards to 6. | **Loosened.** It still checks every promise, but not a regression in restart time. |
| `913369b` | `make test-faults-short` runs the short scenarios instead of `region-crash`, `region-partition` and `total-power-loss` | **Loosened:** takeover limits of 30 s instead of 10 s, 75 calls/s instead of 100, and no frequent snapshots before the power loss. The three scenarios keep their limits in `make test-faults`. |
| `14d081b`, `a0ead71` | 24 shards, provider cuts, pauses with queued permits, and more limits | Stricter. This reverses the first two changes of `19619c9`, and tests the send lease. A provider is slow for 5 s instead of 3 s before each pause, now in `worker-pause` too, so more calls are exempt from the time limit. |
| `2c226b9`, `0a89b51` | A request's timeout excludes the load generator's lag, and final reads back off | The rules are unchanged. |
| `555de48`, `8f0ac9c` | Stalls are listed, and the volatile disk is cached until a power loss remounts it | As strict. |

## Third audit

It covers `fe6a76f` to `0f1d208`, and was done by a model that wrote none of the product's code. The same nine runs were made at three commits, with fixes between them.
None had a duplicate effect, a lost write or a read that went back. Two runs failed at each of the first two commits.
**At `0f1d208` no run violated a promise, and one failed on [throughput](#the-leader-that-stopped-sending).**

### Findings

Each has a test that failed. Reading found the first three, and a recorded run the fourth.

| Promise | Defect | Fix |
|---|---|---|
| P1 | The backfill missed a conflict that was recorded during a replica's outage, for a task that had finished before it. That replica could never read the task. | `42b2db2` |
| P1 | A listing saves the unsaved changes first. If that write failed they were dropped, and a later write could record their entries as applied before the replica stopped. | `a8bd016` |
| P6 | Bodies became ranges of the input without a new format version. A live plan in an older data directory was suspended at its next body. | `cfd7bd1` |
| P6 | An expired lease counted as a worker's crash. A server without a local worker sent plans of 600 KB over links of 2 MB/s, the leases of two workers expired 16 times, and five correct tasks were suspended. | `a2c04d7`. The leases still expire on such a link. |

Reading found no defect in the witness's elections and reads, the rules for releasing entries, the determinism of write-behind, the
ranges of bodies, or the pacing of handovers and reconciliation. Not read: the gateway's, console's and CLI's changes, and most of the harness's.

### Recorded runs

The first audit's client, providers and checker were extended. Three servers with 12 shards and two workers ran on four cores at three starts a second, with round trips of 40 to 80 ms.
Each connection between regions carried 2 MB/s, and 60 plans of 600 KB stayed live, so that a replica remained a witness for seconds.
The runs check everything in the first audit's table. They also compare each body with the plan's source: byte for byte at the provider and in history exports, and as JSON in events.
The bodies included scalars, whitespace, escapes, non-ASCII text and compensations, and some starts had a byte order mark.

| Seed | Commit | Faults | Tasks | Requests | Provider calls | Resent bodies compared | Result |
|---|---|---|---|---|---|---|---|
| 9111 | `6f3b65f` | 24 | 707 | 16,752 | 3,988 | 784 | No violation |
| 9112 | `6f3b65f` | 23 | 625 | 15,687 | 3,453 | 621 | **Five tasks suspended** |
| 9111 | `ecfc015` | 24 | 707 | 16,923 | 3,817 | 683 | No violation |
| 9112 | `ecfc015` | 23 | 645 | 15,785 | 3,508 | 677 | No violation |
| 9111 | `0f1d208` | 22 | 602 | 14,883 | 3,313 | 620 | No violation |
| 9112 | `0f1d208` | 13 | 547 | 13,968 | 2,956 | 505 | No violation |

A run starts no fault after 240 s. At `0f1d208` that omitted a second disk loss from seed 9111, and the series of short cuts from seed 9112.

| Second fault, after an empty disk | Runs | Shards with a witness then, of 12 | Writes acknowledged in the next 6 s |
|---|---|---|---|
| Another server is killed | 3 | 12 | 38 to 62 |
| Another server loses its disk | 5 | 12 | 41 to 67 |
| The same, after the third was isolated for 4 s, so that only the witness holds the last entries | 6 | 9 to 12 | 38 to 65 |
| All servers restart without markers | 3 | 12 | |

The checker caught 15 of 16 edits of a rehearsal's record. The other removed a large plan from a listing, where it ignores those, and was caught when repeated on an ordinary task.

### Scenarios

These use the project's harness and checker. Each of `scenarios/audit/` ran once at each commit, on four cores at 300 calls/s unless stated.
Their time limit is P6's two minutes. The cells give the longest takeover, which after a power loss counts from the restart.

| Scenario | `6f3b65f` | `ecfc015` | `0f1d208` |
|---|---|---|---|
| `stale-workers` | 2.4 s | 2.6 s | 2.6 s |
| `secure-typed-tasks` | 2.2 s | 4.2 s | 15.5 s |
| `random-mix` | 3.1 s | 3.0 s | 2.7 s |
| `successive-witnesses` | 6.9 s | 4.8 s | 8.9 s |
| `repeated-power-loss` | 22.2 s | 16.3 s | 26.1 s |
| `witness-power-loss` | 20.8 s | 19.1 s. **Failed:** one unnecessary listing | 20.3 s |
| `witness-under-load`: 6,000 calls/s, 1.2 million calls, three cores a region | 35.3 s. **Failed:** one unnecessary listing | **Failed:** two calls flagged under P5 | 75.9 s. **Failed:** 4,493 calls/s |

In the first run of `witness-under-load`, a server that led again listed its own open call for 1.7 s, which `ecfc015` fixes. That run also missed an inherited minimum of
28,500 calls/s, which its load cannot reach. The file now requires the same 95% of its load, 5,700. The run had 5,760.

In that run 24 and then 20 of 24 shards had a witness when the second region failed. Those takeovers took 18 and 35 s, against 1.6 and 3.1 s without a witness.
One server then leads every shard and sends every checkpoint. A witness protects data, and adds no capacity.

### Failures at `ecfc015`

`0f1d208` fixes both, with tests in `TakeoverTest`. The checker was not changed for either. Their causes are inferred from the logs and the code, because the runs' journals were not kept.

- **A sleep could end early, by about one commit latency.** Two calls of one task arrived from region b 26 ms after its isolation, and 5 ms after their sleep should have ended.
  The checker allows a timer 2 ms, so it reports that the isolated region admitted them. But a permit takes a round trip of at least 40 ms, and acknowledgements in flight arrive for 20 to 30 ms after a cut.
  So the audit's judgement is that the timer fired early and P5 held. A follower's log time lags by the commit latency. The sleep began under c, which led with that lag, and ended under b, which had kept an earlier, higher offset.
  A temporary test of `ShardClock` with a latency of 90 ms showed a jump of 76 ms. The first run has a similar gap of 12 ms after the same change of leader, without an isolation.
- **A live server's call could be listed briefly.** Region c handed a shard to b with a call open, and b crashed 0.2 s after the reply. The next leader expired all inherited permits, including those of c.
  The right outcome was visible 0.8 s after the call was seen as unresolved, without an operator.

### The leader that stopped sending

**An overloaded leader stopped sending calls altogether.** In the last run of `witness-under-load`, region a led all 24 shards on three cores, a minute after its own restart, while c was a witness and b was isolated.
Providers completed no call for about 20 s, although a kept its terms and tasks kept finishing. Calls resumed 6 s after b returned.
The inferred cause is the send lease, which counted 600 ms from an entry's proposal and so was never valid while commits took longer.
The run was already slower before any fault, with 61 s of preload and warm-up against 49 and 51 s. One run does not show whether `0f1d208` contributed.

`859ea6a` [lengthens the lease](send-lease.md). At `bad5d15` the unchanged scenario passed with 5,849 calls/s, and no two seconds had under 3,100 calls/s.
The server had also become cheaper, so the [runs with slow commits](#slow-commits) are the direct evidence for the fix.

Not run: membership changes and peak load.

### Changes to fault tests

| Commit | Change | Verdict |
|---|---|---|
| `4c85d6b` | Idle time is judged at the step that was next when the final read was sent | As strict. The limit is unchanged, and a late call still fails. |
| `a4bdeb7` | A drawn provider cut moves to a region that leads shards, instead of waiting. With seed 3 it had overlapped another region's cut, and failed with a takeover of 11.4 s. | The scenario specifies one fault at a time, so the test was wrong. **Less coverage:** no scenario had that overlap, and its 11.4 s were not explained. [A scenario and an explanation followed](leader-balancing.md#overlapping-provider-cuts). |
| `f485f15` | Only refusals after the warm-up satisfy `overload_refused` | Stricter. |

## Fourth audit

It covers `e304927` to `bad5d15`, and was done by a model that wrote none of the product's code. **Each of ten runs was made once at `bad5d15`, and all passed.**

### Findings

None loses data or gives a wrong answer.

| Defect | Found by | Outcome |
|---|---|---|
| One late request from a deposed leader marked the current leader as having a backlog, so it refused consistent reads indefinitely. | Reading, then a test | Fixed in `22d7075` |
| A backlog ended only with a later request, and not when it was applied. | Reading, then a test | Fixed in `22d7075` |
| A backlog that ends with a configuration entry still lasts until the next entry. | Reading, then a temporary test | Left. An idle leader proposes an entry every 2 s, and other replicas answer meanwhile. |
| The format versions were unchanged, although an older server ignores an extended send lease and computes a history's size differently. | Reading | Fixed in `52603f7` |
| `47608b5` excuses a lost worker's loads only once. A second loss in the same takeover makes them all run one at a time. | Reading | [Fixed](crashing-tasks.md#group-testing) after this audit. |
| While every server's log sync took 600 ms, shards that were handed over had no leader until the syncs were fast again, up to 6 s later. The likely cause is that an election needs successive syncs within the candidate's timeout of 800 ms. | The logs of both recorded runs | Shards that kept their leader continued. [Fixed](elections.md#slow-disks) after this audit. |

Reading found no defect in the send lease across successive leaders, restarts, snapshots and witnesses, in log retention and the pipelined copy, in plans without threads,
compact histories and the order of a session's messages, in the AOT cache, or in the new rules for handovers and refusals. Not read: most changes to the CLI, and the new unit tests.

### Recorded runs

The third audit's client, providers and checker ran with new seeds and fault orders, on four cores at three starts a second.

| Seed | Shards | Faults | Tasks | Requests | Provider calls | Further calls around slow commits | Plans of 600 KB | Violations |
|---|---|---|---|---|---|---|---|---|
| 9211 | 12 | 29 | 776 | 20,778 | 5,599 | 18,445 | 60 | 0 |
| 9212 | 6 | 29 | 687 | 19,745 | 5,073 | 27,665 | 672 | 0 |

**References.** 477 steps and 628 compensations took values from earlier replies or signals, 294 and 367 of them under a later epoch than their task's first step.
Every body equalled the checker's own serialization, byte for byte. A quarter of the plans wrote the reference fields with a JSON escape.
Another quarter had no reference, so their loads omit replies, and 201 of those continued under a new epoch. The checker caught all four edits of a record: three changed bodies and a repeated call.

**A second fault during catch-up.** One server missed about 17 MB in each shard. Another failed when the first had received 15 to 24% of that.

| First fault | Second fault | Time until 40 new starts were acknowledged |
|---|---|---|
| Kill | Disk loss | 3.6 s |
| Kill | Isolation | 3.5 s |
| Isolation | Pause | 3.8 s |
| Reboot, so the log is copied before the join | Kill | 5.0 s |

### Slow commits

A preloaded library added 600 ms to every log sync for 13 s. A provider withheld its replies until the gateway's connections were full, so that calls with permits queued.
A leader was then isolated, or paused for 0.9 s and resumed in isolation. At that moment the syncs became fast, and the provider began to free connections.

| Fault | Mean commit | The leader's calls before the fault | Longest gap, limit 5 s | Its last call after the fault | Stale or duplicate calls |
|---|---|---|---|---|---|
| Isolation | 2.8 s | 919 | 4.9 s | 1.4 s | 0 |
| Isolation | 1.7 s | 691 | 2.6 s | 1.0 s | 0 |
| Isolation | 1.6 s | 1,532 | 3.1 s | 1.2 s | 0 |
| Pause | 2.6 s | 717 | 2.5 s | 1.0 s | 0 |
| Pause | 1.4 s | 1,237 | 1.9 s | 1.1 s | 0 |

After the isolations, the first new epoch was visible at 2.5 to 4.2 s. In a rehearsal, a build whose new leader ignores the extension showed it at 1.0 s, and the checker reported four stale calls.
The pauses are weaker evidence: their late calls belonged to tasks whose epochs were not polled, and were compared only with later calls.

The rehearsals changed the test in three ways. The delay was 900 ms in one, where commits took 3.8 s and the first call after a sleep came at 9.3 s.
The gap now counts all of the leader's calls. The checker now accepts a 429 from an isolated region, as P5 does.

### Scenarios

All but `witness-under-load` have new seeds, and new times or orders of their faults.

| Scenario | Seed | Longest takeover |
|---|---|---|
| `stale-workers` | 9204 | 2.1 s |
| `secure-typed-tasks` | 9207 | 2.7 s |
| `successive-witnesses` | 9205 | 3.6 s |
| `random-mix` | 9206 | 4.9 s |
| `witness-power-loss` | 9202 | 11.3 s |
| `repeated-power-loss` | 9203 | 12.5 s |
| `witness-under-load`: 1.2 million calls | 9101 | 16.3 s |
| `loss-during-catch-up`: 4,500 calls/s, 0.7 million calls | 9208 | 4.9 s |

In `loss-during-catch-up`, 17 of the returned server's 24 shards still had a backlog when the second region was isolated.
The harness warned of its own lag in `secure-typed-tasks` and `repeated-power-loss`.

### Coverage

| Promise | Where | Checked by |
|---|---|---|
| P1 to P7 | `promises.md` | All runs; P7 in those with an old or empty disk |
| Repeated requests, signal order, event streams, listings, outcomes and conflicts | `http-api.md` | The recorded runs |
| Exact payloads, references, step order, cancellation, compensations and their retries | `plans.md`, `sdk.md` | The recorded runs |
| Resends and status queries for each kind of provider | `providers.md` | All runs |
| A witness protects data, and a replica that the quorum needs does not wait | `storage.md` | The recorded runs and four scenarios |
| The send lease | `architecture.md` | Slow commits |

Not covered: membership changes, clock errors, corrupt and full disks, provider cuts, peak load, and the figures for performance and disk use, for which the project has other scenarios.
Nor were these: roles and size limits, reloading, rate limits, OAuth2 and plug-ins, provider pauses, termination, query and local steps, `id_retention`, deployments of new code,
tasks that spin or crash, a damaged AOT cache, the CLI and the console.

### Changes to fault tests

No limit, workload, seed or checker rule was loosened.

| Change | Verdict |
|---|---|
| Servers and workers start from the AOT cache, and plan workers get `worker.jvm.options` | As strict, because `bin/baton` does the same. Restart times now assume that the cache was created. |
| `52603f7` replaces the data fixture | The old format was never released, and is now refused. |
| New scenarios, and more assertions in `HistoryLoadTest` and `ConnectionFailureTest` | Stricter. `overlapping-provider-cuts` restores the overlap that `a4bdeb7` removed. |

The harness permits a listing only if the provider replied less than 1 s before the fault. A server that needs longer to replicate a reply loses it in a crash, so a correct listing can fail that rule under overload.

## Fifth audit

It covers `ff7e47c` to `efb9534`, and was done by a model that wrote none of the product's code. It found two defects, which are fixed.
Twelve runs with new seeds were made at `a4b00de`, where [three failed](#failures-at-a4b00de). **At `efb9534` the same twelve and eight shorter ones all passed.**
No run had a duplicate effect, a lost acknowledged write or a read that went back. An attempt at `cb4cf53` was stopped before any result, to include `a4b00de`.

### Findings

Runs found both. The audit had read `fd19409` and `95a982f` without seeing their part in them.

| Promise | Defect | Fix |
|---|---|---|
| A drain saves its calls' results | With syncs of 900 ms, a draining server exited with 0 and left 19 calls unresolved, 12 of them with replies. It had won its shard back, and then skipped the results of its earlier term. Since `fd19409`, its final barrier also succeeded without a commit, on fast disks too. | `cb4cf53` |
| The takeover limit of `full-disk`, 10 s. P6 held. | One shard had no leader for 21 s, with two healthy replicas. The cause is inferred from the code: the stopped replica of a live server never answered a vote request. Since `95a982f`, a candidate waits 30 s for that answer, and refuses the other survivor's pre-votes. | `efb9534` |

The second is a race, so the later passes of `full-disk` are weak evidence. `DiskFaultTest.failsVoteRequestsWhileItsReplicaIsStopped` tests the fix directly.

Reading found no defect in a follower's read in one round trip (concurrent votes, rejoins, changes of voters, forwarding), in group testing, `ignores_replies`,
the replay before compensations or the bound on a worker's socket. Not read: `ad50078`, `df3add8`, `ea0fcf1`, the CLI's and launcher's changes, and most of the harness's and the new unit tests.

**Open.** With syncs of 900 ms, a handover can exceed the transfer's timeout. The old leader then competes with its successor, and twice won the shard back after 9 to 10 s without a leader.

### Failures at `a4b00de`

One was `full-disk`. The audit attributes the other two to its own recorder, which shared four cores with the cluster. No rule was changed for them.
Afterward the recorder got CPU priority, no garbage collection and fewer concurrent reads.

| Seed | Flagged | Judgement |
|---|---|---|
| 9312 | P3: two calls of one task were recorded 262 ms after a read showed a later epoch | The recorder stalled for 250 ms of that, and the task's history puts their intents about 0.3 s before the read ended. They had probably arrived earlier, which the record cannot prove. Each applied once. |
| 9312 | The test of worker losses was ineffective | Its timers fired during its own starts, so only 438 of 5,000 tasks were left. The timers are now later. |
| 9313 | 103 calls in 5 s, at a limit of 20 a second | Every such window follows a recorder stall of at least 0.5 s. Windows without a preceding stall had at most 20 calls in 1 s. |

At `efb9534` the maximum was 100 in 5 s, and 28 in 1 s. Only one excess, of one call, followed no recorded stall. The recorder still stalled often, so the limit for one second is not confirmed.

### Recorded runs

These are at `efb9534`, each on four cores. Seed 9313 uses TLS, tokens, a retention of 40 s and a worker with its own Java task.

| Seed | Subject | Faults | Tasks | Requests | Provider calls | Further calls of the fault tests | Violations |
|---|---|---|---|---|---|---|---|
| 9311 | Witnesses, old disks, cuts and pauses | 36 | 868 | 22,979 | 6,255 | 9,225 | 0 |
| 9312 | Slow disks, handovers and worker losses | 12 | 999 | 42,553 | 7,164 | 32,819 | 0 |
| 9313 | Other documented features | 43 | 3,289 | 13,476 | 15,017 | | 0 |
| 9313, 9325 to 9327 | Four shorter runs | 50 | 2,207 | 46,975 | 12,267 | Not counted | 0 |

In the first two, 18,052 reads were sent just after a start was acknowledged, to all three servers, and found the task. None got 404.
A run starts no fault after 365 s. That omitted three pauses, the spinning task and the crashing task, which had all passed at `a4b00de`. There, only those two tasks were suspended, one after six crashes.

| Test of an earlier fix | Runs | Result | Limit |
|---|---|---|---|
| A leader is isolated, and every sync takes 900 ms through the election | 2 | New leaders after 9.1 and 9.9 s, and calls after 13.8 s or less | 24 syncs and 1 s |
| A leader is killed, and every sync takes 2 s | 2 | New leaders after 20.3 and 22.4 s | The same |
| Three workers are killed within 1.1 s, with over 3,100 runnable tasks at the last loss | 2 | All calls sent 2.3 and 4.8 s later | 30 s |
| A server and two workers are killed, with over 4,000 | 2 | 3.0 and 6.3 s. 256 and 71 tasks had lost two workers. | 30 s |
| A server returns, with commits of 2.4 s | 1 | 2 handovers with 290 calls open on their servers, and none listed | None listed |
| A server drains, with commits of over 2 s | 2 | 9 handovers with 221 calls open, and none listed | None listed |

Slow disks now postpone a return's handovers, so that test slows the syncs again at the first one. No task lost three workers in the worker tests.

The fourth audit's limit of 5 s between calls is not valid at 900 ms, because a call can need two serial commits of up to four syncs.
That test is unchanged at 600 ms, and had 4.9 s. The test at 900 ms got a limit of 10 s before its first run, and had 2.8 and 5.6 s.
A reply that arrives under 3 s before the kill with syncs of 2 s need not be listed as a conflict. For other faults that margin remains 1 s.

Each of the 34 new rules reported an edit of a record that was made to violate it.

### Scenarios

The scenario files are unchanged, and ran with `--seed`. The cells give the longest takeover.

| Scenario | Seed | `a4b00de` | `efb9534` |
|---|---|---|---|
| `audit/witness-under-load`: over 5,800 calls/s | 9301 | 23.5 s | 29.1 s |
| `replace-region` | 9302 | 1.7 s | 1.2 s |
| `crash-during-move` | 9303 | 1.1 s | 2.0 s |
| `clock-skew` | 9304 | 1.9 s | 2.0 s |
| `corrupt-log` | 9305 | 1.8 s | 2.0 s |
| `audit/repeated-power-loss` | 9306 | 12.6 s | 17.0 s |
| `audit/secure-typed-tasks` | 9307 | 2.2 s | 2.9 s |
| `full-disk` | 9308 | **Failed:** 23.5 s | 2.8 and 1.7 s |
| `full-disk` | 9321 to 9323 | | 2.0 to 4.4 s |
| `overlapping-provider-cuts` | 9309 | 8.1 s | 8.2 s |

`witness-under-load` took 16.3 s in the fourth audit, with another seed. The difference was not investigated.
At `efb9534` the harness warned of its own lag in `corrupt-log`, `repeated-power-loss` and `secure-typed-tasks`.

### Coverage

The runs cover the [fourth audit's table](#coverage), membership changes, clock errors, a corrupt log, a full disk and provider cuts. Seed 9313 adds these, during its faults:

| Promise | Checked |
|---|---|
| Termination | After 498 acknowledged terminations there was no further step or compensation. |
| Provider pauses | None of 293 tasks that started during a pause sent its call before the resume. |
| Queries, local steps, times and UUIDs | In 1,607 tasks a recorded value never changed, and no sleep ended early. 332 queries ran again. |
| Compensations in Java | 1,018 ran latest first, each with its effect's reply. |
| Deployments | After a rolling deployment with `getVersion`, no older task took the new branch or was suspended. |
| `retention`, `id_retention` | Nothing expired early. 614 repeats got 200 after the task's expiry, and 141 later ones got new keys. |
| Roles, size limits | 1,957 requests of ten kinds, and 319 at or over six limits. No refused start was saved. |
| Reloading, OAuth2 | Tokens and a provider's header changed every 15 s. Calls were resent after 57 replies of 401. |

Not covered:

- Peak load, and the figures for performance and disk use. The hold-down of 2 s at a high load has no test of its own here.
- Corrupt snapshots, nearly full disks, overload, packet loss, shrinking a cluster, and syncs over 2 s.
- Plug-ins, response rules, provider TLS, the circuit breaker, a change of `base_url` and certificate renewal.
- The webhook role's own provider, bulk resolutions, and the limits on reasons, histories, signals and connections.
- A damaged AOT cache, the test kit, the CLI and the console.

### Changes to fault tests

No existing scenario or checker rule changed, apart from names.

| Commit | Change | Verdict |
|---|---|---|
| `ecfc056` | The flapping test of `HandoverPlannerTest` asserts after uptimes of 15 to 75 s, and no longer covers the first return | Stricter for repeated failures. **Less coverage:** it does not assert the first hold-down of 10 s, which `a4b00de` restored at a light load. |
| `ecfc056` | The ramp's test expects one shard for 5 s instead of 12 s, and all after 25 s instead of 47 s | It follows the documented change of policy. |
| `a4b00de` | The test of a prompt return, added in `ecfc056`, waits 18 s instead of 10 s | **Looser** by the 8 s that the hold-down grew. `long-outage` had failed, and the product was changed instead of that scenario. |
| `6ca7c45` | Tests of group testing replace those of one suspect at a time, and the simulation's worker sends isolated loads | They follow the new protocol. The invariants are unchanged. |
| `b6ef49a` | The harness syncs its records every 4 MiB | The rules are unchanged. It removes a disk stall that no scenario specifies. |

## Sixth audit

It covers `e2d161d` to `ccf6fc0`, and was done by a model that wrote none of the product's code. It added runs for most of what the fifth audit left out,
and found seven defects, which are fixed. Two of them saved a declined call as `succeeded`.
**Six recorded runs and nine scenarios then ran once at `ccf6fc0`, with new seeds, and all passed.** The [console](#the-console) was tested separately.

### Findings

Reading the gateway suggested the first three, and each then occurred in every task that tested it. None needs a failed node.

| Promise | Defect | Fix |
|---|---|---|
| A saved outcome is the provider's | A status query returns no headers, so a response rule with `headers` never matched. After a lost reply, a decline was saved as `succeeded`. | `ef93307` |
| The same | A rule with `json` did not match a body that could not be parsed, such as one in ISO-8859-1 or nested 1,100 deep. A decline with status 200 was saved as `succeeded`. | `ef93307` |
| P6 | After a `ResponseClassifier` threw `AssertionError` or `StackOverflowError`, the applied effect was still pending and unlisted 125 s later. After a `StatusQuery` threw `AssertionError` while building a request, the effect was not queried again. | `ef93307` |
| Shards move only to a server that reaches the provider | A server that had not tried counted as reaching it, and a reload reset its report. With two providers unreachable for all servers, reloads caused over 100 handovers in 90 s. The final run had none. | `70d7751` |
| The console | The dialog for a conflict always said that the provider had applied the effect, also for `late_decline`. | `ef93307` |
| `providers.md` | It did not say that a `StatusQuery` plug-in requires `status_query`. | `ef93307` |
| `providers.md` | It did not say that a reply's body is omitted if it does not fit the task's history. | `fdf8a4a` |

The audit missed the defect that `ccf6fc0` fixes, because its `remove-node` never polled the removed server.

### Recorded runs

Each had three servers on four cores, with round trips of 40 to 80 ms. The tests of slow commits, handovers and worker losses made another 51,264 calls.

| Seed | Subject | Faults | Tasks | Provider calls | Violations |
|---|---|---|---|---|---|
| 9511 | Witnesses, old disks, cuts and pauses | 38 | 823 | 6,082 | 0 |
| 9512 | Slow disks, handovers and worker losses | 14 | 1,017 | 7,097 | 0 |
| 9513 | The fifth audit's features, a spinning task and a crashing task | 43 | 3,109 | 14,003 | 0 |
| 9514 | Corrupt files and packet loss | 32 | 563 | 4,190 | 0 |
| 9515 | The gateway and the CLI, with TLS and tokens | 17 | 1,938 | 2,636 | 0 |
| 9516 | Shrinking, packet loss and overload | 7 | 441 | 3,253 | 0 |

Seed 9512 had no time for its last test, a pause during another server's catch-up. Its elections took 11.8 s with syncs of 900 ms, and 26.3 s with syncs of 2 s.

| New subject | Test | Result |
|---|---|---|
| Corrupt files | 13 times, one region's table, blob, manifest, `CURRENT` or log files had a flipped bit, or were truncated or deleted. Twice its server was running. Each time, every status was requested from that server, and another region was isolated. | No wrong read. The server repaired itself. |
| Packet loss | 3% of the packets between regions were dropped, 3% duplicated and 3% delayed, during kills and isolations. | 2,883 dropped |
| Shrinking | A second server of a region was removed during an isolation, and another after it was killed. After each, another region lost its disk. | 12 replicas moved, and no data was lost. |
| Overload | 14,358 starts of 200 steps each, never repeated, with an isolation after 10 s | None of the 9,986 refused starts was saved. All 4,257 acknowledged ones completed. Until the isolation, other tasks' calls paused for at most 0.7 s. |
| Classification and plug-ins | 57 cases: rules, status codes, compressed, oversized and truncated replies, status queries, plug-ins that throw, and the next two rows | No outcome was wrong or saved without evidence, and no call was resent unsafely. |
| Provider TLS | Mutual TLS, an untrusted authority and a wrong host name | The last two received no request, and their effects were listed. |
| Effect keys | Three locations in the body, a retention of 5 s, and a changing `base_url` | No resend after the retention, or to another URL without `key_scope` |
| Circuit breaker | 400 calls got 500 for 16 s. | 97 calls in the last 10 s. All succeeded within 1.4 s afterward. |
| Limits | Reasons, unconsumed signals and the history | Each held exactly. Of 40 replies of 2 MB, 33 were saved and 7 marked as omitted. |
| Credentials | 918 webhook requests, a certificate renewal, and reloads of an invalid file | The 340 requests for another provider got 403. The provider's secret was in no data directory or log. |
| The CLI | Five rounds of starts, signals, listings, bulk resolutions, acknowledgements, cancellations and terminations | Exit codes 0 to 6 and the saved payloads were as documented. |

Each of the 26 new rules, and again the fifth audit's 34, reported an edit of a record that was made to violate it.

### Scenarios

These use the project's harness and checker, with `--seed`.

| Scenario | Seed | Longest takeover |
|---|---|---|
| Peak load | 9500 | 1.4 s |
| `replace-region` | 9501 | 1.7 s |
| `audit/repeated-power-loss` | 9502 | 11.0 s |
| `provider-cut` | 9503 | 4.8 s |
| `full-disk` | 9504 | 2.1 s |
| `overlapping-provider-cuts` | 9505 | 7.3 s |
| `clock-skew` | 9506 | 1.9 s |
| `audit/secure-typed-tasks` | 9507 | 1.9 s |
| `nearly-full-disk` | 9508 | No stall |

**Peak load** is `zimlo.yaml` for 95 s, with payloads of 100 bytes and a snapshot interval of 256 MiB. Region b crashed at 4 s and returned at 20 s, and region a was isolated at 62 s.
The run had 29,740 calls/s, and judged 658,256 tasks and 4.2 million calls. The harness warned of its own lag there and in `repeated-power-loss`.

`grow-and-shrink`, `lossy-network`, `overload` and `corrupt-snapshot` passed in a trial at `74f75a1`, before the last three fixes.

### The console

The large machine had no browser. Headless Chromium ran on two shared cores instead, in a smaller run of the gateway's cases with seed 9517 and four faults.
At `e888524`, which differs from `ccf6fc0` only in tests, it resolved 24 filtered effects with exact amounts, and cancelled and terminated six tasks each.
No effect that the filter hid was resolved, and markup in a task ID stayed text. That run had no violation. A first attempt at `fdf8a4a` had the last three failures below.

### Failures attributed to the audit

No limit was changed for these. The first four preceded the final runs.

| Failure | Cause | Change |
|---|---|---|
| Three rehearsals on two shared cores did not finish. | The cores were saturated, and the recorder makes a TLS handshake for each request. | Fewer concurrent requests. The limits are tested only on four cores. |
| The circuit breaker admitted 129 calls in 10 s, against a limit of 110. | Each server has its own breaker, and shards were moving because of the defect that `70d7751` fixes. | That test runs first. |
| A task completed although its replies exceeded the history limit. | The audit had guessed that it would be suspended. | The behaviour is now documented, and the check asserts it. |
| An effect was reported as neither finished nor listed. | The recorder judged it after 49 s instead of two minutes. | Its timer restarts when a listed effect becomes pending again. |
| A server exited at its start. | The recorder had just written its invalid configuration. By chance, seed 9515 had no such restart. | None is written once restarts begin. |
| A renewed certificate was loaded after 5.9 s, against a limit of 4 s. | The server lacked CPU, and it waits until its files stop changing. | The configuration is not rewritten during a renewal. |
| One handover, where none is allowed | It returned a shard after an election on the saturated machine. | None |

### Current coverage

| Page | Checked |
|---|---|
| `promises.md` | P1 to P6 in every scenario, at peak load too, and in the recorded runs. P7 with old, empty and corrupt disks. |
| `http-api.md`, `plans.md` | Repeats, signals, cancellation, termination, events, listings, outcomes, conflicts, payloads, references and limits |
| `sdk.md` | Recorded values, compensations, a deployment with `getVersion`, and tasks that spin or crash |
| `providers.md` | Reconciliation, classification, keys, TLS, OAuth2, plug-ins, reloading, the circuit breaker, and the rate limit over 5 s |
| `storage.md`, `architecture.md` | Witnesses, catching up, corrupt, full and slow disks, power loss, clock errors and the send lease |
| `server.md`, `scaling.md` | Drains, handovers, provider cuts, overload, adding and removing servers, and replacing a region |
| `security.md`, `configuration.md` | Roles, token and certificate changes, stored credentials and retention |
| `cli.md`, `runbook.md` | The commands and console actions above |

Not covered:

- Peak load with full payloads, or for longer than 95 s. At that load only the project's own checker was used.
- The figures for performance, sizing and disk use, and each separate threshold for overload.
- The rate limit over one second. The maximum was 21 calls at a limit of 20, which the docs allow for a delayed request.
- HTTP/2 `REFUSED_STREAM` and `GOAWAY`, the `rules` of status queries, and the provider examples.
- The limits on connections, event streams and slow clients, replacing the certificate authority, and the origin checks of insecure mode.
- Syncs over 2 s, `--confirm-disk-current`, `drain-node` and a damaged AOT cache.
- `BatonClient`, the test kit, new type versions, metrics and alerts, the systemd units, and the remaining commands and console views.

### Changes to fault tests

No scenario or rule of the project's checker changed. These verdicts come from reading.

| Commit | Change | Verdict |
|---|---|---|
| `12d972b` | `WitnessTest.replaysEntriesThatPeersReleasedDuringDownload` counts checkpoint requests only after the download has begun. | As strict. It still allows one download, which must begin before the entries are released. The old test wrongly required a peer to accept the first request. |
| `70d7751` | `HandoverPlannerTest` needs a responding provider for a handover, and expects none for 10 s instead of 1 s without one. | It follows the new rule, and is stricter. |
| `e888524` | Four races are removed from tests of the journal and the gateway. | As strict. `MembershipTest` now waits for the expected refusal. |

## Seventh audit

It covers `3a95092a` to `beb279b8`, the final code of 0.2.0, and was done by a model that wrote none of the product's code.
It found one way to lose acknowledged writes and reproduced one way to repeat effects. Both are fixed.

### Method

Servers and SDK workers were separate processes, with three shards. Four clusters shared 8 cores, so nothing here measures speed. A proxy delayed traffic between regions by 25 ms each way, and cut links.
The fault runs and the restores used TLS and tokens. The clients, the provider and the checker share no code with the repository, and are not kept in it. The whole audit takes 11 minutes.

| Workload | Each one |
|---|---|
| Tree, three a second | A parent, two children and a grandchild, in SDK code or as plans, with signals in both directions and an update. It completes, fails, has a failing child, is cancelled, is terminated or times out, at a random moment. A third have IDs so long that the children's are `child.HASH`. |
| Counter | Two clients send updates. It makes one call for each, replies with its count, and starts a new run after five. |
| Collector | It runs one child for each signal, and starts a new run after three. Clients or other tasks send the signals. |
| Schedules | An interval of 2 s, and four cron schedules that are due each minute |

All calls but one of an SDK tree go to a provider without deduplication. In the fault runs it answers 8% of the attempts late, with 429, or with 500 before or after applying them.
A simulated operator settles listed effects from the provider's record.

| Promise | Rule |
|---|---|
| P1 | No acknowledged start gets 404. Each applied call of a tree is a step with the provider's outcome and body. |
| P2 | No two applied calls have one path, whatever their keys. |
| P3 | No attempt arrives after a status has shown a later epoch, except from a paused process. |
| P4 | A status has the completed steps, the run and at least the epoch of the reads that ended before it began. A final state stays, except for a completed child. |
| P5 | An isolated server acknowledges no start. None that got `NO_QUORUM` exists at the end. |
| P6 | Each fault run ends with the permanent loss of a region. Within 120 s every tree has finished, and no effect is listed. |
| P7 | The rules of P1, P2 and P4, with old disks, empty disks and replaced machines |
| Children | Exactly the applied calls are compensated, and none after a termination. No call follows the end of a parent that was not terminated. Results and signals arrive once, and in order. |
| Updates, runs | The answers are 1 to N in the order of the calls, and a repeat gets the same one. Each signal causes one call. |
| Schedules, timers | One call for each due time, without a gap, and none early. No sleep ends early. |

The faults were SIGKILL and SIGTERM of a server, a reboot of all, an empty and an old disk, syncs of 700 ms, pauses of servers and workers, a worker's crash, isolation, a flapping region, a one-way cut, and a crash while replicas move to a new server.
Real defects triggered the rules for P1, P2 and P4. No edited record tested the others.

### Results on the final code

**None of the 15 runs violated a rule.**

| Fault run | Faults | Trees | Attempts | Requests | Updates | Signals to collectors | Starts refused with `NO_QUORUM` | From the region's loss until all had finished |
|---|---|---|---|---|---|---|---|---|
| Seed 41 | 25 | 802 | 9,127 | 26,937 | 899 | 978 | 89 | 12 s |
| Seed 42 | 21 | 689 | 8,017 | 23,811 | 837 | 846 | 59 | 12 s |
| Seed 43, with a `retention` of 1 s | 19 | 618 | 6,246 | 13,286 | | 528 | 117 | 16 s |

Eight of those faults began 0.2 s before a due time of the cron schedules. The third run's tasks expire, so it has no rule for P1 or for final states.

In each restore, the server that the backup was reading was killed, and the backup continued. About 9 s of writes were then lost, and three servers were restored onto four others. No call was repeated.

| Recovery | Records | Restored trees | Held tasks | Held after `reconcile` | Trees unfinished after the steps by hand |
|---|---|---|---|---|---|
| Restore | Keys alone | 122 | 69 | 8 | 1 |
| Restore, with a server's crash during `reconcile` | With task IDs and step names | 117 | 86 | 4 | 1 |
| Restore | With the IDs of earlier runs, which once [repeated 25 effects](composition-audit.md#defects) | 115 | 79 | 0 | 0 |
| Restore, settled only by hand | | 117 | 80 | | 0 |
| Two lost disks beside a lagging one, and an accepted loss | Keys alone | 25 | 65 | 5 | 1 |

The three unfinished trees are cases of finding 4, which the simulated operator could not settle and the rules allow. Two waited for a `not_applied`. In the third, a child's call had to be reversed by hand. The runbook now has both steps, but no run has followed them to the end.

| Other runs | Result |
|---|---|
| An upgrade from 0.1.0 after SIGKILL with rebuilt workers, and after SIGTERM with the old ones | 416 and 492 tasks, with sleeps, queued signals, unknown outcomes and compensations in flight. Statuses, events and calls were as expected. |
| Both changes of daylight saving time in Lisbon, with a crash at the change | Ten cron expressions had the documented tasks and next due times. |
| A replaced machine returns beside a server that has missed writes. It had kept running, or its disk was copied, or it was replaced twice, or that server was cut off, rebooted, replaced or restored. | In six combinations every read got 503. All recovered when the third server returned. |
| Finding 2, in both orders | Nothing was lost or repeated. |

The upgrades used the script of the [upgrade check](upgrade-and-lineage-check.md).
Earlier builds passed seven more fault runs, with about 125 faults and 4,356 trees.

### Findings

| # | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | **`reconcile` repeated the calls of children of later runs.** Their parent has no call of its own, so it was released. [T-reconcile-child](bugs/T-reconcile-child.md) needed keys alone, but this also happened with `task_id` in every record. | 7, 8 and 8 repeats in three runs | Fixed by `af02c1d1`. With keys alone, 71 and 64 tasks had stayed held, and now at most 8 do. |
| 2 | **Acknowledged writes were lost in silence, after the first fix of [T-replaced-machine](bugs/T-replaced-machine.md).** The replacement and b1 acknowledge writes that c1 misses. The replacement stops, b1 loses its disk, and the old machine returns with its marker. | In both orders of the restarts, 15 starts were gone and 15 calls repeated. | Fixed by `1cb37df3`. The shard waits. After the replacement's return and an acceptance, all 15 exist. |
| 3 | A key identifies a step, not a request. If lost inputs are repeated in another order, `reconcile` saves one call's outcome for another request. | Reading | An assumption in the manual |
| 4 | A repeated cancellation reaches a restored task at another step than before. The tree then has records that it never reaches, and stays held. | Every parent that remained after `reconcile` | In the manual. An operator settles it. |
| 5 | With keys alone, a parent that takes another path leaves its lost child's calls uncompensated and unlisted. | Reading | In the manual |
| 6 | The release of a cancelled parent that waits for a held child is refused with "Repeat the request once a worker has run it", although workers run. | Two runs | Open |

**A completed child that becomes `cancelled`** does not violate P4 as the brief words it. The checker saw that change 1,141 times in the two final fault runs, and no completed step or epoch went back.
But the child's status loses its `result` and gets a later `finished_at`, after `baton task wait` and the event stream have reported it as finished. Only `parent_task_id` warns a client. P4 and the API's page now say so.

**Failures of the audit itself.** The first rule required a cancelled tree to end as `cancelled`. It ends as `failed` if an operator saves `not_applied` for a call that was open at the cancellation, as sdk.md says, so the rule allows that.
One start at an isolated server got 201, half a second after the isolation had ended.

### The late fixes of the core

Reading found no defect in the five fixes of [the later seeds](later-seeds.md). A restart seemed to break the last one, but a stored log counts a branch as committed once a proposal follows it.
Three of them had no regression test. The fix for a reused term omitted the same server leading it again, which is now covered and tested.

### Changes to tests

These verdicts come from reading every existing test and scenario that lost a line since `3a95092a`, and the first five rows' since `b7553bf9`.

| Change | Verdict |
|---|---|
| `TakeoverTest`, `TaskStopTest` | As strict. Their times follow the send lease of 300 ms. |
| `ChildTaskApiTest` | **Less coverage:** no call of a child is open at the crash. The fault runs above have that case. |
| `peak-aged` | It had lost its retained tasks, and its second fault came 105 s later. The fault is restored, and `peak-aged-histories` has the tasks. |
| `DurablePromise` | **Looser than its reason.** During a recovery it excuses any difference between the lineages of the disk and the message, also a response that precedes the sync of a new branch. Unchanged, because a comparison of prefixes would fail seed 207119. |
| `CommittedSnapshot` | **Looser than its reason.** It also excuses an empty or lagging replica. `CommittedState` still checks what that replica applies. |
| `scale-machines-*`, `audit/witness-power-loss` | Restored as they were |
| `scenarios/machines/`, `ElectionSafety`, `BacklogPacingTest` | Stricter |
| `overload/capacity-loss` | Stricter, but its limit for the p99 is 10 s, and the target is 1 s. |
| `reads-after-region-loss`, `signal-flood` | **A weaker condition:** any 429 instead of a write's. The target needs no refused write, and the limits for rate and delay stand. |
| `AllowanceTest`, `AdmissionControllerTest`, `ClusterModel` | They follow a changed policy, in which reads outlast starts. Reads are no longer ordered against backlogs. |
| The exposed call delay without next calls that need an operator | Narrower than the target's definition, and reverted |
| `FormerLeaderCallsTest`, `ReturnedDiskTest`, `PartialArchiveReturnTest`, `VotingTest` | As strict |

### Not tested

- Load above about 35 calls/s, more than three shards or four servers, and so overload, slow servers and every figure for speed.
- Power loss with unsynced writes, corrupt files and clock jumps. A reboot here was SIGKILL and the loss of the marker.
- Status queries, HTTP/2 providers, webhooks, and the rest of the gateway's settings.
- Local steps in children or after a restore, detached and suspended children, resets, and `"overlap": "skip"` with a running task.
- A replaced machine behind a relay, and one that returns after a reboot, which is K5.
- Children, updates and schedules on an upgraded cluster, which the [earlier check](composition-audit.md) ran in part.
- The console, tracing, the Spring starter, the systemd units, `baton dev` and `baton demo`. The tutorial's task ran on the secure cluster of deployment.md, at `3a95092a`.
