# More servers in a region

**Question.** Do three times the servers carry three times the load, with the same takeover time?

## One 32-core machine

Two pinned cores for each server and its worker, both runs at once.

| Run | Calls/s | CPU µs a call on three / two regions | Call delay p50/p99 ms | Takeover s |
|---|---|---|---|---|
| 3 servers | 3,006 | 1,286 / 921 | 60/118 | 1.64 |
| 9 servers | 9,059 | 1,218 / 982 | 61/125 | 1.71 |

The first attempt had 1,000-byte payloads and filled the machine's 24 GiB of disk after two minutes. These runs had 100 bytes and 128 MiB between snapshots.

That left two questions which only several machines can answer. Does 90,000 calls/s hold on nine servers of eight cores, with separate disks and a real power loss?
And do memory, disk use and call delay stay level for 15 minutes on two regions and 30 on a lossy network? One machine's disk cannot hold three replicas for that long.

## A harness for several machines

The checker orders a task's events by one clock, and clients and providers need about 10 cores at this load, which is more than one machine had.

| Option | Decision |
|---|---|
| Shared providers, with estimated offsets between their clocks and the clients' | Rejected. An error of milliseconds would need a tolerance in the rules for order, reads and fencing. |
| Each load generator has its own providers and task indexes | Chosen. Offsets matter only against fault times and for totals; their error bound was 3 to 7.4 ms. |

The cost is that servers call 12, 36 or 48 providers instead of 4, so larger runs batch less on each connection. The time of each cut came from datagrams that
region a sent every 40 ms: all links failed within 0.15 s, and the takeover counts from the first.

## Results

[Sizing](../docs/sizing.md) has the figures. Clusters of 3, 9 and 18 servers had 3, 9 and 12 load machines of four cores. The runs took 173 core-hours, in this order.
Two more starts were lost because their start time came before the servers were ready.

1. **Full rate on 3 and 9 servers.** Both carried the load on three regions, at 97% efficiency. Neither recovered from the crash: two regions completed about 75% and 66% of the calls.
   The busiest survivors used 7.1 of 8 cores. The network's tunnel process took 0.7, but a 3 s sample of all threads showed 1.5 with its helper threads.
   There were 6 and 48,378 violations of P6. Of the latter tasks, 27,088 made a call after their final read; the others were observed only until the providers stopped.
   A two-region run at full rate, which stayed at 24,000 calls/s for three minutes, was abandoned.
2. **Half rate, with a return.** Takeovers of 3.31 and 2.01 s, resolution in 15.0 and 15.7 s, and no violation. On 9 servers a stall of 40 ms came 12.8 s after the return,
   which the report counts as a takeover of that length. Both runs missed the call delay p99, with 337 and 457 ms.
3. **Full rate on 18 servers,** which is the load per server of the previous run. Moving the workers to other machines was not tried: it frees under one core.
   The first stall ended after 3.7 s, but region b fell behind again, with 6 violations of P6. Survivors led 1 to 3 shards.
4. **The same with 60 shards.** The guess was that 24 shards are too coarse. But survivors led 3 to 7 shards, and the stall lasted until the load stopped, without a violation.
   The same machine was the busiest in both runs, although others led as many shards, so it was probably also slower.

**The placement was uneven for a takeover.** Followers went to the server with the fewest replicas, in turn, while leaders alternate between regions. With an even number of servers
in a region, half of them therefore followed only one other region. A tie-break now spreads each region's followers. The table is computed, and no run has used the new placement.

| Servers, shards | 6, 24 | 9, 24 | 12, 24 | 18, 24 | 18, 60 | 30, 60 |
|---|---|---|---|---|---|---|
| Most leaders of a survivor: before, after, ideal | 8, 6, 6 | 5, 5, 4 | 4, 3, 3 | 3, 3, 2 | 7, 6, 5 | 4, 3, 3 |

Moves and leader shifts after `add-node` break ties by the same counts. In eight computed growths from 3 to between 6 and 18 servers, the numbers of one region's shards that two
survivors follow differ by at most 2, against 3 before and 1 in a new cluster. No replica moves only to even them.

**The checker had a false positive.** It reported tasks as idle for up to 159 s. In the histories that were examined, a slow final read showed a call that had arrived after the read was sent.
The checker ignored the call but judged the step after it. It now judges that call. The counts above are from before the correction; each of those runs also had a task that was really late.

**Workers stall about every ten minutes.** Three clusters stalled within the same five seconds, so the first guess was a shared host. But in the 30-minute run each worker
tripled its CPU use at intervals of about 600 s, and grew to its heap limit. Twice, one was silent for over 1.5 s and lost its sessions.
A collection of the old generation that starts too late would explain it. The run had no garbage collection log.

## Long runs

Both use three servers and an `id_retention` of one minute. **Both missed their scenario's limits.** A later lossy run on one machine passed (`docs/performance.md` at `ea5cedf`).

| | `peak-lossy-network` | `peak-two-regions` at half rate |
|---|---|---|
| Conditions | 30 minutes with 20 ms of jitter and 1% loss | 15 minutes without region a |
| Calls/s; CPU µs a call | 29,759; 484 | 14,967; 588 |
| Call delay p50/p99 ms | 150/1,253 | 103/318, against limits of 75/250 |
| Stalls | 37, the longest of 51 and 32 s | Until 3.5 s after the crash, and one of 0.9 s after 7 minutes |
| False takeovers | No election, but a worker lost its session twice, which gave 279,712 tasks a new owner | Not checked |
| Resident GiB of a server | 4.8 to 8.7, against a limit of 8; growth at most 5% | 3.6, level |
| Resident GiB of a worker | 7.4 to 8.1; growth at most 3% | 4.6 to 4.9; growth up to 21% |
| Disk GiB of a server | 8.0, level | 9.5, of which 6.1 is log; growth 35%, against a limit of 10% |

## Idle cost

With 300 workers, `scale-idle` was never ready on one machine. Each of the 9,000 sessions had 4 pings a second, whatever the shard count: 72,000 messages a second.
The packet forwarder has four threads and already used 2.15 cores with 30 workers, so it was probably saturated. Without it the cluster becomes ready, but the pings were too expensive too.
Both rows ran at once, on nine machines each.

| Pings | Ready after | Cores of a server, mean / highest | Cores of a worker, mean | Limit of 0.25 cores |
|---|---|---|---|---|
| 4 a second | 66 s | 0.27 / 0.40 | 0.066 | Missed |
| 1 a second for an idle session, with aligned timers | 49 s | 0.21 / 0.24 | 0.023 | Met |

## Open

- No run has shown a takeover within seconds at 90,000 calls/s.
- The workers' periodic stalls, and whether the log levels off on two regions. It had 6.1 GiB after 15 minutes, and its bound is 8.
