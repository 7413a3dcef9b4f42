# Fewer passes, frames and syncs for a commit

## Problem

The Raft thread, peer I/O and the log cost 67 to 73 µs a call at peak load, against a floor of 18. Their profiles were flat, and the cost hardly followed the load:
a server spent 0.21 cores on them at 300 calls/s, 0.33 at 5,000 and 0.7 at 30,000. Three times the payload bytes added under a tenth.

At 5,000 calls/s a server ran 2,000 passes of the Raft thread a second, synced 470 times and sent 2,400 frames, for 125 ticks. Each shard's entry left in a frame of its own, on one of four connections,
and each frame that arrived caused a pass, a sync and an acknowledgement. On these virtual machines a frame costs about 70 µs at its two ends, and a sync over 200.

## Each change by itself

`main-job` without faults at 5,000 calls/s, with tasks of 20 s and 2 cores a region. CPU is from the scheduler's counters over 16 s, summed over three servers. These are single runs,
and the threads that did not change varied by up to 8% between them. Each row includes those above it, unless it was dropped.

| Change | Peer I/O | Raft | Log | Sum, µs a call | Passes, syncs, frames a second | Call delay p50 ms |
|---|---|---|---|---|---|---|
| Before | 77 | 64 | 57 | 197 | | 68 |
| A sync and a proposal visit only their own replicas; the entry cache is a ring | 81 | 61 | 58 | 200 | 2,000, 470, 2,400 | 66 |
| One connection for all shards; acknowledgements and reads share its frames | 66 | 54 | 51 | 171 | 1,730, 435, 1,310 | 65 |
| One pass takes the proposals of a tick; a leader's own entries share a follower's sync | 66 | 50 | 37 | 153, in a slow run | 1,120, 255, 920 | 66 |
| Dropped: a pass every 2 ms, but at once after a sync | 56 | 43 | 32 | 130 | 600, 225, 700 | 68 |
| Dropped: a pass every 2 ms | 53 | 40 | 32 | 125 | 475, 225, 590 | 69 |
| A pass every 1 to 2 ms, by its work; with a profiler | 61 | 48 | 36 | 144 | | 67 |
| A read index is also a commit index; lineages are encoded once | 54 | 43 | 32 | 128 | | 63 |
| **The slower follower gets a batch every 24 ms**, in a slow and a usual run; the second with `O_DIRECT` | 55, 52 | 42, 40 | 27, 24 | 125, 115 | | 63, 62 |

Other parts of the server changed before the last three rows, so their delays are not comparable with the earlier ones.
The first change gained nothing measurable. The search for the oldest retained entry scanned every entry under the log's lock, and its cache saved another 10 µs.

At 300 calls/s the sum fell from 2,160 to 1,440 µs a call, with the same median delay of 56 ms. **That is still far from half of Restate's CPU.** Nearly every tick has an entry at that rate,
so only a longer tick would help, and the median delay already misses its target.

**At peak load, before the last two rows, the sum fell from 69 to 54 µs on three regions, and from 39 to 27 on two,** in one run each. With all rows it was 47 and 27. That is less gain than the fixed costs above had suggested.
Wrong guess: a profile's share of samples gave 30 µs, but it [understates threads that run in bursts](network-cost.md#the-unsampled-time-was-a-sampling-error). Peer I/O had half of those samples.

With `-XX:ActiveProcessorCount=8`, and so two loops for peers, native epoll and one loop for the connections of a commit together took peer I/O from 61 to 55 µs, while the other threads differed by 2%.
Both runs failed their verdict, because 88 and 10 of 8,200 final statuses were not read within the drain timeout of 1 s. No promise was violated.

## The rule

`BatchInterval` now serves the Raft thread, the HTTP loops and the gateway, and holds the tick that the shard threads and the Raft thread share.
`PassSchedule` also caps each delay of the Raft thread by a fraction of the lowest commit latency, so that nearby servers do not wait for a saving that only distant ones can afford.
That cap has a unit test, but no measurement. `EntryPacer` stays separate, because it answers a queue and not a cost. `FlushBatcher` has no interval.

- **Connections.** Four had been chosen for TCP's window. `PeerStreams` now adds them from 6 MB/s on, and gives a shard with a burst a spare one, so that no commit of another shard waits behind it.
  [An earlier measurement](network-cost.md) found that one connection saves 1%. The saving here came with the shared frames for acknowledgements and reads, and the two were not separated.
- **The slower follower** is the one that has acknowledged only committed entries for 200 ms. It gets committed entries at once, and one acknowledgement that is ahead of the commit index ends its batches.
  If the faster follower pauses, a commit takes up to 24 ms longer than before. The p99 was 161 ms without batches and 187, 162 and 164 with them.

## `O_DIRECT` and preallocation

| One write and sync, every 3 ms | CPU µs for 3 KB | For 70 KB |
|---|---|---|
| Buffered, appending | 178 | 215 |
| `O_DIRECT` | 157 | 174 |
| `fallocate` | 145 | 186 |
| Both | 129 | 144 |
| Filled with zeros, buffered | 173 | 239 |
| Filled with zeros, `O_DIRECT` and `O_DSYNC`, the filling included | 127 | 147 |

In the server, the log's thread took 27 µs a call with buffered writes in a slow run, 24 with `O_DIRECT` and 21 with `fallocate` too. That is about 1 µs at peak load, because the number of syncs does not grow.
**Rejected.** It needs a native call, a fallback for other file systems, and a disk read for every backlog. A segment's size would no longer show where its records end.

## An idle server

Without tasks, the Raft thread used 20 millicores with 24 shards and 30 with 96, and peer I/O 17 and 19, in a JVM that was still compiling. A heartbeat no longer wakes it.
**Dropped: a tick every 24 ms while nothing is sent or written.** The figures fell by a fifth, as did those of every other thread. The log is still written several times a second, so the thread was probably seldom idle.
A peer still costs about 8 millicores for heartbeats and keepalives, so 24 peers would cost a fifth of a core.

## What is left

Peer I/O is half of the rest. By their rates, about half of its frames at peak are forwarded starts and their replies. Running Raft on the event loop would save two wake-ups of each pass,
but encryption would then delay heartbeats and commits, so it was not built. Entries were already compressed once, by their leader, and copies are about a tenth of the profile.
