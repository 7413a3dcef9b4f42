# Where a return and a takeover spend their time

**Problem.** At full size a restart after 45 s of outage took 38 s to apply its backlogs and 47 s to lead its shards, with a peak call delay of 1.5 to 2.0 s. A takeover had 1.1 to 2.1 s, against 0.8 s at a small load.

`benchmarks/main-job` now prints a timeline of each fault and heal. The scaled runs below had 2 cores a region and 4,200 to 6,000 calls/s. The compilers' work does not shrink with the load,
so those runs overstate its share. Each figure is from one run unless it says otherwise.

## A return at full size

Seconds after the restart. Triples are half, 90% and the last of the 24 shards. The later commits also hold other work, on the state, the workers and the placement.

| Phase | Limit, and how it is counted | `32743c48`, before | `c9cf6dc2`, two runs | `dd939b7b`, two runs |
|---|---|---|---|---|
| The server listens | 1 | 2.6 | 2.4 | 2.4 |
| Its replicas have stored the backlog, and count for the quorum | 4: about 3 GB at the disk's rate | 11.3/19.6/20.7 | 5.9/11.4/13.3 | 6.9/11.1/14.7 |
| They have applied it | 5: at the floor's cost of apply | 23.5/37.1/37.9 | 20.6/31.1/32.9; 18.6/25.3/27.4 | 19.6/26.3/27.5 |
| It leads its eight shards | 6 | 38.2/47.3/47.3 | 33.2/42.2/42.2 | 29.5/32.8/32.8 |
| Peak call delay, ms | 160: two round trips | 1,784; 1,958 | 966; 511; 2,015 with a slow sync | **11,026**: a new leader paced its waiting calls from a rate of 0, which was fixed afterward |
| The region's cores that are busy from 5 to 20 s | | 92 to 97% | 94 to 97% | |
| Of those, in cores: compilers; shard threads; HTTP; store; Raft | | 2.4; 2.1; 1.2; 0.6; 0.7 | 2.3; 1.9; 1.0; 1.1; 0.6 | |

**The region is saturated until its last backlog is applied**, and a third of that is compilation. The last shards are last because they wait for a shard thread.

Those commits precede the changes to the snapshots and to the early shard below. With them, one run of `ea19ee46` applied its backlogs after **15.7/20.5/20.7 s**, and led its shards after 24.6/27.9/27.9 s.
Until then the p99.9 stayed below 390 ms. **Both targets are still missed:** the shards return 8 s late, and the peak call delay was 1,528 ms, with two stalls.

**A slow sync at the end of the backlog.** Those stalls came 21 s after the restart, when two servers reported a slow write of their logs. The regions share one disk. A run of `c9cf6dc2` had the same at the same time.
The disk's counters in a later run, which had no slow sync, point to the deletion of segments. The disk wrote 630 to 710 MiB/s for the last 6 s of the backlog, while the p99.9 stayed at 316 to 425 ms.
In the 2 s after it, it discarded 785 MiB/s instead of 60, and the p99.9 was 668 ms, although the first handover fell into that time too. A server now deletes only 16 MiB more than it has written, or one segment, in each 250 ms.
**That cause is not proven:** on another disk, deleting 3 GB delayed a sync by 10 ms, and syncing 3 GB by 110 ms.

| Cause | Evidence | Change |
|---|---|---|
| The copy of the log | Three copies from each peer, each with 4 MiB in flight, needed 15 s | Two for each shard thread. The last shard joined after 13.3 s instead of 20.7 s. |
| Three of four shard threads applied backlogs | The shard threads used at most 3.0 cores, of which the live load needs about one | Every thread applies one. Its gain is small while the region is saturated. |
| A snapshot every 250 ms | A snapshot of a backlog is over an interval old, so the next was due at once. The store's threads used 1.1 to 1.5 cores, against 0.35 without a backlog. | None until the backlog is applied, or the log reaches its limit |
| Both ends relocated the entries of the shards that awaited their turn | 4% of the samples of the Raft and log threads | The threshold is tripled during a catch-up. Not timed alone. |
| The admission was recomputed for each entry | 3.4% of the shard threads' samples | Only when the queue needs entries |
| Each shard sent samples for 10 s after it had joined, and no shard returned meanwhile | In a scaled run the last shard joined after 15.2 s, and the first returned after 24.3 s | 256 samples for each shard, three times as fast |
| One shard returned during the backlog, to compile the leader's code | Its calls were delayed by 791 to 966 ms for 6 s. After the backlog, handovers had at most 429 ms. | No shard while the server is not ready and its CPU is over 80% busy |
| The handover itself | [handover.md](handover.md) | |

The survivors' part is small: in a scaled run their Raft and peer threads used 0.32 cores during the copy, and 0.27 before it. So the copy is limited by a count, and not by their allowance. Slowing it would prolong their double load.

### Clients during the catch-up

They returned as soon as the server listened, and took 0.9 to 1.4 of its 8 cores. A saturated server with backlogs now answers them with `NO_QUORUM`, so the SDK's client avoids it.
In one run each of `peak-early-second-fault`, the last backlog ended after 17.3 s instead of 18.9 s, and the first shard returned after 18.1 s instead of 19.3 s. The later engine has other changes too.
The price is that the survivors keep those clients, also for up to 10 s after a second failure.

**Eight shards within 20 s are still missed.** The steps take another 5 to 6 s. Doubling them would gain about 3 s, and was not built, because the first step alone already delays calls by over 400 ms.

### One failure counted twice

After an isolation of 3 s the shards returned after 21 to 41 s, so later faults of `peak-takeover-series` met 9 to 12 shards in one region. The server passed as flapping, for three reasons:

- Its status from before the isolation became valid again for a moment. It even got a shard for that.
- While it was isolated, it counted a failure for each peer.
- The two minutes between two failures counted from the return. They are now 90 s.

Its shards now return within 8 s of an isolation and 20 s of a crash. Those ten returns had no stall, and peak call delays of 298 to 468 ms, with a median of 390 ms.

### Replaying the log, or installing the state

Three returns in one scaled run, each after 30 s. An empty disk forces the installation, and an old store would need the same checkpoint.

| | Joined, s | Backlogs applied, s | Highest p99.9 in the survivors' calls, ms |
|---|---|---|---|
| The log | 9.4; 9.3 | 37.8; 42.9 | 335; 514 |
| The live state and its histories | 6.9 | 27.0 | 1,669, with a stall |

The installation is a third faster, but the survivors read and send every live history, and they have no CPU to spare. It also needs the whole index of finished tasks, which this run hardly had. The log stays the first choice.

### The compilers

They take about 55 of the returned region's 210 core-seconds at full size, and four fifths of that is the optimizing compiler. One scaled run restarted region a five times, with other options for its server and worker each time.
The training run of the AOT cache was extended to 900 or 2,000 tasks, with a change of workers.

| Options | Backlogs applied, s | Compilers in 45 s, core-seconds | Peak call delay, ms |
|---|---|---|---|
| **A cache without method profiles** | 22.7 | 31.5 | 457 |
| Profiles from a training run that stops at tier 3 | 44.0 | 35.4 | 966 |
| Profiles from a training run with all tiers | 40.2 | 36.2 | 1,035 |
| The first profiles, with `Tier2ProfileDelayFactor=2000` | 76.1 | 30.4 | 2,853, with 6 stalls |
| No profiles, and the compiler threads at nice 10 | 42.8 | 21.3 | 1,796, with a stall |

**Wrong guess: that eager, cheap compilation and a later optimizing compiler would leave more CPU for the backlog.** Every variant that delays the optimizing compiler was worse.
With profiles, the JVM compiles about 1,500 methods at tier 2 before `baton --version` ends, and then waits 250 times as long before it profiles a method. None of the variants shortened the start.
Less inlining was not tried, because it would cost CPU for the rest of the process's life.

### A second failure

A shard still needs its returned replica to have stored the whole backlog ([K22](bugs/K22.md)). A leader could instead make that replica a witness at its last snapshot. That would save about two thirds of a copy of 8 s,
but would leave one store for the time of a whole installation. It was not built, and the test remains an expected failure.

`peak-early-second-fault` isolates region b 20 s after a's restart. **It fails at `ea19ee46`:** the peak call delay was 3,068 ms, with a stall of 7 s and two violations of P6 that were not examined.
The calls of region a were the latest. It had led nothing yet, so its first shards came at once, to code that was not compiled.
A scaled run with 12 shards, and the isolation 17 s after the restart, passed with 1,792 ms and three short stalls. Four of its backlogs were still unapplied, and its own crash had 988 ms.
So withholding the early shard helps the return and probably harms such a takeover. That trade was not measured.

Two later runs at full size had no violation of P6, so those two remain unexplained. A scaled scenario on overloaded cores showed one way to get them: an outcome that is still uncommitted 1 s later does not count as exposed.

| Engine | Peak call delay, ms | Handovers in the first 3 s | Refusals |
|---|---|---|---|
| As above | About 6,900 in region c | 8 or more | 41,175 |
| The returned server starts from its peers' cost of a shard | 3,830, with a stall of 10 s | 3 | 15,277 |

Its own first sample of that cost included its compilers. It therefore seemed to need far more than its CPU, and passed shards to the other survivor, which was saturated too.
`PlacementPolicyTest.keepsShardsOfSecondFailureOnServerThatStillCompiles` reproduces that with six handovers.

**The scenario still fails.** Two regions carry the load at about 90% of their CPU during a takeover. The returned one was 98% busy, and 1.9 of its 8 cores were compiling the leader's, the gateway's and the worker's code, which it had run for 2 s.
That needs either less CPU for each call, or a return that ends about 10 s sooner.

### Tests

`PlacementPolicyTest.returnsNoShardWhileBacklogsUseCpu` replaces `returnsOnlyOneShardWhileBacklogsUseCpu`, and `BacklogSchedulerTest.limitsEachExecutorSeparately` replaces `admitsOneShardOfEachExecutor`.
`BacklogTest.savesNoSnapshotInTheMiddleOfItsBacklog` failed first, with a snapshot after every 100 entries.

## A takeover

| Phase, in a scaled run's second takeover | Ends at, ms |
|---|---|
| The oldest lost call became ready: its intent was in the failed leader's pipeline | About -130 |
| The failure timeout, after the last envelope's delivery | 430 |
| The votes | 490 to 510 |
| The first histories are requested, read and replayed | 530 to 570 |
| The permits' commit | 600 to 660 |

So a timeout of 400 ms alone gives a peak call delay of about 730 ms on the link of 60 ms. That takeover had 742 ms. Three things came on top:

| Cause | Evidence | Change |
|---|---|---|
| **Two needless handovers** | 110 to 140 ms after the elections, a survivor compared its 12 shards with its peer's stale status of 8, handed one over, and got one back. Without that, a scaled run had 930 and 717 ms instead of 1,209 and 1,304 ms. | The placement policy ignores such a difference. The second run also had the next row's change. |
| A survivor's four new shards shared two threads | By reading: the assignment spread only the shards of one preferred leader | It also spreads those of one successor |
| The survivors are saturated for 1 to 2 s | At full size they were 86 to 96% busy. Their workers used 1.5 to 2.3 cores instead of 1.1, and paused four or five times for 60 to 185 ms. | None here |

A process's first takeover is its slowest: three in one scaled run had 1,084, 742 and 860 ms, with 0.4, 0.08 and 0.07 cores of compilation in a server.
About 20 compiled methods of a server are still discarded then, for type speculation or a class that is not loaded yet. With `-XX:-UseTypeSpeculation -XX:TypeProfileLevel=0`
one survivor discarded 9 and the other, without them, 12. Its calls were no faster, so the options were not kept.

At full size, the first commit without those handovers (`dd939b7b`) had 1,087 ms for the crash and 944 ms for the isolation, and about 1,240 ms for the crash of a second run. `ea19ee46` had 1,043, 943 and 1,036 ms, so the median of 700 ms is missed. Before, four faults had 1,474 to 2,109 ms.

One scaled run with 6 shards and 5,000 calls/s had these peak call delays:

| Fault | At the fault, ms | At the heal, ms |
|---|---|---|
| One link is cut | 286 | 218 |
| A region cannot send | 763 | 550 |
| A region cannot receive, which its peers detect after 800 ms | 1,666, with a stall of 1.3 s | 295 |
| A crash for 30 s | 766 | 585 |
| A region's server and worker restart after SIGTERM | 434 | At most 699 |

### Options that were compared

**Survivors that keep their next tasks loaded** could skip the first histories' loads and replays, which take 40 to 60 ms without saturation. But they would load and replay every sleeping task of the other regions once more, all the time, for a fault that is rare.
Caching the histories on the server would save only the read, which takes 1 to 14 ms. Both were rejected on those figures. A leader announces each sleep a second ahead instead, which covers all but the first second of a term.

**A shorter timeout.** False takeovers in 30 minutes of `make benchmark-raft`'s simulation, with 20 ms of jitter:

| Failure timeout | 1% loss | 2% | 5% | Pauses up to 300 ms | Up to 380 ms |
|---|---|---|---|---|---|
| 300 ms | 0 | 1 | 24 | 12 | 51 |
| 350 ms | 0 | 0 | 2 | 0 | 27 |
| **400 ms** | 0 | 0 | 2 | 0 | 2 |
| 400 ms, or 300 ms for a peer without a silence of 150 ms in the last minute | 0 | 0 | 2 | 0 | 2 |

The last design [now ships](takeover.md#a-shorter-timeout-for-a-regular-peer). At the time it was a patch that would gain 100 ms on a quiet cluster, with a send lease of 300 ms, and is the only way found to a median of 700 ms.
It did not ship. The simulation's noise is stationary, while the first long pause of an overload follows a quiet minute. And the promises allow a server to pause for 400 ms.
