# K49: large replies cause repeated elections on busy servers

- **Found by:** the feature benchmark, with 28 parallel replies of 2 MiB on two shared cores.
- **Cause:** first the encryption of whole queues, which [slices](../peer-transport.md#elections-during-a-burst-of-large-entries) ended. In the one later run with a safepoint log,
  a collection of 933 ms exceeded the election timeout of 500 ms. Each new leader sends the large entries again, and can pause in turn.
- **Attempt:** a follower that had suspected its leader in error waited 1.5 s instead of 500 ms for the next minute. That passed the test below, but it was reverted.
  In the same test a crash within that minute took 1.5 s to detect, which leaves 0.5 s of the 2 s for a takeover, on the busy clusters whose takeovers are slowest.
  It also covers only pauses under 1 s, after which a leader steps down by itself. It was not run on a cluster.
- **Rejected by reasoning:** an event loop for the control lane, which a pause of the process stops too.
- **Since the [switch](../raft-driver.md#the-switch):** the timeout is 400 ms. With all five processes on two cores of their own, the benchmark ends in about 30 s, with or without the change below, and with 3 and 4 silent servers.
  In a run with a safepoint log on shared cores, each of the 6 reports of silence coincided with a young collection of 400 to 980 ms. None came from a queue. Heap regions of 2 or 4 MiB, in which a reply is not copied, did not shorten the pauses.
- **Fix:** a peer that has twice within a minute been silent for 400 to 1,200 ms, and has then continued as the same process, gets a timeout of 1,200 ms for the next minute.
  Unlike the attempt, it concerns only that peer, needs two pauses, and also keeps the leader from stepping down. A crash of that peer within the minute takes 800 ms longer to detect.
  A shard with large entries also has [its own connection](../commit-batching.md#the-rule).
- **Left:** the first two pauses of each server still move its shards, and so does every pause over 1.2 s.
- **Test:** `ReplicationTest.stopsReplacingLeadersThatPauseRepeatedly`, which was expected to fail. It models the pauses, not the replies. The endless elections were not reproduced, so only that test shows the gain.

## With the detection of paused processes

A silent server now gets 1.2 s from its first pause on, [while its kernel acknowledges packets](K48.md#the-cause-of-the-elections). The benchmark with `--shapes 28x2000000` on two cores of its own had 6 reports of silence and 26 elections before,
and none in two runs after. Other changes lie between the two builds. On two cores that other jobs had saturated, the counts were 158 and 57, and the second run did not end within 120 s: pauses of over 1.2 s still move shards, as P6 assumes.
