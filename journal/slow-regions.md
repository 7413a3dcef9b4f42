Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# Taking over from a slow region

## Problem

Four of eight ways to degrade a region [stalled the peak load](slow-host-faults.md#the-starting-point) for 8 to 55 s, and an overload moved 73,523 tasks.
Failures, slow disks, unreachable providers, hold-down and ramp-up each had their own rule, and none saw a slow CPU or link.

## Design

Each server measures the delay of every stage of a call, and `SlownessDetector` compares it with the other regions. `PlacementPolicy` turns the published
statuses into handovers, or into elections if the slow leader cannot commit. Both do no I/O, and `PlacementSimulation` runs them on a queueing model.
The first version is `b074595`. The measurements that led to its changes in `9277e48` and `5cf1c26` were not kept.

## Detection signals

One run of `ddea0a2`'s policy at 30,000 calls/s logged these signals side by side (`BATON_LOG_LEVEL=TRACE`), through three faults in turn. The figures are the seconds from
the fault until the signal first crossed its threshold on the slow server. The last column adds up the two healthy survivors' time above it, in 35 s on two regions.

| Signal | 2 s more to the providers | Half the bandwidth | 2 of 8 cores | False seconds of 70 |
|---|---|---|---|---|
| Each stage's delay, pending requests included, against the other regions (chosen) | 1.1 | 0.4 | 0.5 | 4.7 |
| Commit delay over 200 ms | Not in 4 s | 0.4 | 0.5 | 1.8 |
| Mean send delay of the calls of the last 0.5 s over 200 ms | 1.5 | Not in 4 s | 1.5 | 8.7 |
| CPU use of 90% | Not in 4 s | Not in 4 s | 0.7 | 15.1 |

Only the first saw all three, and it names the cause. A mean of completed calls is late, because the delayed calls have not completed.
Every signal has false seconds, so `SlownessScore` requires the delay to last.

## False detections

| Observation | Change | Result |
|---|---|---|
| In the small `overload`, the region with most clients saturated first and lost its shards: 715 tasks moved. | A saturated server that gets as much CPU time as its busy peers is overloaded, not slow, unless its delay exceeds 2 s. | Nothing moved in two runs with a core for each region. The failed run had four shared cores, and was not repeated. |
| Worker delays of 225 to 475 ms made a server slow in three peak runs. Two of them moved 8 shards, and stalled for 2 and 3 s. | The time with a delay under 500 ms is weighted by the square of its ratio to that. | None in two peak runs. The detection of a capped link took 1.2 s instead of 1.1. |
| In `peak-slow-overload` the simulated providers lagged by up to 1.5 s. One server reported a provider as unreachable for 2 s, and 100,912 tasks moved to saturated peers. | While a peer is saturated, any delay must last 4 s. | Simulated only |

**The cost.** A server that burns its own CPU while its peers are over 50% busy now looks overloaded until its delay exceeds 2 s. In the simulation that takeover takes 14.0 s. It had ended within 10 s before 48ffe22, which raised the test's limit to 20 s. The limit is now 15 s.

**Rejected by reasoning: recognize an overload by the rate of starts.** Clients' repeats raise the offered rate when a server is slow, and any ramp raises the accepted rate.

## A congested link holds up its own report

With half the bandwidth, the server was slow after 1.1 s, but its control connection to one peer had been silent since 0.3 s. That peer took its last status for current
for 2 s, so the elections ended at 2.5 to 2.7 s. Statuses are now repeated every 250 ms, and are stale after 1 s, or 0.6 s if the last one reported a delay. In two later runs, with another
region slow, the elections ended at 2.2 to 2.5 s. Then the new leaders wait for the send lease, and work off the backlog with 0 to 1 idle cores.

One follower's stale view could also suspend replication to a healthy server for 20 s. The suspension now ends when the server no longer counts as slow.

## Runs on SOFAJRaft

All are on 32 cores at 30,000 calls/s with 300-byte payloads, with SOFAJRaft and a send lease of 600 ms. The two variants ran alternately, once each.

| Scenario | Without the weighting | With it |
|---|---|---|
| `peak-slow-bandwidth` | Failed: takeover 5.18 s, one stall | Passed: 4.91 s, one stall |
| `peak-slow-overload` | Failed: 65,020 tasks moved, for a worker delay | Failed: 100,912 tasks moved, for the provider's lag |

Both overload runs also missed the final status of 85,267 and 48,520 tasks. Starts and reads took 14 to 21 s at the median, in the first run with idle cores on every server.
Whether the load generator or the servers' HTTP threads limited them is not known.

The run that compared the signals ended early on a full disk, and has no report. In it the slow server led no shard 2.0 s after the provider delay began, and 3.8 s after
it lost its cores.

## Runs on `baton-raft`

**The target is missed.** Two runs on 32 cores at 30,000 calls/s injected the faults of `peak-slow-*` in turn, for 15 to 35 s each instead of 90 s.
`reply_bytes` was 150, and `request_bytes` 50 in the first run and 150 in the second. Neither violated P1 to P5. Both violated P6, so the figures are for diagnosis.
The simulated providers lagged 15% and 20% of the time.

| Commit | Fault | Region | Duration s | Takeover s | Stalls | First stall ends s |
|---|---|---|---|---|---|---|
| `278dc6c` | 2 of 8 cores | a | 25 | **22.58** | 3 | 4.03 |
| | 2 s more to the providers | c | 15 | **7.75** | 2 | 4.20 |
| | Half the bandwidth: 2.65 MB/s | b | 30 | **6.40** | 1 | 6.40 |
| | A third of the disk throughput: 10.9 MB/s | a | 35 | 3.22 | 1 | 3.22 |
| `3d22e04` | Half the bandwidth: 1.28 MB/s | a | 30 | **5.70** | 2 | 5.48 |
| | 2 s more to the providers | c | 15 | **13.70** | 4 | 11.44 |
| | 300 ms syncs, while c was still recovering | b | 15 | **15.38** | 2 | 8.91 |
| | 300 ms more delay | a | 15 | **6.25** | 2 | 4.94 |
| | 1 core for the workers | c | 20 | 0 | 0 | |
| | 10% loss | b | 20 | 0 | 0 | |
| | 2 of 8 cores, 12 s after c crashed | a | 15 | 34.74 | 1 | 34.74 |

The first run listed 324 effects that no fault had exposed, all but one sent by b. The second listed 4,345: 2,982 unsent, 1,007 sent by a and 356 by b.
The reports' examples are from the bandwidth faults, but they do not divide the counts by fault. In the last row two regions were stalling before the fault, and the stall ended after the starts had.

The seven detections that were read in the logs took 1 to 2.5 s. The rest of each takeover has other causes:

| Fault | What the logs show |
|---|---|
| 2 cores | The later stalls lasted 0.1 s in all. One survivor used 97% of its CPU, and its worker paused for 292 ms. Survivors used 70 to 97% after the takeovers. |
| Provider path | The shards had moved after 2 s. The slow server's open calls remained, and their successors were up to 6.6 s late, and 12 s in the second run. TCP's recovery at a round trip of 2 s is the probable cause. No packets were captured. |
| Bandwidth | The elections ended after 2 to 2.5 s, but control connections stayed silent for up to 3 s. The new leaders listed the slow server's open calls, and tasks waited for its results. |
| Syncs | The server was slow within 2 s, and **kept its 8 shards**. Region c had regained only 4 shards in 45 s and counted as recovering, and a had no CPU to spare. Two syncs of 1.2 s then caused a stall each. The fault has no figure in an otherwise healthy cluster. |
| Link delay | The second stall, of 0.1 s, came 1 s after one survivor had passed a shard to the other because of its CPU use. |
| During an outage | The healthy survivor got 18 shards, and its worker fell 8 s behind. Its CPU use had dropped to 60%, probably because it was waiting for the slow server, so `canCarry` overestimated it. |

### Changes between the two runs

None has a measured gain of its own. The second run also had a compressed log, which halved the cap but not the size of results, and 1,000 streams on a provider's connection instead of 128.

| Change | Purpose | Observation |
|---|---|---|
| `e08af86`: calls stay in the gateway's queue while replies and a handshake are late, and the path is checked every 100 ms | An unwritten call can move. A written one waits for TCP. | Late calls sent by the slow region fell from 10,132 to 3,843, but the takeover grew from 7.75 to 13.70 s. Fewer connections have a smaller total congestion window, which is the suspected cause. |
| `cca32c9`: a slow leader that awaits an election sends no entries | Its results queued behind entries that could no longer commit. | 6.40 and 5.70 s, with different caps and regions |
| `cca32c9`: a rejected leader may be silent for 5 s before its calls are listed | Congestion is not a crash. | Insufficient. One follower had lost its control connection by the election, so it probably saw a failure and never rejected the leader. |

Not built: a replication window for each peer that follows the measured delay, which would prevent the congestion; compressed results; and resending a slow server's open calls to providers that deduplicate.

### Twice the capacity

Both runs are `peak-slow-overload`, shortened, and both failed.

| | `278dc6c`, 8 cores a region, 39 s | `3d22e04`, 6 cores a region, 45 s |
|---|---|---|
| Tasks that moved | 0 | 88,997 |
| Calls/s | 27,008 | 24,530 |
| Longest call delay | 1.6 s | 54.8 s |
| Violations of P6 | 0 | 31,845 idle tasks and 81 listed effects |
| Final statuses not read | 52,190 | 11,226 |
| The load generator lagged | 87% of the time, by up to 8 s | 83%, by up to 3.5 s |

The first run shows the load generator's limit and not Baton's. The harness used 7.3 of its 8 cores, and each server 4.7. Reads took longer than the retention of 15 s, which probably explains the missing statuses.

The second run gave the harness 14 cores, and saturated the servers, which had used 90% of their CPU before the fault. The first moves were elections 20 s after the fault, before any server counted as slow.
Admission control did not protect the running tasks: worker delays reached 18 s, and the stall ended 73 s after the overload.

### Jitter and loss

Four short trials of `slow-long-jitter`, at 2,400 to 6,000 calls/s, were stopped before their verdicts. In each, a server missed a peer's answers for 400 ms at least once.
At 3,000 and 6,000 calls/s both peers of one server did so at once, which suffices for an election. The scenario uses 2,400 calls/s. The highest load that 8 cores carry is not known.

One full run at `3c69838` had **no false takeover in 30 minutes** with 20 ms of jitter and 1% loss, at 2,407 calls/s. During the measurement no task changed its owner, and no server logged an election,
a silent peer or slowness. No promise was violated in 4,510,725 steps.

**The scenario still failed**, because it allows no stall and had three, of 0.12 to 0.54 s. The call delay's p50/p99 was 206/586 ms, and the longest 1.6 s.
The machine had [41% of steal time](promise-audit.md), and the run cannot separate that from the packet loss as their cause.

## Survivors of different capacity

After a failure, survivors that are short of CPU divide the failed server's shards by their projected CPU use instead of their leader counts (`126654b`).
The projection counts a led shard as three followed ones, which is what 532 µs a call on three regions and 430 on two imply.

In the simulation, a survivor with half the other's speed would need 106% of its CPU for 12 shards. It ends with 8, and nothing moves in the next minute. Unequal machines were not measured.
Scaling the CPU use by the leader count alone was rejected by reasoning: a server that leads nothing would appear full after three shards.
