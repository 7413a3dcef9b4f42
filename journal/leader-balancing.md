# Leader balancing and drain

[Placement](placement.md) has replaced the planner, the hold-down and the ramp of this file. The preferred leaders, the rules for providers and the drain remain.

## Problem

A leader's server sends all of its shard's calls, so leaders must be spread evenly. Elections do not do that: in the first three-process run,
on an overloaded machine, one server won 16 of 24 shards. Each handover makes workers reload runnable tasks, so there should be few.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| The Raft library's election priorities | They delay the election after a failure, and cannot release the send lease first. |
| A coordinator that assigns leaders | It is one more role to take over, and its plan is stale when it matters most. |
| One computed assignment for each set of live servers | After a failure it moves shards that the elections had already spread evenly. |
| Leader counts alone | With several servers a region it can stop at an uneven spread, because a shard can move only among its three replicas. |
| Return to a preferred leader, and use counts only for shards that cannot | The spread is exact when all servers are up, and no coordination is needed. |

In `HandoverPlannerTest`, with statuses one tick old, 24 shards on one server reach 8, 8 and 8 in the minimum of 16 handovers. After a failure,
16 and 8 become 12 and 12.

## Providers

A server that has sent no call reports no unreachable provider, so "another server reaches it" may only mean that it has not tried. Shards move
only to a server whose unreachable providers are a strict subset of the leader's, and never to one that lacks a provider that the leader has.

That prevents cycles, but the [audit](promise-audit.md) showed that it is not enough. With a provider down for everybody, a reload reset one server's
report, and 2 s later the others handed it all their shards. One server cannot carry the peak. Every server now probes the providers that another reports,
and shards move only if one of those answers. That replaced the 2 s delay of the next section.

## Overlapping provider cuts

`random-faults` with seed 3 once took 11.4 s. Its cut of a waited until a led a shard, which probably happened only when b, cut off itself, handed shards over.
`overlapping-provider-cuts` has that order. The shards pass through two detections and two delays, one after the other.

| Seconds, at 75 calls/s with 6 shards | Before |
|---|---|
| b's PINGs go unanswered | 2.3 |
| b waits for others to report the same providers | 2.1 |
| a takes over, and its first connection attempts time out | 3.4 |
| a waits likewise | 2.1 |
| c takes over and sends the overdue calls | 1.0 |
| Takeover | 10.86 |

The delay only has to rule out a provider that is down for everybody, and silence is slow evidence for that. Servers now also report the providers from which they have read data in the last second.
If another server reports one that this server cannot reach, the delay is 0.5 s. That saves 1.5 s for each cut, also for a single one.

Two options were rejected by reasoning. Handing over only to servers with responding providers would give one survivor every shard whenever the other is idle.
A shorter `connect_timeout` would leave no time to retransmit a lost SYN.

In the first run after the change both delays took 0.5 to 0.6 s, but it failed with takeovers of 15.8 and 20.0 s. Its two cores were shared with other work, and it stalled before any fault.
The second run, at `3c2bdbe` and with less other work, passed with 8.02 s.
At full scenario size on four cores, one run each, the takeover was 11.31 s before the change and 8.31 s at `bdd24f0`, where `provider-cut` took 4.89 s.

## Drain

Handing over is not enough when all servers get SIGTERM at once, because none can take the shards. After 3 s without a handover, the server
admits no more calls, waits for the open ones, and waits until their results are committed.

That wait first used an empty command as a barrier. The [audit](promise-audit.md) lost 12 received replies in a drain on slow disks: the barrier was tried once,
and a server that was elected again skipped the results of its earlier term. A [later change](inherited-permits.md) had also made the leader answer such a command without a commit.
Each call now counts as open until its result is applied, which needs no barrier.

## A survivor that is not stable yet

`host-pause` with seed 2 took 12.5 s. Region c failed 15 s after b had resumed, so b was still held down, and a kept 20 of the 24 shards. Its connection to one
provider was then too small for them. After a failure, shards now go to any ready survivor. Ordinary balancing still waits for stability.

## A successor that has just started

At peak, a restarted server got eight shards in four seconds, one a second from each survivor. Its worker and its leader code were still interpreted.

| Return of region a, 200-byte payloads, one run each | Stall | Peak overdue tasks |
|---|---|---|
| Two shards a second | 9.9 s | 12,339 |
| `RampUpPacer`: 8 s after the first shard, then 4, 3 and so on, 25 s in all | None | |

The delay is proportional to a shard's open calls, so a lightly loaded cluster balances as fast as before. A signal from the successor, such as its backlog, was not built:
it appears only once a shard is already late.

At light load the first handover loaded 310 classes in the server and 220 in the worker, one after the other. The worker now runs a sample plan before it connects.
That was not measured by itself. A server has no such warm-up, because it would need a simulated provider.

With full-size payloads the last handovers still caused three stalls of 70 to 150 ms, so the delay now falls with the square root of the shard count. That was not measured alone.

**The cost of waiting.** In twelve faults a minute apart, a restarted region had no shard yet at the next fault in five of six cases. It then got twelve at once on cold JVMs,
and the takeovers took 35 to 94 s. It now gets its first shard as soon as it is ready, without the hold-down.

## The hold-down made the next takeover slow

Isolations 50 s after another region's restart still took 5 to 11 s. Counters for each second showed why: the restarted server led four shards and each survivor up to twelve.
The next failure therefore gave it eight at once, and the other survivor none. Its one worker made 5,000 loads a second, and notifications waited 400 to 700 ms.

It had so few because a hold-down of 10 s preceded a ramp of 30 s. Failures three minutes apart also counted as flapping, and doubled the hold-down each time.

| 400-byte payloads, 10 s of outage | Shards at the next fault | Its takeover s |
|---|---|---|
| Before; the second run had a profiler | 4; not recorded | 6.98; 10.8 |
| A hold-down of 2 s after a single failure, and half the ramp's delay once the server is ready | 8, after 37 s | 2.07 |

The return caused no stall in the last run, but [longer runs](peak-load-payloads.md#with-the-faster-return-at-smaller-payloads) still had slow isolations.
A second failure within 2 minutes still waits 20 s, as before. The short hold-down made the exception for a first shard unnecessary.

**The short hold-down first applied at every load, and `long-outage` failed.** The restarted server got eight shards 7 to 10 s after its start, on four shared cores,
while its worker was still warming up. One call was delayed by 1,010 ms, which counts as a stall among 300 live tasks. A light load gains nothing from an early return, so it waits 10 s again.

**A possible cost.** With three cores a region at 6,000 calls/s, `audit/witness-under-load` stalled for 5 s in the returned region, 24 s after its restart. The faster ramp may cause that; it was not compared.
