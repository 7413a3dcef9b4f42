# Results of the overload scenarios

**The target, three passes in three runs of every case, is not met.** No run that was checked violated P1 to P6. Slow servers and the replacement of workers have [their own results](slow-server-results.md).

Each run had 8 cores of a machine whose other 24 were busy, and the same code's delays varied widely with that load. Rates are a quarter of the main job's on two cores a region, and a tenth on one.

| Code | What it has |
|---|---|
| Early | b7553bf9 and three variants of the surge target, from none to a [mean delay](admission-control.md#the-mean-delay-of-the-busiest-leader) of 36 and 54 ms |
| Start | 3a95092a, with the target of 108 ms |
| Near | The [rules for a lasting overload](capacity-loss.md) and two HTTP threads. `sale-and-region-loss` and the failed `provider-outage` lacked the [slower growth of backlogs](backlog-pacing.md#a-starved-shard), and `steps` still deferred timers. |
| Final | beb279b8. Its admission is that of the other Near runs. |

## Every scenario

Cells are runs passed of runs made. The worst figure is from the latest code that ran.

| Scenario | Early | Start | Near | Final | Worst figure | Obstacle |
|---|---|---|---|---|---|---|
| `overload` | 3 of 5 | 1 of 1 | | 1 of 1 | p99 1.08 s in the surge, for which it has no limit | |
| `provider-outage` | 1 of 2 | 0 of 1 | 1 of 2 |  | p99 495 ms; normal after 34 s |  |
| `reads-after-region-loss` | 0 of 1 | | 1 of 1 | | p99 370 ms; 9,370 reads/s answered | The early run failed only a [wrong check](capacity-loss.md#changed-tests-and-expectations) |
| `sale-and-region-loss` | 0 of 1 | 0 of 1 | 0 of 1 | | p99 1.30 s; normal after 24 s | Three regions admit the whole sale at 71% of their cores, and its tasks then need 91 to 96% of two regions' |
| `steps` | 0 of 4 | 0 of 2 | 0 of 1 | | p99 1.64 s, in the step that first exceeds the capacity | Starts cause their calls seconds later, and a worker's collection then takes 300 to 460 ms on the shared core |
| `sale-10x` | | | 0 of 1 | | p99 1.09 s, at 12,266 calls/s | About 4,000 starts/s were admitted for 8 s before a queue formed. The generator lagged for 18% of the run. |
| `sale-50x` | Stopped | | 0 of 1 | | 3,421 calls/s against 3,600; p99 543 ms | 20,000 refusals a second, at about 60 µs each on three cores |
| `worker-pause` | 1 of 1 | | | 0 of 1 | Takeover 3.5 s against 3 | The resumed worker's backlog counted as a slow worker, so its server handed over all shards at that moment |
| `capacity-loss` | 0 of 1 | 2 of 2 | | 0 of 1 | 1,466 calls/s against 1,800; normal after 12.7 s | [T-deep-overload](bugs/T-deep-overload.md) |
| `signal-flood` | | | Stopped | | About 2,400 calls/s against 2,700, by its progress lines | 20,000 refusals a second saturate the HTTP threads, which then refuse starts and awaited signals too |
| `decisions` | 0 of 1 | | | | p99 1.24 s | The periods with a takeover |

`http1-provider` has never run with admission control. `unusual-traffic`, `flapping-provider`, `restart-after-outage` and the two bursts ran only before the Early code, once or twice each: the first three [missed](admission-control.md#attempts-to-defeat-it) [their limits](backlog-pacing.md#other-backlogs).

**`capacity-loss` has regressed.** On an equally busy machine the Start code passed the same limits, with 1,926 calls/s during the fault, a p99 of 3.5 s against 4.6, and a recovery in 9.5 s. Its other run had no such limits.
The likely cause is the second HTTP thread, which exists only below four cores and lowers the shard thread's part of a saturated core. That was found too late to be tested by itself.

## Completed calls against offered load

`overload/steps`. Cells are calls/s and the p99 call delay in ms. The offered load is the starts that the harness sent, times 15 calls, and the last step is 10 to 13 times the highest completed rate.
The [first comparison](admission-control.md#completed-calls-against-offered-load) has the details of that column.

| Offered calls/s | Before admission control | Standing delay alone | Mean delay of 54 ms | Start | Near, one HTTP thread | Near |
|---|---|---|---|---|---|---|
| 3,000 | 2,975; 418 | 3,012; 258 | 2,987; 212 | 2,992; 465 | 2,951; 400 | 2,998; 295 |
| 6,000 | 3,433; 587 | 3,445; 344 | 3,396; 423 | 3,495; 599 | 3,418; 296 | 3,381; 493 |
| 12,000 | 4,423; **1,468** | 4,586; 416 | 3,716; 729 | 4,442; 962 | 4,562; 401 | 4,581; 516 |
| 24,000 | 4,979; **4,305** | 6,586; **1,336** | 3,866; 617 | 5,326; **1,752** | 5,776; **1,055** | 5,442; **1,639** |
| 47,000 | 4,682; **82,706** | 7,027; **1,331** | 3,883; 833 | 4,921; 944 | 6,484; 963 | 5,185; 997 |
| 62,000 to 72,000 | 1,907; **117,834** | 6,957; **1,597** | 4,350; 618 | 5,190; 702 | 6,412; 632 | 5,726; 600 |
| 3,000, the next 20 s | 39; **109,773** | 6,580; 610 | 4,077; **1,550** | 5,091; 565 | 6,059; 599 | 5,607; 275 |

No signal collapses, and none meets both targets: the standing delay keeps the capacity and misses the p99, and a low mean delay keeps the p99 at about 60% of the capacity.

## Runs of intermediate code

These are not in the first table. All had the lasting-pressure rule and the staggered saves, and one HTTP thread unless stated.

| Scenario | Result |
|---|---|
| `capacity-loss`, without its limits for rate and recovery | 1,839 calls/s over the whole run, with a congested HTTP thread |
| The same with a fault of 75 s | 2,069 calls/s. With deferred timers 2,138, and with two HTTP threads too 2,129. |
| `steps`, twice | Failed: p99 1.57 s and normal after 13.5 s; p99 1.05 s |
| `sale-and-region-loss`, before starts were compared with ends | Failed: p99 1.47 s; normal after 2.1 s. At the Start code it had 1.52 s and 34 s. |
