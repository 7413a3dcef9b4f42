# Measuring a server's load

## Problem

Admission and placement each had their own signals: a thread's momentary lag, a mean of completed commits, the last log write. A mean of completed work is late exactly when nothing completes,
and no signal said how much CPU was left. An operator could not tell whether the load would fit on two regions.

## Design

`LoadMonitor` samples every stage each 25 ms and builds one `ServerLoad`, which the servers exchange five times a second. Each stage has two figures, because its two readers need different ones.

| Figure | Reader | Why the other would not do |
|---|---|---|
| The minimum of 10 samples, as in CoDel | Admission | A collection or a burst is not load. |
| The mean of a second, weighted by time | Placement | A process that runs for 10 ms in every 250 has an empty queue at some sample of each window, but delays every call. |

The window counts samples and not time, because the sampler stops with the process, and one late sample would otherwise be the whole window.

Threads are measured with an empty task, of which at most one is queued. The age of the next tick, which shard threads already had, is a sawtooth whose minimum is 0 under any load.
Disk, commits and pings use `DelayMeter` from 86bc872, which includes the oldest pending request.

**The path to a provider** is the kernel's smoothed round trip of the latest connection, or the time for which it has been retransmitting. 86bc872 opened extra connections when replies were late, and asked its peers to do the same.
Reading `TCP_INFO` sends nothing, and every server with calls has a current value. With 2 s more delay, the limit dropped 1.1 s after the fault, which is what the handshakes needed. It sees only the first hop behind a proxy, and needs Linux.

## CPU

| Condition | Treatment |
|---|---|
| `taskset` or a cpuset | The idle time of the allowed cores. A change of the set restarts the window, so it shows within 0.5 s. |
| A quota | The lowest of the control group and its ancestors, version 1 or 2, less the group's use |
| Steal time | The same share of the idle time would be stolen. |
| A paused process | The idle time during a pause is not available. |
| Workers on the same cores | Other processes count as the server's own use, up to as much again. Beyond that they reduce what is available. |
| Unrelated processes that fill the cores | Half of the cores count as available, because the scheduler shares them. Otherwise three idle servers on a busy laptop would be saturated. |

Affinity and workers on the same cores were checked on running servers: a region confined from two cores to one reported 1.0 available cores. Quotas and steal time are tested on files in the kernel's formats only.

The cap on other processes is a guess. It understates the use of workers whose task code costs more than the server. Exact figures would need each worker to report its CPU time and its cores.

## What was wrong at first

**The baseline included pending requests.** A leader's first commit was sampled when it was 5 ms old, and that became the minimum. A server that had led nothing then reported 20 to 45 ms of commit delay for 20 s. Only answered requests count now.
