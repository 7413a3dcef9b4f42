# The stall at the end of a return's backlog

**Problem.** At full size a return had a peak call delay of 1.0 to 2.6 s, 13 to 20 s after the restart. It often came with a log sync of over 500 ms on two servers at once.

## The cause

`benchmarks/main-job` now prints the disk's counters and the blocked threads during the slowest sync. In five returns on a quiet host the peak began as the backlogs ended, and four stalled. During their slow syncs:

| Measure | Value |
|---|---|
| Written | 320 to 700 MiB/s, which is about all that this disk takes |
| Requests in the disk's queue | 17 to 30 on average |
| Dirty pages | 0.7 to 1.5 GB; in one run they grew by 360 MB in a second |
| Blocked | The log writers, flushes and history syncs of all three servers, in `fsync` |

Once the log is copied and apply is compiled, the returned server produces histories faster than the disk takes them. One thread synced the stores in turn, so each sync grew, and the snapshot at a backlog's end synced all the rest.
A sync of the log needs several requests in a row, and each waited behind those. The regions of a test share the disk. In production only the returned server's own log would wait.

**Wrong guess: the deletion of segments.** On another machine, 750 MiB/s in files of 32 MiB delayed a small sync by at most 59 ms, and discarding 2.6 GiB/s by 31 ms.

## Bounding the unsynced bytes

| Option | Verdict |
|---|---|
| Each store's writer syncs at 7 MiB, one store of a server at a time | Measured below. Rejected, because it also throttles leaders: with syncs of 200 ms it carries 40 MB/s, and the load needs 60. |
| **A backlog syncs its store before it reads more entries** | Chosen. Only a follower's backlog waits, on a thread that serves no shard. A leader, or a backlog at the log's limit, does not. |

The first option at full size, on a contended host:

| Run | Disk from 14 to 20 s, MiB/s | Longest log sync then, ms | p99.9 then, ms | Backlogs applied, s |
|---|---|---|---|---|
| 1 | 270 to 810 | At most 210 | 314 to 362 | 17.6 |
| 2, in which later syncs of 4 MiB took 500 ms | 570 to 630 | At most 190 | 436 to 555, and later up to 1,822 | 35.2 |
| 3 | 450 to 670 | 101 | 402 to 718 | Half of them by 18.7 |

The chosen option ran once at full size, in `peak-early-second-fault` at `edd29295`, with 332 s of waiting for the host. From 14 to 20 s the disk wrote 610 to 720 MiB/s, **the p99.9 was 324 to 407 ms, and no sync took 500 ms.**
The return's peak until then was 657 ms, during the copy of the log. Only 16 backlogs had ended by 19.2 s, against all 24 by 17.6 to 18.8 s on quiet hosts. So the bound may cost a few seconds, which that run does not separate from the host.

One `main-job` at `dfcb4da2` failed on a host that withheld a quarter of the CPU time, with 27,671 calls/s and 1,016 unread final statuses. Its return had a peak of 2,699 ms and took 52 s, without a slow sync.

`BacklogTest.syncsHistoriesWhileItAppliesItsBacklog` had 22 MB unsynced before the change, and 4.5 MB after it.

## The handovers

After a handover, each group that moves to the local worker drops the updates and permits in its pipeline. Those calls need three commits and a load, and are the slowest of a return.
That was 420 to 500 ms on a server with compiled code, if a worker paused in between. A restarted one is saturated by its compilers for another 15 s, its commits take 200 to 400 ms, and the peak is 700 to 1,000 ms.
**So 400 ms stays missed.** Two regions already have a p99.9 of about 320 ms without any handover.

Steps that double (1, 1, 2 and 4 shards) returned the shards in 2.9 s instead of 6 to 7 s, so all were led after 22.7 s. That still misses 20 s, and the p99.9 was 600 to 980 ms for the next 12 s, against at most 668 ms in earlier runs without a slow sync.
The host was contended, so that does not prove harm, and two scaled runs with one seed had 852 ms with doubling and 973 without. But a customer notices the delay and not the leader's region, so the steps stay single. The change was `Math.max(stepSize, self.getLeaderCount())` for preferred shards in `ShardRequester`.
**20 s needs a backlog that ends by 14 s.** It ends after 17 to 18 s, with the region's cores saturated throughout.

## A second failure

In a scaled run the second region failed 37 s after a restart. The returned server then estimated that it needed 117% of its CPU against the other's 46%, and gave away eight shards. Six more handovers followed within 1.3 s.
Its estimate had started from its peers', but then followed its own samples, which included the compilers. For a minute after it is ready, a server that started under load now counts no sample above its peers' estimate.
So a machine that really is slower keeps its share for that minute. A loss of cores still shows at once.

| Scaled runs | Handovers | Peak call delay, ms |
|---|---|---|
| Before, 4,500 calls/s | 14 | 1,100 |
| After, 6,200 calls/s | 0 | 929 |
| The same, with single steps | Not counted | 1,162 |

`PlacementPolicyTest.keepsShardsOfSecondFailureOnServerThatHasCompiledSinceItsReturn` failed first.

**A failure 20 s after the restart still stalls calls.** That run of `peak-early-second-fault` had a peak of 5,329 ms and two stalls within 14.8 s, against 3,830 ms earlier on a quiet host. It broke no promise, but 391 final statuses were not read in time.
The returned server had stored every entry after 12.0 s, so [K22's missing quorum](bugs/K22.md) was not the cause. Both survivors were over 92% busy: the returned region still had backlogs, and used 2.1 of its 8 cores to compile a leader's and a worker's code.
