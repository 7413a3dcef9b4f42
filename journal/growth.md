# Ten times the load on separate machines

**Questions.** One machine of 32 cores holds about 30,000 calls/s, and its regions share a disk, so only separate machines can answer these:

1. Do 12 servers of 8 cores carry the main job at 100,000 calls/s through a region's power loss, its return and the next region's isolation? If not, what limits them?
2. Does a call cost more on 12 or 36 servers than on 3 of the same machines, at the same load for each, and in which threads?
3. Do 36 servers carry 300,000 calls/s and 4 million live tasks through a loss and a return?

**Answers.** Both sizes carry their load on three regions, and a call costs 2 to 13% more than on three servers. **Both miss the growth target: on two regions the machines are saturated, and tasks stall again and again.** With 13 servers the crash caused no stall.
No run violated P1 to P5. The size of the cluster is not the limit; the CPU of one server is.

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
- **Few fixed partners would gain almost nothing.** Four clusters of three are that design, and their peer and Raft threads cost no less. So replicas stay spread, which shares a failed server's shards. Wrong guess: this was the first suspect.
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

## Not tried

Lower scheduling priority for the HTTP, compiler and compaction threads, so that a saturated server delays reads instead of calls.

## Why the survivors saturate

**Question.** Eight survivors have 640 µs of CPU for each call, and a call costs about 380 on two regions. Three servers pass at the same load for each, and twelve do not, so twelve is the smallest size known to show it.
Where does the rest go in the minute after a fault: uneven leaders, forwarding, workers' loads, retries, status queries, handovers, the collectors or the machines' network? Which of these depend on the number of servers?
