# Loading tasks before the election, or on demand

**Problem.** New leaders start 0.4 to 0.5 s after a fault, but the peak call delay at full size was 0.9 to 1.4 s. Temporary counters in three scaled takeovers showed where the rest goes.
Times are in ms from the start of the term, for each of 12 shards:

| Stage | Ends at |
|---|---|
| The first requests for histories have arrived | 14 to 49 |
| The first updates of the replayed tasks | 40 to 350 |
| The 50th update | 100 to 430 |
| A commit then takes | 50 to 190 |

So the workers' replays are the wait, with one or two of their pauses of 70 to 290 ms in it. The latest calls had become ready within 50 ms of the fault, and most followed a sleep.

## Options

| Option | Verdict |
|---|---|
| Survivors keep their next tasks loaded all the time | [Rejected](return-time.md#options-that-were-compared): it doubles the replays for a rare fault. |
| They load them from the suspicion on, 150 to 200 ms after the fault | Built and measured, and then removed. |
| **On demand** | Stays. |

The commit "Preload the next tasks while the leader is suspected" has the second design, with its tests. The preferred successor plans its first transfer, and sends the predicted owners
the sleeps that end within 700 ms and then the open calls, as samples. A sample that has added nothing to its history continues under the new epoch if the checkpoint's counts match.

## Measurements

In the paired runs only one of the two survivors preloaded. The figure is the highest p99.9 of that region's calls, in ms.

| Run | With | Without | Worker's cores from 0.5 to 2 s, with; without |
|---|---|---|---|
| 4,500 calls/s on 2 cores a region, four isolations | 792; 670; 685; 795 | 687; 730; 645; 738 | 0.26, 0.22, 0.25, 0.39; 0.34, 0.32, 0.35, 0.38 |
| `peak-takeover-series`, first fault | 797 | 774 | |
| Its nine other faults, median | 672 | 888 | |
| The main job's crash, both survivors, one run | 814 | No run of this engine on a quiet host | |

**The nine faults show nothing, by a mistake in the design of the run.** The survivor without preloading was always the region that had failed 44 s earlier. It had the [longer timeout](takeover.md#a-shorter-timeout-for-a-regular-peer), and after a crash also cold code.
The five clean pairs differ by +105, -60, +40, +57 and +23 ms, so there is no gain in the peak. The latest calls are those of tasks that changed in the former leader's last entries, and no preloaded copy of those matches.

It does move about a quarter of the worker's load out of the saturated second, which may matter with large payloads: in the one run with those, the later half seconds had 663, 668, 618 and 417 ms, against 1,209, 972, 834 and 526 ms in an earlier run.
But that engine also had other savings of CPU. One run did not justify 450 lines and a second way to adopt a task, which the simulation does not cover. Alternating runs of the main job would decide it.
