# Ten times the load on separate machines

**Questions.** One machine of 32 cores holds about 30,000 calls/s, and its regions share a disk, so only separate machines can answer these:

1. Do 12 servers of 8 cores carry the main job at 100,000 calls/s through a region's power loss, its return and the next region's isolation? If not, what limits them?
2. Does a call cost more on 12 or 36 servers than on 3 of the same machines, at the same load for each, and in which threads?
3. Do 36 servers carry 300,000 calls/s and 4 million live tasks through a loss and a return?

**Answers.** Both sizes carry their load on three regions, and a call costs 2 to 13% more than on three servers. **Both miss the growth target: on two regions the machines are saturated, and tasks stall again and again.** With 13 servers the crash caused no stall.
No run violated P1 to P5. The size of the cluster is not the limit; the CPU of [the slowest survivor](#why-the-survivors-saturate) is. Four later changes of the placement did not remove it: [every run of the final code](#the-final-code) misses the target too.

## Set-up

`scenarios/machines/`: the main job with TLS and SDK code, with requests and replies of 300 bytes, which fill 5 to 6 of each machine's 8 GiB of disk. Each server shares 8 virtual cores with its worker.
The machines' software network takes 1 to 1.9 of those cores, and the hypervisor between none and half. A generator of 8 cores offers 12,500 calls/s and runs its own four providers, so servers call 8, 32 or 96 providers instead of 4.
All runs are single ones, on five different sets of machines. Runs 1 to 4 had a profiler.

| Run | Servers, shards | What changed | Checker | CPU µs a call: three regions, two | Crash: last stall ends, s; peak delay, s | Return | Isolation |
|---|---|---|---|---|---|---|---|
| 1 | 12, 24 | b7553bf9 | P6: 7,734 | 472, 387 | 68; 42 | 68; 12.7 | To the end; 56 |
| 2 | 12, 96 | | Not checked: it was stopped before the final reads had ended | | | | |
| 3 | 12, 96 | Colocated workers. One machine lost half of its cores. | No violation | 467, 395 | 69; 16.7 | 79; 6.7 | To the end; 5.4 |
| 4 | 36, 144 | Backoff of the checker's reads | No violation | 480, 415 | 47; 3.7 | 69; 9.6 | |
| 5 | 12, 48 | The SDK's retry budget. Region a fails. | No violation | 500, 381 | 39; 2.6 | 57; 6.0 | To the end; 12.6 |
| 5b | 3, 24 | A quarter of that load, at the same time | Passed | 443, 357 | No stall; 1.2 | One stall of 7 s; 4.6 | No stall; 1.3 |
| 6 | 12, 48 | Region b fails, and a3 has two cores | P6: 44 | 456, 403 | 101; 13.5 | To the end; 13.2 | To the end; 55 |
| 7 | 12 + 1, 48 | Region c fails, and a server is added | Not checked, as run 2 | | | | |
| 8 | 12 + 1, 48 | Run 7 again, with [the lower saturation threshold](#handovers-on-saturated-machines) | No violation | 451, 380 | **No stall;** 2.1 | Five stalls of at most 0.2 s; 2.3 | 9; 3.6 |
| 9 | 36, 144 | Run 4 again, with that and the retry budget. Six survivors lost 15 to 40% of their cores. | No violation | 449, 378 | 58; 8.0 | 75; 8.6 | |

Every checked run on 12 or 36 servers also failed because final statuses were refused until their tasks had expired: 145 tasks in run 8, and 0.6 to 14% of them in the others, are unjudged.
Runs 2 and 7 were lost because their script waited too briefly for those reads.

**The generators kept up only in runs 5b and 6.** The report counts the time in which any of them lagged by 50 ms: 59% with G1 in run 1, and 6 to 38% with ZGC. Each used under 3 of its cores in run 1,
and the slowest of 8 or 24 machines sets that figure. It makes the latencies imprecise by up to 0.7 s, which cannot explain stalls of many seconds.

## Where the time goes

The table is run 4, as `distributed-test check` prints it. Triples are half / 90% / last server.

| | Steady | Outage of a | Return |
|---|---|---|---|
| Calls on time after, s | 0/0/0 | 43/never/never | 70/70/never |
| Ready; leads its shards, s | | | 41/59/65; 47/67/72 |
| Mean commit latency, ms | 72/90/95 | 147/207/243 | 108/163/195 |
| Cores not idle, % | 76/81/86 | 87/90/90 | 85/88/89 |
| Threads waiting for a core | 7/10/11 | 14/16/16 | 12/14/15 |
| Computing, sending, disk, % of cores | 23, 22, 6 | 30, 25, 7 | 30, 22, 8 |
| Other processes, nearly all the network | 22 | 23 | 21 |
| Idle, waiting for the disk, stolen | 24, 2, 2 | 13, 1, 3 | 16, 1, 3 |

The last servers were those with the most stolen time. A returning server spends 1.3 to 2.4 cores on compiling, and 0.7 to 1.5 on refusing requests.

**The limit.** A survivor must lead 12,500 calls/s, which takes 4.5 to 5.2 cores. It can get about 5: the network takes 1.5 to 1.8, and one stays idle.
At the floor of 150 µs a call it would need 1.9. With a cost of 300 µs on two regions, or on a network that costs the guest nothing, it would have a fifth to spare.

## The suspects

CPU µs a call on three regions, at 8,300 calls/s for each server. The first two columns are from the same machines.

| Threads | 3 servers, one of four such clusters | 12, run 1 | 3, run 5b | 12, run 5 | 36, run 4 |
|---|---|---|---|---|---|
| Worker and sessions | 58 | 99 | 66 | 70 | 67 |
| Peers and Raft | 35 | 30 | 37 | 37 | 40 |
| HTTP | 65 | 85 | 74 | 99 | 93 |
| Gateway | 50 | 59 | 56 | 65 | 73 |
| All | 392 | 472 | 443 | 500 | 480 |
| Cores of the network | 1.0 | 1.3 | 1.0 | 1.3 | 1.7 |

- **Workers were the largest part.** Every shard spread its groups over all workers of its region, so three quarters of their messages crossed the network in smaller batches, and a slow machine's worker delayed the whole region.
  A leader now uses only the workers on its own machine, if those are at least its share of the region's. Worker and sessions fell from 99 to 65 µs, and traffic from 190 to 140 Mbit/s a server (runs 1 and 3).
  The price is that a worker's backlog is now one server's, and cannot spread to its neighbours.
- **Few fixed partners would gain almost nothing.** Four clusters of three are that design, and their peer and Raft threads cost no less. So replicas should be [spread](#causes-that-need-many-servers), which shares a failed server's shards. Wrong guess: this was the first suspect.
- **Forwarding** did not show either, with clients that route to the shard's server. No run was made without routing.
- **HTTP and the gateway** grow with the number of connections, because a batch is one connection's. That follows the generators and their providers, not the servers. The two were not separated from the refusals in the HTTP figures.
- **Idle cores beside waiting threads are the kernel's.** A C program of 24 threads that each work for 0.5 ms and sleep for 1 ms left 18% of 8 cores idle with 13 threads runnable, and 20% when they were pinned.
  So the scheduler hardly balances at that time scale, and a saturated machine shows 82 to 90%.

## Refusals

In run 3 each survivor refused 4,000 to 10,000 requests a second, against 6,300 offered, and a refusal costs most of what an answer does. Two causes were the harness's:

| Cause | Change | Refusals a second and survivor |
|---|---|---|
| The checker's refused final reads accumulated, and each was sent to every region every 3 s | The backoff grows to 12 s | 4,500 in run 4, from 6,900 |
| Its clients lacked the SDK's retry budget | `client_failover: sdk_with_retry_budget`, only in these scenarios | 900 in run 5 |

The machines differed between those runs. Neither change makes the engine faster.

## Handovers on saturated machines

A server ignores its workers' delay while its CPU is saturated, because no handover would help. But that meant 90%, which these machines rarely show.
So in runs 5 and 6 a survivor whose worker was replaying tasks gave up all shards, its successor's worker then had to replay them, and so on: 28 handovers in 16 s after the isolation of run 5.
The only stall of run 5b had the same cause, on the returned server. A server now also counts as saturated from 80% if its shard threads queue.

| | Limits for a workers' delay | Handovers |
|---|---|---|
| Runs 5, 6, 7 and 4, before | 3, 12, 11, 7 | 64, 225, 320, 252 |
| Runs 8 and 9, after | 0, 0 | 62, 1,084 |

That was the one attempt at the limit of run 4. It removed its cause of handovers, but not the saturation, and run 9 met [another cause](bugs/T-slow-provider-evictions.md).
The machines differed, so run 8's better figures are not that change's alone.

## The shard count

| Shards on three servers | 24 | 96 | 192 | 384 |
|---|---|---|---|---|
| CPU µs a call at 25,000 calls/s, on separate machines | 392 | 476 | 503 | |
| The same, scaled by the threads that shards do not affect | | +11% | +22% | |
| Mbit/s sent by a server | 136 | 188 | 197 | |
| CPU µs a call at 4,500 calls/s, on 2 cores a region | 686 | 798 | | 1,212 |
| Call delay p99 there, ms | 151 | 362 | | 2,742 |

384 idle shards cost 1.2 cores in all, without the compiler. A lightly loaded shard costs 0.007 cores.

**Several hundred shards cannot be made cheap.** A loaded shard proposes an entry in every tick of 8 ms, and an entry's cost is nearly independent of its size. With 384 shards an entry of the main job has about two commands, and is too small to compress.
Only a longer tick would restore the batches, and the median call delay already misses its target. Each shard also has its own database, flushes, read rounds and part of every listing.
One such cost was removed: a leader visited each provider's queues in every tick, 5.6% of the shard and Raft threads' samples with 192 shards. Its gain was not measured.

**So splitting online is the better design, and it is not built.** It would cost nothing until it is used, and by estimate about a second for each shard: a checkpoint with hard links, and the 0.5 to 1.5 s in which a restart loads 56,000 tasks.
But it changes what the promises rest on, in at least these places:

- The shard count is fixed in the handshake, the marker, the data directory, page tokens, clients' routes and backups. Apply would have to reject commands for slots that have left.
- The new Raft group starts from a state instead of an empty log, which the start check and the lineage do not allow. A replica that skips the split through a checkpoint needs both halves.
- Open permits, unsent results and the sequence numbers of messages between shards belong to a shard.
- Erasure overwrites history files in place, which hard links would share.

Until then `baton cluster init` writes four shards for each server, and the default stays 24, so existing clusters are unaffected. A user who starts with three servers must still predict growth beyond 12.
Four for each server is a judgement: with two, one handover moves half of a server's load, and eight lengthen listings. The runs with two, four and eight differ less than their machines.

**The default cannot carry 300,000 calls/s, and still should not rise.** A leader's shard thread needs about 54 µs a call: the 78 of two regions, less a follower's 25. It gets [a third of a core](#a-survivors-640-µs) on a busy machine, which is 6,000 calls/s.
24 shards thus end near 145,000 calls/s, whatever the number of servers. That is computed; the highest measured rate of one shard is 4,200 calls/s, in run 1.

| Default | Computed limit, calls/s | Cost on three servers | Verdict |
|---|---|---|---|
| **24** | 145,000 | | Kept: nearly five times the main job |
| 72 | 430,000 | About 8% more CPU, by interpolation | Every new cluster would pay that, while CPU per call misses its target and limits two regions. |
| 384 | 2.3 million | 77% more, and a p99 of 2.7 s, on 2 cores a region | Rejected |

## Central parts

In run 4, with 97,000 exposed calls, one server was asked every 2 s:

| Part | Result |
|---|---|
| `/v1/cluster` | Mean 0.15 s, at most 1.4 s |
| The listing of unresolved effects, which 24 generators also read continuously | Mean 1.4 s, at most 3.6 s; one of 135 timed out after 5 s |
| The listing of tasks | Mean 0.7 s; 14 of 135 were refused, like other reads |
| Status queries | No 429, and at most 432 a second against the cap of 500. The coordinators took 5% of the peer threads' samples. |

Nothing central saturated. But the exposed calls' delay had a p99 of 25 s with deduplication, and 41 calls were still unresolved at the end.

## A slow server, and an added one

In run 6, a3 gave up its shards within 6 s of losing its cores. But following its 12 shards and serving its clients needed more than its two cores, and during the outage it was part of their quorum.
Its share of the replicas falls only after [10 minutes](placement.md#replicas-by-capacity), which the run did not reach. The other seven survivors could not have carried its part anyway.

In run 8, the added server had four complete replicas after 17 s, and all nine after 98 s. No call stalled meanwhile, although region c failed during the moves. On the more saturated machines of run 7, only six moves had begun after 155 s.

## Why the survivors saturate

**Question.** Eight survivors have 640 µs of CPU for each call, and a call costs about 380 on two regions. Three servers pass at the same load for each, and twelve do not, so twelve is the smallest size known to show it.
Where does the rest go in the minute after a fault: uneven leaders, forwarding, workers' loads, retries, status queries, handovers, the collectors or the machines' network? Which of these depend on the number of servers?

These runs have the scenario's present limits and the main job's clients, without a retry budget. Each had other machines.

| Run | What changed | Checker | CPU µs a call: three regions, two | Crash: last stall ends, s; peak delay, s | Return | Isolation | Handovers |
|---|---|---|---|---|---|---|---|
| 10 | Profiled. Region a fails. Two survivors of the isolation lost 1.5 and 2.9 cores to their hosts. | P6: 6 | 430, 356 | 15; 3.1 | 58; 3.9 | To the end; 18.4 | 91 |
| 11 | No return. [Thread priorities and JVM options](#what-did-not-help) vary. | No violation | 409, 332 | 9; 4.8 | | | 6 |
| 12 | The first three [changes](#causes-that-need-many-servers). Region b fails. a1 was saturated before that. | No violation | 413, 356 | 52; 4.1 | 39; 4.1 | 13; 2.1 | 17 |
| 13 | All four, and [admission that refuses starts before reads](capacity-loss.md). a3 has two cores. | Not checked: one generator started late, so the load was 87,500 calls/s | | | | | |

### A survivor's 640 µs

The means of run 10's eight survivors in the 20 s after the crash, and of the 25 s after those:

| Use | Cores | µs a call | Later, cores |
|---|---|---|---|
| The server | 3.6 | 297 | 3.5 |
| The worker | 0.9 | 78 | 0.8 |
| The machines' software network | 1.5 | 124 | 1.5 |
| Stolen by the host | 0.2 | 17 | 0.2 |
| Idle | 1.6 | 132 | 1.8 |

**There is no hidden cost: a call costs what it does on three servers, and a survivor cannot use the rest.**

- The network's threads take about 50 µs for a TCP segment. A survivor has 35,000 to 38,000 a second: 19,000 with providers, of which 12,000 are their single replies, 9,000 to 14,000 with clients, and 5,000 with peers.
  Baton decides only its own writes and acknowledgements. Halving those would save about 0.3 cores.
- No saturated machine had less than 0.8 cores idle, while 13 to 17 threads waited for one. Their kernel has the parameter `sched_vcpu_pack=15`, which by its name packs threads onto fewer cores. It was left as it is.
- A thread therefore waits twice as long as it runs, and is saturated at a third of a core. Shard, gateway and HTTP threads ran 20 to 31% of the time and waited 45 to 59%.
- That leaves the mean survivor 0.6 to 0.8 cores, or 10%. **Machines differ by more:** with four shards each, the servers of run 12 had between 1.4 and 3.8 cores idle. One slow survivor of eight causes a stall, and eight machines nearly always include one.

| Suspect | Finding |
|---|---|
| Uneven leaders after the loss | No. The elections give each survivor exactly six shards, unless one has limited itself before. |
| Forwarding | No. The peer threads take 14 µs a call on two regions. |
| Workers' loads | Small in the mean: the first 20 s cost 0.25 cores more than the next, for 4% fewer calls. But on a saturated machine the worker's one socket reader falls 3 to 4 MB behind, so calls after sleeps and signals stall first. |
| Retries | Only as a consequence. A saturated survivor refused 2,500 to 4,700 requests a second, and its HTTP threads cost as much as while answering. The lost region's clients all move to one region, whose HTTP threads take 1.0 cores instead of 0.6. |
| Status queries | No: about 100 a second on each server. |
| Heap | No full collection, and under 2 GiB live. But a worker's young pause takes 150 to 470 ms every 4 to 5 s, for 0.7 s of CPU time, because its threads wait for cores too. That alone puts the p99 above 250 ms. |
| Handovers | Yes, see below. |

### Causes that need many servers

Each change has a test that failed before it. The machines differ too much between runs to show one change's gain, so the figures are from `PlacementSimulation` or by count.

| Observation | Cause | Change | Gain by itself |
|---|---|---|---|
| A slow server's shards all went to one peer, which then led eight. | All four shards of a leader had the same two followers. The earlier runs had taken the replicas for spread. | `InitialMembership` rotates the followers. | The most shards on one server after another's loss fall from 6 to 5. After a region's too, they fall from 12 to 9 on 12 servers and to 7 on 36. |
| 52 handovers in the 28 s after run 10's isolation. One shard moved nine times. | A survivor whose stolen time varied gave its shards away, looked idle, and got them back. | During an outage a shard does not return for 20 s. | With varying cores, a shard moves at most 2.3 times in 30 s instead of 5.1. The model's stalls are unchanged. |
| The only stall of run 11 was one shard, for 5 s after a handover. | Its groups stayed with the former leader's worker, which had few of the tasks. That session carried 1 MB/s at first, and one group left every 0.5 s. | Above a delay of 500 ms, groups leave at every commit. | They leave within 1 s instead of 8, in the unit test. |
| In run 12, a1 stalled for the whole outage while a2 and a3 had 2.6 cores idle. | A bottleneck is judged against the other regions, which were busy too, and equal counts moved nothing. | A survivor asks a saturated leader for a shard if it would need less CPU, so shards pass along a chain. | In the model, three or four handovers relieve the slow server within 10 s. |

- **Wrong first version of the hold-down:** it also kept a server that had lost cores from giving shards away, which tripled the model's stalled time.
- **Wrong first version of the chain:** receivers passed their eighth shard on as after a takeover, and the model moved 30 shards a minute. A receiver now stops at one above its share.
- Why that session was so slow is not established. A socket pair with a round trip of 60 ms needs 0.5 s of slow start after an idle period, at either MTU. A fixed receive buffer removes that only at an MTU of 60,000, and so was not added.

Two causes from run 13 remain. A server that has limited itself to no shards still wins its part of a failed region's elections, and hands those shards over 1 to 2 s later.
And a worker that replays nine shards counts as slow if the server's own threads have no queue, so that server gave all shards away.

### What did not help

In run 11 all survivors changed their threads' priorities every 10 s. The figures are the means of each half second's call delay, from 16 s after the crash on. The second row applied during the crash.

| Priorities | Periods | p50, ms | p99, ms |
|---|---|---|---|
| Equal | 4 | 134 | 512 |
| HTTP at nice 6; compilers, compaction and the store's writer at 10 | 3 | 121 | 488 |
| The same with `SCHED_BATCH` | 4 | 123 | 451 |
| Those at 10 and 14, and shard and gateway threads at 4, behind the worker | 4 | 122 | 497 |

A tenth of the median is too little for the risks: slow compilers [delay a return](return-time.md), and a starved HTTP thread makes clients repeat their requests.

The servers of that run also had different JVM options, two for each set. Touching the heaps at the start, and three carrier threads, changed less than the machines differ. A young generation of 256 MiB instead of 768 halved a worker's pauses and tripled their number.

### The violations of P6

P6 fails for a task that is not listed and has been idle for 10 s at its final read. All 44 of run 6 made their next call afterward, so none was lost. They were late by up to 25 s at that read, on survivors that had been saturated since the isolation.

34 were sleeps. A timer that is 3 s late joins a backlog, newer timers pass it, and under pressure that backlog hardly moved: one fired 43 s late. It [now drains at the usual rate of timers](capacity-loss.md).
The other ten, and four of run 10's six, waited for a worker or for the send of a saved call, and resumed too.
The last two of run 10 were read as running after their last step. One is a race in the checker, which was left as it is: an operator's decision was acknowledged 0.1 s after that read was sent, so the 48 s before it counted as idle. The other's history was not printed.

## The final code

These are all runs of beb279b8. Runs 14 to 17 ran at the same time, on 70 machines whose hosts were contended, perhaps by those runs themselves. Run 18 repeated run 14 alone, to tell the hosts from the code.

| Run | Fault | Stolen cores before the crash: half; last server | Checker | Calls/s | CPU µs a call: three regions, two | Crash: last stall ends, s; peak delay, s | Return | Isolation | Starts acknowledged in 15 s | Handovers |
|---|---|---|---|---|---|---|---|---|---|---|
| 14 | Region a | 12; 49% | P6: 1 | 87,000 | 452, 430 | 40; 7.0 | 56; 3.4 | 23; 3.6 | 87.9% | 150 |
| 15 | Region b, and a3 has two cores | 6; 32% | No violation | 92,100 | 441, 365 | 45; 7.2 | 39; 3.7 | 22; 5.3 | 85.8% | 97 |
| 16 | Region c, and a server is added | 4; 58% | No violation | 92,100 | 494, 411 | 42; 3.7 | 71; 4.2 | 20; 5.8 | 89.8% | 111 |
| 17 | Region a of **three** servers, at 25,000 calls/s | 16; 16% | No violation | 24,100 | 410, 342 | No stall; 0.9 | 74; 6.9 | To the end; 19.3 | 90.6% | 132 |
| 18 | Region a | 3; 41% | No violation | 99,100 | 429, 364 | 8; 4.1 | 35; 2.5, with under 1 s of stalls | 19; 4.3 | 98.9% | 47 |

**All five fail.** The isolation begins 25 s before the end, so its stalls lasted nearly throughout. Only the limit on CPU is met: a call costs 5 to 20% more than in run 17.

- Run 18 carried the load although c2 had lost up to 3.5 cores, and had no stall in the last 37 s of the outage. Its 4.3 s after the isolation compare with 18.4 s in run 10, on other machines.
- **Saturated servers now refuse starts instead of falling ever further behind.** The peak delay of a fault fell from 55 s in run 6 to 7.2 s in run 15, which has the same faults. In exchange, runs 14 to 16 miss the rate of 95,000 calls/s.
  Clients without a retry budget repeat those starts: a survivor of run 14 refused 6,000 to 18,000 requests a second, and the HTTP threads rose to 146 µs a call.
- Final statuses still expired unread: 127,838, 3,082, 1,309, 361 and 1 tasks are unjudged. The generators of runs 14 and 16 lagged for 38 and 25% of the time.
- Run 14's violation is one sleep that was 24 s late at its final read, and resumed. So the faster backlog of timers does not rule that out.
- Servers that lose half of their cores for seconds at a time still give shards away and get them back, now more slowly during an outage and as before outside of one.
- The added server had nine replicas after 138 s. In run 17 the returned server's log writes took up to 1.1 s, and it gave its shards away five times. Whether its disk or its own writes caused that was not established.

300,000 calls/s were not run again. A survivor has the same load there, and 24 survivors include a slow one more surely than 8. Run 9 remains the one attempt at that size.

**What stands in the way** is a survivor's margin of 10%, on machines that differ by more and lose up to half of their cores. By [its budget](#a-survivors-640-µs), 250 µs a call would free 1.3 cores, and a network that costs the guest nothing 1.5.
Either would triple that margin. Neither was available, so that is untested.
