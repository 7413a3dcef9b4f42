The commit by votes, the early start of owners, permits that follow the expiry and the send lease of 400 ms ship. [The first section](#the-port) has the differences and their measurements.
The later ones, and their figures, are from commit 86bc872.

# Shortening the takeover

## A shorter timeout for a regular peer

A timeout of 400 ms alone gives a peak call delay of about 730 ms, so the target of 700 ms needs a shorter one. A fixed 300 ms has [12 to 51 false takeovers](return-time.md#options-that-were-compared) in 30 simulated minutes with pauses.
A peer now gets 300 ms only after a minute without a silence of 150 ms, which had no more of them than 400 ms. The send lease fell to 300 ms, so that its wait still ends before the election.

The earlier objection was that the first long pause follows a quiet minute. That remains for a pause of the whole host. The survivors of a takeover pause most, so nobody is regular for 10 s after any failure.

`peak-takeover-series` at 30,000 calls/s, one run of each engine. The second also has the changes of other areas, and [preloading](takeover-preloading.md) on one survivor. Times are in ms.

| | 400 ms | 300 ms for a regular peer |
|---|---|---|
| Peak call delay of the ten faults | 1,261; 801; 770; 911; 2,327; 1,091; 946; 1,025; 1,034; 827 | 757; 890; 700; 766; 813; 885; 706; 1,133; 836; 869 |
| Median; worst | 985; 2,327 | **825; 1,133** |
| Stalls | 1 | 0 |
| Exposed calls with deduplication, p50 | 344 to 557 | 302 to 588 |
| Their p99: median; worst | 2,262; 3,920 | 2,104; 2,507 |
| One link is cut | 396 | 393 |
| A region cannot send | 1,552, with 3 stalls | 863 |
| A region cannot receive | 1,975, with a stall | 1,724, with a stall |

**The median of 700 ms and the worst of 1 s are missed.** The faults are 44 s apart, so one survivor has always just returned, and regards nobody as regular. Its calls had a median of 888 ms, and the other's 672 ms.
What remains above the floor of about 630 ms is [the workers' replays and pauses](takeover-preloading.md). The worst fault of the first run also had uneven shards, [for this reason](return-time.md#one-failure-counted-twice).

The exposed calls of a region that cannot receive have a p99 of 13.5 and 16.0 s. [Their next calls wait for an operator](takeover-phases.md#a-region-that-cannot-receive).

## The port

The fixes of release 0.1.0 and the features since needed these changes:

| Hazard | Rule |
|---|---|
| A retry with a version, an expiry or a data loss precedes the first transfer, and changes its epochs or fails it | Owners then start after the commit. The first version relied on a data loss being the first command of its term, and the simulation, which also records losses later, left tasks stuck. |
| A permit follows a data loss and a cancellation in the pipeline (one of 20,000 seeds; servers record a loss only at the start of a term) | Apply refuses a permit for a held effect, which only the leader had checked |
| A retry follows the first transfer, and compares its group's outdated epoch | It compares the granted epoch |
| A command before the transfer contradicts a speculative result, and the owner takes the completion for a confirmation | The speculation is matched under the granted epoch |
| `getOwnerEpoch` returns an uncommitted epoch, which is no fencing token | Only a local step's attempt may call it. Its permit follows the transfer in the log. |
| A worker of protocol 3 drops the unknown field when it echoes an ID | Its IDs have no term |
| The expiry replaces the ticket of an unsent call, so an early status query is sent twice | Only sends and resends follow the expiry |

The simulation's workers follow only the highest execution of a task, and a fifth of them speak protocol 3 until the faults end.

The scenario is `main-job` without TLS, with 3 shards, 1,650 calls/s, tasks of 24 s and caps of 30 queries/s. Region a crashes, which leaves the 60 ms link.
All processes shared 5 cores of a busy machine, and servers and workers ran with `-XX:TieredStopAtLevel=1`, because compilation otherwise saturated those cores.
The variants alternated, with seeds 1, 2 and 3. Each row includes those above it. Times are in ms.

| Change | Peak call delay | Median call delay before the fault | Kept |
|---|---|---|---|
| None: the votes commit, and the lease is 600 ms | 922; 1,047; 955 | 59; 71; 62 |  |
| A lease of 400 ms | 820; 993; 958 | 60; 70; 73 | Yes |
| No backoff after a change of ownership | 968; 1,185; 923 | 62; 75; 75 | No |
| [Faster reconciliation](exposed-calls.md) | 977; 758; 863 | 68; 76; 58 | Yes |
| Owners start early | 994; 803; 755 | 70; 66; 65 | Yes |
| Permits follow the expiry | 671; 802; 876 | 57; 69; 59 | Yes |

The mean fell from 975 to 783 ms, so the target of 700 ms is missed here. The peak follows the machine's noise, which the third column shows, and three runs resolve no single row.
The kept rows each lowered the mean, by 15 to 160 ms. The backoff was restored after these runs. Nothing was measured at full size.

Two other scenarios were discarded. With one shard, the survivor's worker had never run a task, and the unchanged code had 1,436 ms.
With two shards, a handover followed the takeover in some runs, which gave 1.7 to 2.0 s. The second leader then paces the first one's unsent calls like sent ones, because they are no longer in the last 300 ms of the log.

## Problem

The peak call delay after a crash was 0.92 s at a small load and 1.3 to 1.8 s at 30,000 calls/s. The target is a median of 750 ms and a worst case of 1 s.
Early pre-votes and the choice of the successor were already [in the core](raft-core.md#takeover-options). Four round trips still followed the failure timeout:
the votes, the term's first entry, the ownership transfer and the call's permit. The core's benchmark had assumed that the transfer shares the first commit, but the server waited for it.
The latest calls had become ready about one more round trip before the fault.

## Two round trips instead of four

### The votes commit the previous term

A leader can plan a transfer only from a state that includes all earlier entries. Raft commits those with the first entry of the new term, because a log that ends in a term between theirs and the new one
could still replace them (section 3.6.2 of the dissertation). For entries of the directly preceding term, there is no such term. A vote already names the end of the voter's log, and is sent after a sync.
So the winner commits what a quorum of its votes holds of that term, and starts at once.

- The survivors forward entries in both directions while they suspect the leader, so their logs are equal. In the runs below, the votes committed the whole log in every election that was inspected: 25 at peak and 128 at a small load.
- After a failed election, or with an uncommitted change of voters, the leader waits for its first entry as before.
- A repeated vote has no write of its own, and forwarded entries may have arrived since the first. The first version saved the vote again, which cost a second term when each sync took seconds.
  A repeated request now gets no answer while entries are unsynced.

### Owners start before the transfer commits

No update of a former owner is in a new leader's pipeline, and the epochs of its first transfer are predictable. It grants them when it proposes the transfer. Apply still checks every update,
and a permit still needs its commit. But an epoch that is never committed can be granted again, which three things had ruled out:

| Assumption | Failure | Change |
|---|---|---|
| An execution's ID is unique | A late update that rests on a lost speculative result is accepted in a later term | The ID includes the term |
| A worker follows the highest epoch | It ignores the next leader, whose epoch can be lower | It compares terms first. A worker of protocol 3 gets only committed epochs. |
| A revocation names epochs of a shard | The former leader's revocation discards its successor's executions | It applies to its own session |

Epochs that are derived from the term would have needed no change of the protocol. They were rejected on paper: users see epochs, and the jump after a [data loss](data-loss.md) would no longer exceed the lost ones.
Loading during the election was not built. It could gain one more round trip, but a follower would need to wake tasks that it does not own, at every false suspicion too.

### Unsent calls

A call whose permit the former leader had not used waited for the commit of the permit's expiry, a backoff of 50 to 100 ms, and the commit of a new permit. The new permit now follows the expiry in the log,
and an attempt that ended with a change of ownership does not count for the backoff.

### Timers

A follower took the log time from the apply of the last entry, a round trip after its receipt, or from wall clock samples with a similar uncertainty. Each change of leader delayed all running sleeps by that much.
It now counts from the receipt. This change is in every row below, and was not timed alone.

### Each change's gain

Peak call delay in ms at 650 calls/s, one run for each row, all at the same time on four cores each. Each row includes those above it. The call delay before the faults was 98 to 123 ms,
so the runs were short of CPU, and differences below about 100 ms are noise.

| Change | Isolation of a (60 ms remain) | Isolation of b (80 ms) | Crash of c (40 ms) | Mean |
|---|---|---|---|---|
| None | 910 | 1,038 | 874 | 941 |
| The votes commit | 1,230 | 1,056 | 788 | 1,025 |
| No backoff | 1,023 | 751 | 740 | 838 |
| Owners start early | 736 | 758 | 727 | 740 |
| **Permits follow the expiry** | 780 | 887 | 655 | 774 |
| Failure timeout and send lease of 300 ms | 605 | 642 | 579 | 609 |
| Both 200 ms | 593 | 632 | 473 | 566 |

The four changes gain about 170 ms together. These runs do not resolve the gain of the first or the fourth. For the first, the servers' own timestamps at peak do: leaders started 50 to 115 ms after the detection, instead of
[170 to 210 ms](raft-driver.md#at-peak-load).

## The failure timeout stayed at 400 ms

300 ms would gain 100 ms. But the [simulation](raft-core.md#takeover-options) then has 18 false takeovers in 30 minutes at 5% loss, and 16 with pauses of up to 300 ms. A server's collector paused for up to 206 ms at peak,
with all its cores. A false takeover lists about 10,000 open calls as unresolved and reloads a third of all tasks. The send lease ends before the election does, so shortening it alone gains nothing.

## At peak

Temporary counters for each stage, in one run of `f85ce9c` with 300-byte payloads. Times are in ms after the fault.

| Phase | Isolation of a, the run's first fault | Isolation of b |
|---|---|---|
| Detected | 417 to 435 | 413 to 423 |
| Elected, with all entries committed | 492 to 509 | 501 to 512 |
| Leading | 499 to 532 | 507 to 537 |
| The servers have sent the first 1,400 histories each | 650 | 650 |
| The first calls are resent | 650 to 800 | 600 |
| The workers' updates arrive | **850 to 1,100** | 550 to 750 |
| Peak call delay | 1,319 | 772 |

| Finding | Change |
|---|---|
| In their first takeover, workers needed 250 ms from a history to its update, and later 50 ms. They had never replayed the user's code, so it was probably interpreted. | A worker that reaches 20,000 tasks drops 5,000 idle ones once. Their loads run the real path on the worker and the server. |
| Shards were assigned to four threads in turn, and successors alternate. So a survivor's four new shards shared two threads, which lagged by up to 300 ms. | Shards with the same order of voters are spread over all threads. |
| Of about 1,300 calls that each survivor resends at once, most had been sent. | None. A shorter period would put the unsent calls of a leader that had paused behind the paced reconciliation. |

Forwarded requests wait for no timeout, because the router repeats them when the leader changes.

The run's third fault, a crash of c while a still led most of b's shards, had 1,038 ms. **The median of the three is 1,038 ms, so the target is missed.** The providers lagged 14% of the time.

### The series of ten faults has no result

One run of `peak-takeover-series` at `31d77d23`, with a preload of 45 s instead of 60, was overloaded before its first fault. Its warm-up took 247 s instead of 79, at about 23,000 calls/s and with up to 22,000 overdue tasks.
During the faults up to 66,000 were overdue. It was stopped before the history check. A slow host and a regression since `f85ce9c` were not told apart.
So the replay warm-up, the assignment of threads and the partial cuts are not measured at peak.

## The call delay without faults

The target is 1.25 quorum round trips, which is 50 ms in regions a and b and 75 ms in c. It is missed. Medians in the same run, for a call that follows a call:

| Stage | a | b | c |
|---|---|---|---|
| From the provider's reply through the gateway and the worker to the intent, and from the socket to the provider; by subtraction | 15.6 | 11.3 | 15.3 |
| Waiting for the next entry | 5.1 | 4.5 | 4.3 |
| Round trip | 40 | 40 | 60 |
| The follower's write and sync | 1.4 | 1.4 | 1.4 |
| The rest of the commit: encoding, TLS, thread handoffs and the test network's forwarder | 7.9 | 7.9 | 8.1 |
| From apply to the socket | 0.8 | 0.7 | 0.7 |
| **Total** | **70.8** | **65.8** | **89.9** |

A call after a sleep takes 8 to 15 ms more. No stage dominates: a call crosses about a dozen queues, most of which [batch for 1 or 2 ms](thread-wake-ups.md) to save CPU.
The run alternated four settings every 2 s:

| Setting | p50 of all calls, ms | Cores of the three servers |
|---|---|---|
| **An entry every 8 ms, rarer while commits are slow** | 77.0 | 14.1 |
| Always every 8 ms | 76.1 | 14.1 |
| Every 4 ms | 75.9 | 14.7 |
| Every 2 ms | 74.1 | 15.1 |

3 ms are not worth 7% of the servers' CPU, which two regions lack after a takeover.
