# The phases of a takeover, call by call

**Problem.** New leaders start 0.42 s after a fault, but the peak call delay at full size was 0.9 to 1.1 s, against a target of 0.7 s.

A temporary trace recorded the monotonic time of each stage for a sixteenth of the tasks (half in scaled runs), in the servers and the workers. It was joined with the checker's late calls.
Scaled runs had 2 cores a region and 4,500 to 7,000 calls/s. Each figure is from one run. **The full-size runs had a contended host:** its virtual CPUs waited 430 to 1,470 s a run, and the delay before any fault was 79 to 118 ms instead of 71.

## The slowest calls

Nearly all follow a sleep that ended within 100 ms of the fault. Times are medians of the slowest calls, in ms after the fault.

| Stage ends | Scaled, 4,500 calls/s: crash | Scaled, 7,000: isolation | Full size: isolation | Full size: crash |
|---|---|---|---|---|
| The worker is notified and requests the history | 424 | 457 | 486 | 603 |
| The shard's thread takes the request | 444 | 499 | 497 | 606 |
| The history is read | 446 | 503 | 534 | 619 |
| **The worker has received it** | 453 | 505 | **836** | **812** |
| The replay starts | 483 | 631 | 849 | 916 |
| The shard's thread takes the update | 509 | 690 | 855 | 1,100 |
| The permit is applied | 641 | 806 | 984 | 1,347 |
| Peak call delay of the fault | 591 | 994, set by the other survivor | 1,010 | 1,420 |

- **The election takes the first 400 to 550 ms.** Its timeout was [not shortened again](return-time.md#options-that-were-compared).
- **At full size the largest later phase is the delivery of the histories.** Its median for all loads of the first half second was 54 to 183 ms in six takeovers, against 3 to 12 ms in scaled runs.
  A survivor's worker gets about 1,000 histories at once, through one TLS connection and one reader thread, and pauses for about 100 ms in every 300 to 400 ms meanwhile. The trace does not separate the reader's CPU time from those pauses.
- A replay itself takes under a millisecond, and reading a history 2 to 16 ms.
- A commit takes 120 to 300 ms instead of 70 to 90. Most of the excess is the shard thread's queue, which a call passes for its load, its update, the next tick and the apply.
  That thread used only a third of a core, while 4 to 7 threads waited for the region's 2 cores. The compilers used more than it did.

## Attempts

| Change | Peak call delay, ms | Verdict |
|---|---|---|
| None, scaled at 7,000 calls/s | 1,319; 994 | |
| Calls that the former leader had sent are reconciled 400 ms later | 1,073; 1,240 | Rejected. The slowest calls precede that work. At full size, 300 ms gave 1,569 and raised the exposed calls' p50 to 1,450. |
| Shard, Raft and peer threads at nice -10, and compilers and marking at nice 15 | 1,318; 1,583 | Rejected. The shard's queue vanished, and the worker's and the gateway's grew by more. |
| [No lock convoys in the worker](lock-convoys.md) | 1,247; 1,053 | Kept, for the replays' order. No gain in the peak. |
| That, and ticks ahead of the shard's queue with entries at least every 20 ms | 1,113; 1,152 | Rejected. At full size it had 1,589 and 2,449. |

**Wrong guess: TCP.** The survivors' traffic doubles at once, so a congestion window might have added a round trip to each commit. But the entries crossed in 1 to 20 ms over the link's delay, and `ss` showed every peer connection in BBR's startup phase with far more than it needed.

**The median of 700 ms stays missed, and the obstacle is CPU.** With two regions half idle the peak was 591, 700 and 862 ms. At 70% the survivors are saturated for the first second, and every change of order only moved the queue.
What remains is less work for each load: recorded requests are about half of a history's bytes, and a replay needs only their digests. A second worker in each region would also halve the reader's load. Neither was tried.

## A region that cannot receive

Its exposed calls had a p99 of 13.5 s. The earlier guess was that its gateway keeps confirming them. It cannot, because TCP stops within one window.

The leader's entries still reach its followers for a few hundred milliseconds, but no acknowledgement returns, so it never uses their permits. The successor must treat each as possibly sent.
At a provider without deduplication, such a call waits for an operator. If it is the next call of an exposed one, its wait counts as an exposed call delay, until the end of the run.

| Scaled runs | Calls for an operator: crash; isolation; inbound cut | p99 of exposed calls with deduplication, inbound cut |
|---|---|---|
| 4,500 calls/s | 9; 4; 51 | 31.5 s, which is the rest of the run |
| 6,200 calls/s | 10; 4; 59 | 31.9 s |
| 6,200 calls/s, with a checker that left those next calls out | 7; 4; 59 | 1.7 s |

That change to the checker was reverted, because the target's definition has no such exclusion. So **the figure stays missed for an inbound cut.**
A leader could stop granting permits once its send lease has expired. But 51 calls are about 340 ms of its calls to that provider, and the lease lasts 300 ms, so that would save few. It was not built.

## Jitter and loss

`baton fault-test scenarios/lossy-network.yaml --duration 30m --seed 3501` at `3a95092a` passed: 306 calls/s, 24 shards, 20 ms of jitter and 1% loss.
**No server suspected a failure for a whole timeout, no shard changed its leader, and no task its owner.** The call delay was 81/182 ms, and at most 484 ms.
It ran at nice -5 on cores that builds shared, with a load average of up to 80. The full load has not run that way.
