# Results of the slow-server scenarios

The code is beb279b8, unless a row names another. Each scenario of `slow/` ran on 2 cores, and the others on 8, while other work saturated the machine. **The target of three passes in three runs is shown for one scenario only.**
No run of beb279b8 violated a promise or listed an effect without a cause.

| Scenario | Passed of runs | Worst figure | Obstacle |
|---|---|---|---|
| `slow/slow-server` | 3 of 3 | 2.9 s | Earlier builds of that day failed for two to five stalls. See [sparse stalls](#sparse-stalls). |
| `slow/slow-syncs` | 2 of 2 | 1.3 s | |
| `slow/slow-disk` | 1 of 1 | 2.1 s | |
| `slow/slow-bandwidth` | 1 of 1 | 3.9 s | It failed once at 5f59141e, with two stalls within 3.7 s. |
| `slow/slow-delay`, `-loss`, `-jitter`, `-during-outage` | 1 of 1 each | No stall | |
| `slow/slow-pauses` | 1 of 1 | 1.0 s | |
| `slow/slow-workers` | **1 of 2** | 18.0 s, six stalls | [The worker gets its tasks back](bugs/T-pausing-worker.md). It also failed at 5f59141e, with 20.2 s. |
| `slow/slow-provider-path` | **0 of 2** | 8.7 s, three stalls | [The shards returned early](bugs/T-slow-path-return.md). The other run took 3.2 s, in two stalls that were 40 ms apart. |
| `slow/slow-overload` | Not run; 1 of 1 at 3a95092a | No task moved | |
| `slow/slow-long-jitter` | Not run | | It takes 30 minutes on 8 cores. |
| `overload/slow-regions` | **0 of 1** | 12.2 s, eight stalls against six | The capped link, after which four shards moved three times within 4 s. The cause is not established, and the [rules for a congested link](delayed-calls.md#a-capped-link) may have a part: the scenario passed once just before them, with 4.8 s. The other five faults took 0 to 3.4 s. The provider path had five stalls, four of them just over the threshold. |
| `overload/worker-deployment` | **0 of 1**, without a stall | Peaks of 997, 575 and 536 ms against 400 | [A cold worker, remote owners and pauses](worker-runtime.md#attempts-to-reach-400-ms) |

## Sparse stalls

`slow/` has about 75 live tasks, so one overdue task is a stall, and any moment without one ends it. A slow server sends its first calls just over a second late, and the calls that its handover catches are overdue somewhat later.
Whether those periods touch is chance: the gaps were often 20 to 190 ms. Avoiding the first period needs a decision within about 0.25 s, which would not tell a slow server from one pause.

`slow-provider-path` has a second obstacle. A reply takes a second to reach the server, but the checker counts from the provider's write. So the call after a following sleep is overdue when that sleep ends, unless a resend has fetched the reply sooner.
At 3a95092a one such call made the takeover 7.9 s. Calls without deduplication cannot be resent.

## Beyond the scenarios

At 7,500 calls/s, [a server with 4% of its time](placement.md#a-server-that-pauses) took 13.6 s and listed 1,821 effects, and [capped links in quick succession](delayed-calls.md#a-capped-link) took up to 9.0 s.
