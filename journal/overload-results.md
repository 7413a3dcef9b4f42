# Results of the overload scenarios

Each cell is one run on 8 cores, or on 2 for `slow/`. The other 24 cores were saturated by other work, so the CPU use of the same base load varied between 91 and 98% on one core a region.

| Code | Changes |
|---|---|
| A | b7553bf9, with [FIFO under a provider's limit](bugs/T-young-task-starvation.md) in all but the first runs of `overload` and `steps` |
| B | [Paused processes](bugs/K48.md#the-cause-of-the-elections), [busy clusters](placement.md#a-busy-cluster), and a [mean delay](admission-control.md#the-mean-delay-of-the-busiest-leader) of 36 ms as the target |
| C | A target of 54 ms |
| Final | A target of 108 ms, and twice the bucket for a surge. **No scenario has run with it.** It lies between A, which was too late, and C, which completed too few calls. |

## Every scenario

| Scenario | A | B or C | Missed limit |
|---|---|---|---|
| `overload` | Failed twice: 2,257 and 4,330 tasks moved | **Passed three of three** (B, C, C) | |
| `provider-outage` | Failed: 27,601 tasks moved, p99 1.48 s | **Passed:** p99 672 ms | |
| `worker-pause` | | **Passed:** takeovers of 2.7 and 2.8 s | |
| `steps` | Failed twice: p99 1.25 to 2.07 s | Failed twice | B recovered in 12.7 s. C had a p99 of 1.55 s in the 20 s after the surge. |
| `sale-and-region-loss` | Failed | | Every target held, with a p99 of 928 ms. The scenario also requires a refused write, and only reads were refused. |
| `reads-after-region-loss` | | Failed | The same, with a p99 of 484 ms |
| `decisions` | | Failed | p99 of 1.24 and 1.11 s in the periods with a takeover |
| `sale-50x` | | Stopped before its report | By its progress lines about 3,000 calls/s against 3,600, and refusals until 35 s after the surge. The HTTP thread had a delay of 0.5 s, and the shard thread none. |
| `capacity-loss` | | Failed | No call waited over 7.8 s, and nothing moved or was listed. The final status of 4,338 tasks was not read, probably because the retention was shorter than the fault. It is now longer, and was not run again. |
| `slow-regions` | | Failed | 9.3 s for the path to the providers. The other five faults took 0 to 3.9 s, and nothing was listed. |
| `slow/slow-workers`, `-delay`, `-disk`, `-loss`, `-bandwidth`, `-jitter`, `-during-outage`, `-pauses` | | **Passed** | |
| `slow/slow-server`, `-syncs` | | Failed | Two stalls instead of one, within takeovers of 3.7 and 2.4 s. At that load one late task is a stall. |
| `slow/slow-provider-path` | | Failed | 8.2 s, and three stalls. The shards left early. The last stalls were single tasks, at least one of which awaited a reply on the slow path. |

Not run: `sale-10x`, `signal-flood`, `http1-provider`, `unusual-traffic`, `flapping-provider`, `restart-after-outage`, `worker-deployment`, `signal-burst`, `timer-burst` and `slow/slow-overload`.

## Completed calls against offered load

`overload/steps`, with the standing delay alone as the signal (A), and with the mean delay too (B, C). Cells are calls/s and the p99 call delay in ms.
The offered load is the starts that the harness sent, times 15 calls. The last step is about nine times the highest completed rate.

| Offered calls/s | A | A again | B | C |
|---|---|---|---|---|
| 3,000 | 3,012; 258 | 3,004; 226 | 3,000; 437 | 2,987; 212 |
| 6,000 | 3,445; 344 | 3,487; 369 | 3,375; 519 | 3,396; 423 |
| 12,000 | 4,586; 416 | 4,617; 533 | 4,397; 454 | 3,716; 729 |
| 24,000 | 6,586; **1,336** | 6,285; **1,246** | 4,963; 901 | 3,866; 617 |
| 47,000 | 7,027; **1,331** | 6,954; **2,068** | 4,422; 995 | 3,883; 833 |
| 65,000 (B: 55,000) | 6,957; **1,597** | 6,945; 718 | 4,218; 946 | 4,350; 618 |
| 3,000, the next 20 s | 6,580; 610 | 6,420; 558 | 4,746; 711 | 4,077; **1,550** |

Neither signal collapses, and neither met both targets: the standing delay keeps the capacity and misses the p99, and the mean delay keeps the p99 during the surge at about 60% of the capacity.
