# Placing leaders by capacity

## Problem

Five classes decided handovers: a planner, a slowness detector, a hold-down, a ramp and a warm-up. A server counted as slow only after 8 s, and only while its peers were nearly idle.
So under load it kept its shards ([K21](bugs/K21.md)): for 133 s on 18 servers, with commits of 10 s. The detector of 86bc872 [reacted in a second](slow-regions.md), but moved shards 120 times against 18, and still not when all were busy.

## Design

Every server runs `PlacementPolicy` ten times a second on the [load](load-measurement.md) of all. Building its input is linear in servers and shards.

- **A server limits itself.** `Bottleneck` compares its delays and CPU with the other regions'. `LeaderLimiter` adds that evidence up, weighted by its size, lowers the number of shards that the server leads, and raises it in steps afterward.
  The state is on one server and in its status, so peers cannot disagree about it.
- **A server asks for shards.** Only the receiver knows at once whether its last shard delays it. With the leaders deciding, two or twenty of them hand over at the same moment, which the old ramp prevented by waiting for seconds.
  The eight shards of a recovered server now return in 5.6 s.
- **Capacity** is the CPU that a server can get, which changes at once, divided by its smoothed cost of a shard. A led shard counts as three followed ones. That predicts 41, 68 and 82% for 0, 8 and 12 of 24 shards, and 37, 68 and 72 to 80% were measured.
- **Counts decide below 80% of the CPU.** Unequal servers then keep equal shares, and noise moves nothing.

| Rejected by reasoning | Why |
|---|---|
| Shares always in proportion to capacity | Equal machines differ by 10 points from one second to the next. |
| One cost in milliseconds for every server and count | A survivor's task loads would send shards back to the slow server. |
| Followers depose a slow leader, as in 86bc872 | The successor waits for the send lease, which is twice the commit latency. |

## Measurements

`scenarios/overload/slow-regions.yaml`: 7,500 calls/s on 2 cores a region, about 70% busy. Single runs on a shared machine. The figures are the takeover in seconds, and the stalls. Other changes of the engine lie between the columns.

| Fault | Before | First version | Smoothed cost | Final |
|---|---|---|---|---|
| 300 ms more delay | 0 | 0 | 0 | 0 |
| Half the bandwidth | 7.8, 7 | 7.9, 1 | 9.0, 1 | 3.5, 1 |
| 2 s more to the providers | 11.6, 1 | 8.4, 1 | 5.4, 2 | **5.3**, 1 |
| One core of two | 15.8, 2 | 15.6, 1 | 5.1, 2 | 0 |
| 300 ms syncs | 13.5, 3 | 5.7, 2 | 0 | 0 |
| Workers run 5 ms in 800 | 7.0, 1 | 15.0, 4 | 4.4, 1 | 4.7, 1 |
| Stalls after heals | 2 | 6 | 0 | 0 |
| Listed effects, nearly all from the capped link | 2,189 | 1,794 | 582 | **40** |
| Changes of leader; 96 move all shards out and back for each fault | 40 | 127 | 101 | 90 |

**The scenario still fails**, for the two figures in bold. The last run's engine also needed an eighth less CPU, which helped the case of one core.
The old rules moved fewer shards because they did nothing for three of the faults.

`scenarios/slow/`, at 75 calls/s, was not run with the old rules:

| Scenario | Takeover s | After the changes below |
|---|---|---|
| `slow-bandwidth`, `-loss`, `-jitter`, `-during-outage` | Passed: 2.8, and no stall in the others | Not repeated |
| `slow-provider-path` | Failed: 5.3, with 3 stalls | Not repeated |
| `slow-disk` | Failed: 8.8 | Passed: 2.1 |
| `slow-server` | Failed: 12.9, with 9 stalls | Not repeated |
| `slow-workers` | Failed: 9.7, with 9 stalls | Not repeated |

- The slow disk's limit dropped after 1 s, but the handover waited 7 s for its own commit. It now waits 400 ms, and then reports its permits as unsent.
- A process that runs for 10 ms in every 250 showed a delay of only 200 ms, and a worker with 5 in 800 showed 300. But a call meets several pauses in a row, so pauses now count four times and twice.

### What the first version got wrong

It passed the same simulation. The model had no collections that saturate a server for a second, and no faults in quick succession.

| Observation | Cause | Change |
|---|---|---|
| A survivor with 12 shards gave 8 away after one busy second, to the server that lost a core at that moment. | Its need was the last second's CPU use, scaled up by its missing calls and its backlog: 117%. | The cost of a shard is smoothed over about 4 s, and only the available cores are not. The backlog term is gone. |
| All 10 shards of a slow server went to one peer, whose workers fell 2 s behind. | The other peer had recovered, but its limit was still rising. | Such a limit is soft: it holds for requests, but not in a takeover. |
| A slow disk was treated as a relapse of an earlier lack of CPU, and lost only a quarter of its shards. | A relapse had no kind. | It needs the same kind of bottleneck. |
| A constant delay took four halvings and 8 s. | Halving helps only if the delay is a queue. | Disk, links and provider path go to 0 at once. |

### A capped link

The shards leave 1.5 to 3 s after the fault. The stall is then the results of the server's 2,500 open calls, which share its links with three times the capacity in entries and with its clients' forwarded reads.
Control connections were silent for 1.5 s again and again, so the new leaders listed those calls.

| Change | Takeover s | Listed effects |
|---|---|---|
| None | 7.9 and 9.0 | 1,794 and 582 |
| Leaders withhold entries from it | 6.1, and 12.4 for the region with 60% of the clients | 142 and 420 |
| It also refuses reads and starts | 3.5 | 40 |

The last row proves nothing about the refusals. In that run the link was silent for long enough that an election took the shards after 1.3 s, and one request was refused.

### A slow path to the providers

The shards leave after 1.1 s. What remains is TCP: the round trip jumps from 5 ms to 2 s, both ends retransmit, and the open calls' replies arrive in slow start. Only a resend from another region could be faster, and that would list the calls.

## Attempts to defeat it

| Condition | Result |
|---|---|
| A delay that follows one shard, such as a task whose code blocks its worker. Simulated for 30 minutes. | **Defeated it: 9,339 and 3,091 handovers**, because each receiver was the only slow server in its turn. A delay that arrives with a slow server's shards now moves nothing, and a limit of 0 backs off too: 24 and 120, of which 2 and 9 in the last 10 minutes. |
| Workers that carry 5.2 of 8 shards. Simulated for 40 minutes. | The backlog after a drop caused another, and the count swung between 2 and 6. With a longer wait it stays at 5, and tries 6 every 10 minutes. |
| An overload that admission cannot contain on the region with most clients. Simulated. | Nothing moves during it. Afterward that server still has a backlog of 2 s beside idle peers, and gave 6 shards away in the first version. |
| One shard with many times the calls of the others | Not run. The estimate assumes equal shards, so by the code its saturated leader gives nothing away. |
| Slow workers on other machines, while the server's own CPU is saturated | Not run. By the code, the saturation explains the delay, and nothing moves. |

## The figure for two regions

The model predicts 1.2 times the CPU use after a region's loss. That holds for a slow region, which still serves its clients. After a crash the full-size main job used 1.32 and 1.41 times as much, so the figure has another factor of 1.15.

## Replicas by capacity

A follower costs a third of a leader, so a server at half the usual speed can be saturated without leading anything. `CapacityTracker` then lowers its share of its region's replicas, and `MovePlanner` weights its counts.
A server with fewer shards looks slower, because its fixed costs remain. So a share falls only while the server is short of CPU, and never below a quarter. This is tested on synthetic statuses only: no cluster has run for the 10 minutes with such a server.

## Tests

`PlacementPolicyTest` and `SlowServerSimulationTest` replace `HandoverPlannerTest`. They run the policy on a fluid model of 3 to 36 servers and 24 to 384 shards; `-Dbaton.placement.seeds` sets the number of seeds.

| Former tests | Replacement |
|---|---|
| `spreadsLeadersAtOneHandoverPerSecondAndThenStops`, `spreadsLeadersOverSeveralServersInEachRegion` | `spreadsLeadersWithFewestHandoversAndThenStops` |
| `evacuatesDrainingServerWithoutWaitingForStability`, `spreadsEvacuatedShardsBeforeStatusesShowThem` | `drainsInStepsAndEvenly` |
| `evacuatesServerThatAloneCannotReachProvider` | `evacuatesTwoServersInSuccessionWhileProviderRespondsToThird` |
| `movesEachShardOnceWhenServersBecomeStableAtDifferentTimes` | `movesEachShardOnceWhenServersBecomeReadyAtDifferentTimes`. A server that is held down for longer now costs its shards a second move, for an even spread meanwhile. |
| `sharesTakeoverWithSurvivorThatIsNotStableYet`, `countsARepeatedHandoverOnce` | `sharesTakeoverWithFlappingSurvivor`, `countsRefusedHandoverOnce` |
| `returnsBusyShardsOneByOneAndSlowlyAtFirst`, `returnsOnlyOneBusyShardUntilAllBacklogsAreApplied` | `returnsShardsInStepsWithinSecondsOfRestart`, `pausesReturnWhileNewServerIsDelayed`, `returnsOnlyOneShardWhileBacklogsUseCpu` |
| `evacuatesSlowServerUntilItHasRecovered`, and `evacuatesServerWhoseCallsAloneAreLate`, which was expected to fail | `takesOverFromSlowServerWithinFiveSecondsAndReturnsItsShards`. Its signal for late calls is the path's round trip, because the send delay includes rate limits. |
| `keepsLeadersWhileAnotherServerIsBusyToo`, `keepsLeadersDuringRepeatedBursts` | `movesNothingInOverloadOfAllServers`, `movesNothingForDelayThatAllServersShare`, `movesNothingForJitterAndPauses`. A busy peer and a delay of 7 s no longer prevent a move. |
| `movesNoShardInEitherDirectionOnceSuccessorsOfSlowServerAreBusy`, `keepsLeadersOnSlowServerDuringOutageOfAnother` | `sizesShareOfSlowerMachineByItsCapacity`, `keepsShardsOnSlowServerThatOnlySurvivorCannotCarry` |
| `ShardThreadTest.weightsLagByItsDuration` | `DelayWindowTest`, `ExecutorProbeTest` |

## A busy cluster

In `overload/provider-outage`, a server at 77% of its CPU had a shard-thread delay of 450 ms for a second, and gave all eight shards to peers at 72 and 80%, whose threads then lagged as much. 27,601 tasks moved, and the run failed.
Only a CPU use of 90% explained a thread's delay, but one thread saturates before two cores do. Under a host that withholds the cores for 20 ms at a time, a saturated server even measured 55 to 70%.

A thread's delay is now no bottleneck while the server and half of its peers use 60% of their CPU, or while all peers have queues of 30 ms themselves. Disks, links, workers and the comparison of capacities still count.
The scenario then passed. The cost: in such a cluster, a server whose threads are slow for another reason keeps its shards until its CPU use shows it. `SlowServerSimulationTest.movesNothingForOneSaturatedThreadWhilePeersAreBusy` failed before.

## A server that pauses

In `slow/slow-server` the process runs for 10 ms in every 250. It had a takeover of 4.2 s, in two stalls. The runs below are single ones.

| Observation | Cause | Change | Then |
|---|---|---|---|
| The limit fell after 2.4 s. | Pauses leave no standing delay for ten samples, and a mean had to last 1.4 s to rule out one long pause. | Three pauses during one delay rule that out too. | About 1.3 s |
| Calls left the successor 0.9 s after its election. | Their permits were unused, and the slow server reported that after it had stepped down. | The entry that releases the lease reports them. | Not timed alone |
| One run took 6.1 s, in five stalls. | The server lost a shard in an election and asked for it again. Each change of its count then postponed the limit by 2 s. | A server with an excessive mean delay asks for nothing. Recurring pauses lower the limit to 0, not to half. | 3.8 s, and no stall |

`FormerLeaderCallsTest.plannedHandoverWaivesTheWaitAndKeepsOpenCallsPending` and `waitsForTheGatewayOfAnEarlierTermWhenItsSuccessorFails` took an unused permit for an open call. They now consume it first.
`HandoverTest.successorReplacesAnUnusedPermitWithoutAReportOfTheFormerLeader` covers the unused one.

**The same fault under load defeats the design.** At 7,500 calls/s the server has a twelfth of the CPU that it needs: the takeover took 13.6 s, and 1,821 effects were listed. Its limit fell after about 1.3 s, but its threads never sent the release.
It answered just often enough to prevent an election for 3 s more, and the successors then waited 3 s for its send lease, which its slow commits had extended. Falling silent at once would make this a crash. That changes the consensus core, and was not built.
