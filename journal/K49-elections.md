# K49: large replies cause repeated elections on busy servers (open)

- **Found by:** the feature benchmark, with 28 parallel replies of 2 MiB on two shared cores.
- **Cause:** first the encryption of whole queues, which [slices](peer-transport.md#elections-during-a-burst-of-large-entries) ended. In the one later run with a safepoint log,
  a collection of 933 ms exceeded the election timeout of 500 ms. Each new leader sends the large entries again, and can pause in turn.
- **Attempt:** a follower that had suspected its leader in error waited 1.5 s instead of 500 ms for the next minute. That passed the test below, but it was reverted.
  In the same test a crash within that minute took 1.5 s to detect, which leaves 0.5 s of the 2 s for a takeover, on the busy clusters whose takeovers are slowest.
  It also covers only pauses under 1 s, after which a leader steps down by itself. It was not run on a cluster.
- **Rejected by reasoning:** an event loop for the control lane, which a pause of the process stops too.
- **Since the [switch](raft-driver.md#the-switch):** the cause remains, and the timeout is 400 ms. The benchmark was not repeated.
- **Test:** `ReplicationTest.stopsReplacingLeadersThatPauseRepeatedly` is expected to fail. It models the pauses, not the replies.
