[return-time.md](return-time.md) and [handover.md](handover.md) describe what ships. The figures below were measured on commit 86bc872.

# A region's return

## Problem

In [`main-job`](main-job.md), the return stalled tasks in every run. One run also ended with 2,983 violations of P6, after a second fault had stalled tasks for 55 s. Its logs were not kept.

The checker reports a task that is not listed and has been idle for 10 s at its final read. That read starts 26 s after the second fault, so the count alone does not tell a stuck task from a late one.

## Reproduction

`peak-small-payloads` at `278dc6c` on 32 cores, with a profiler and temporary counters for each queue. It had 7 cores a region instead of 8, and a snapshot interval of 256 MiB for its smaller payloads.
Region b crashed at 5 s for 30 s, and c was isolated at 90 s of 115. `scenarios/peak-late-catch-up.yaml` is that scenario.

| Isolation, one run each | Full size | Reproduction |
|---|---|---|
| Violations of P6 | 2,983 | 3,228 |
| Takeover s | 54.8 | 58.7 |
| Peak call delay s | 49.0 | 48.7 |
| Resolution s | 45.9 | 45.5 |

**The tasks were late.** 3,220 of the 3,228 made a call after their final read, and two had no call left. The other six were not examined. None had been idle for over 49 s.

**Wrong guess: history loads.** Late calls mostly follow sleeps and signals, so the worker's window of 32 MiB was suspected of starving the tasks that need a load.
The mean load took at most 1.8 s until the leaderless shards returned, and 3.4 s then. No task was evicted, and no execution was invalidated.

## Cause 1: three shards had no leader for 32 s

The returned server still had a backlog on seven shards. A follower whose first unapplied entry was eight snapshot intervals old dropped all entries and probes, to bound its log.
After the isolation that follower was half of the quorum. Three leaders stepped down or never started, and their shards went from term 1 to term 10, while their backlogs waited for admission behind others.
Refusing starts cannot help a shard without a leader.

The rule logged nothing, so it is inferred from that pattern, which `BacklogTest` now reproduces. At full size, the log grows by eight intervals in about two minutes, and the isolation follows the crash by 125 s.

| Option | Verdict, by reasoning |
|---|---|
| Never refuse | A follower that stays slow would fill its disk. |
| Refuse while both other voters are alive | A voter with a stalled disk is alive, and two followers could refuse together. |
| **The same, and only while the leader's commit index advances** | Chosen: `AppendAdmission`. A refusal that stalls commits ends after 0.5 s. |

Its first version then accepted entries for a fixed minute. One pause on a busy machine thus lifted the bound, which failed the test. The backoff now doubles from 1 s.

## Cause 2: a quota for each tick

A leader sent at most 64 of a provider's waiting calls in each tick, and every new call queued behind them. A tick waits in its thread's queue, so an overloaded shard had 4 or 5 a second instead of 125.
That allows 320 calls/s, and the largest provider gets 625 from each shard. Once the three shards had leaders again, 11,211 calls were queued, for up to 22 s.
The same queue reached 3 s after the crash. The quota now follows the time since the last tick.

## What stalled the return

| Resource | Evidence | Change |
|---|---|---|
| The returned server's shard threads | With one shard to lead, it had 7 ticks a second and its threads lagged by 150 to 250 ms. A backlog kept 16 entries in a thread's queue, and its last 8 MiB up to 512. A call passes that queue several times. | A follower that catches up has one entry in the queue, and reads 4 MiB ahead. It keeps its admission until it is current. |
| Its worker's cold code | At the first handover a load took 487 ms and the worker answered after 675 ms. At later ones a load took 120 to 190 ms. The worker's own warm-up ran only `plan`, without a socket or TLS. | Followers send a new worker samples of waiting tasks to replay, and no shard returns meanwhile. That replaces the 4,000 runs of `plan`. |
| Round trips of a handover | By reading: the results of the former leader's open calls were committed before their owner saw them. | They are shown at once, like the leader's own. |
| The survivors' CPU | For 12 s after the restart, while they sent the backlog, one survivor's idle time fell from 0.7 to 0.4 cores and its excess commit latency rose from 60 to 145 ms. | None here. Log entries are now compressed. |

A sample is an execution with epoch 0. It uses the ordinary messages, runs no local step, and nothing of it is saved. A sample that crashes a worker is not sent to the next one.

Two options were not built:

- **Executions that the new owner keeps from before the handover.** The tasks that it needs first are those with an open call, whose histories change within a second. Waiting tasks are loaded one by one anyway.
- **A lower priority for the compiler's threads.** HotSpot needs `ThreadPriorityPolicy=1` for that, which changes every thread. On saturated cores it would also prolong the time in slow code.

## Each change's own gain

**None of these changes has been timed at peak, alone or together.** The table shows what tests establish.

| Change | Commit | Before | After |
|---|---|---|---|
| Refuse entries only while the others commit | `ef68f0f` | No commit within 60 s of the other follower's crash or stall (`BacklogTest`) | Both cases commit |
| A quota by time | `ef68f0f` | 64 calls in a tick, by the code | All 436 waiting calls in a tick that is 200 ms late (`CallFairnessTest`) |
| One entry of a backlog in the queue | `a2e4249` | 16 to 512 entries, by the code | Another task waits for one entry (`BacklogTest`) |
| Samples | `bc1fedb` | A worker's first replay delayed a task | In a cluster in one process, a new worker replayed blocked tasks, and each call was still sent once |
| A former leader's results shown at once | `71dba94` | Two commits from a result to the next call | The owner has the result before its commit (`FormerLeaderCallsTest`) |

One run at 75 calls/s, on two cores with a load average of 18, gave no verdict. It **failed** with 28 effects that were listed without a fault, and a stall 32 s after the return.
Its servers were silent for over 400 ms and replaced each other's leaders from the warm-up on.

## Open

- In that run the returned worker got no sample. A shard sends one for each 16 live tasks of the state that it has when the worker connects, and the server had probably saved no snapshot yet.
- A server's own leader code and its connections to providers are still cold at its first handover.
- A handover still needs about five round trips from a result to the next call, by reading, so it can miss 400 ms on the longest link.
- With two regions, a follower's unapplied log has no bound but the rate of its apply, which stops yielding to other shards at the limit.

## Two consequences for the tests

- `ReplicationTest.resendsNoEntriesWhileFollowerCannotApplyThem` waited for commits to stop when the only live follower lagged, which is the defect above. It timed out after the fix.
  `BacklogTest.refusesEntriesBeyondTheLogLimitOnlyWhileTheOthersCommit` replaces it, and also requires that the leader stops sending to a follower that refuses.
- `BacklogTest.resendsNoEntriesThatReplicaHasCopied` failed once on a busy machine, by one window of 4 MiB. By reading, a leader that had declared the peer failed before its
  window was full sent the rest on the peer's first heartbeat, before it learned of the rejoin. It now probes a follower that failed while behind, which costs one round trip.
