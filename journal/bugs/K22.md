# K22: tasks stall after a region's return or loss at full load (partly fixed)

**Found by** the full-size runs of `main-job`.

## How it showed

In `main-job` a region crashes and returns, and another is isolated 80 s later. Thousands of tasks were idle for over 10 s at their final read, which the checker
counts under P6. No run violated P1 to P5. The released harness cannot run that scenario, so 866e7f8 ran it without `derived_requests`, and had 2,758, 12,989 and 11,339 such tasks.

## Causes

- **The returned server had not caught up.** A run of `peak-small-payloads` with a shorter schedule logged each shard's queues every 2 s. After the isolation, three shards
  committed nothing for 10 to 40 s: their only other voter still had to receive their backlog. That server applied its first eight backlogs in 2.5 to 5 s each.
  Once it led shards, they took 4 to 30 s. No queue of calls or history loads explained a delay of over 4 s.
- **A quota for each tick.** A leader sent at most 64 of a provider's waiting calls in a tick, and an overloaded shard ticks 4 or 5 times a second.
  That was measured on [the code of 86bc872](../region-return.md), which had the same scheduler.
- **Little spare CPU.** The busiest region's server and worker use about 7.3 of its 8 cores.

## Fixes

- Under a high load, a returned server gets one shard, which gets its code compiled, and no more until it is ready.
- The quota follows the time since the last tick. That alone showed no gain: 5,699 violations with it and 5,046 without it, in one run each.

The first fix was compared alone, alternately on 32 AMD EPYC cores, with the unchanged `main-job`. It requires 28,500 calls/s. The simulated providers lagged 6 to 11% of the time.

| Seed, region | Fix | Result | P6 | Calls/s | Backlogs applied after, s | Takeover s: crash, return, isolation | Peak call delay s | Steal time |
|---|---|---|---|---|---|---|---|---|
| 90210, b | No | Failed | 9,504 | 26,064 | Over 126 | 42, 149, 70 | 55.8 | 4.4% |
| | Yes | Failed | 0 | 28,486 | 81 | 2, 67, 34 | 10.3 | 0.1% |
| 90211, a | No | Failed | 1,050 | 27,998 | 106 | 15, 71, 48 | 27.6 | 0.0% |
| | Yes | Passed | 0 | 29,599 | 58 | 28, 0, 9 | 4.7 | 0.6% |
| 90212, c | No | Passed | 0 | 29,734 | 61 | 2, 31, 3 | 3.3 | 0.0% |
| | Yes | Passed | 0 | 29,631 | 54 | 9, 20, 17 | 3.7 | 0.0% |

The steal time of the first run favors the fix.

**Tests.** `HandoverPlannerTest.returnsOnlyOneBusyShardUntilAllBacklogsAreApplied` and `CallFairnessTest.sendsWaitingCallsAtTheSameRateWhenTicksAreRare` failed first.

**Cost.** The other two regions carry nearly the whole load until the returned server is ready. A late tick can start up to 2,048 calls of a provider instead of 64.

**Wrong guesses.** That the fixes had made the workers' tasks larger: 866e7f8 and 0c90c01 both need 59 MB for 1,200 tasks. That the gateway's limits or the history loads held the late calls.

## Open

A shard still commits nothing after a second failure until its other voter has received the whole backlog, which at full load takes about 11 s from the restart. [The return's measurements](../return-time.md#a-second-failure) have the rest.
`BacklogTest.commitsAfterSecondFailureWithoutWaitingForTheWholeBacklog` is expected to fail. Raft acknowledges only a complete prefix, so that voter would have to give up its
state and join as a [witness](../witness.md), which leaves one region with the whole load.
