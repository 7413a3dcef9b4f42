# A worker that keeps pausing gets its tasks back (open)

**Seen** in `slow/slow-workers`, whose worker runs for 5 ms in every 800: seven stalls, of which the last ended 20 s after the fault.

**Cause.** The worker loses its session, so its server measures no delay and takes its shards back. When the worker reconnects, it gets its groups at once, because only its own report of its queue counts.
The server then halves its limit, because the mean delay of the pauses varies between 300 and 800 ms, and needs another step to reach 0.

**Attempt.** A ping of over 400 ms counted as a delay, and a former owner had to keep up for a second. One of three runs passed. In another the groups still returned, after 10 s, probably because an idle session gets one ping a second.
The third failed for the halved limit. The change was not kept.

**Test.** `OwnerChangeTest.returnsNoGroupToAWorkerThatKeepsPausing` is expected to fail.
