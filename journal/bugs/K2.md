# K2: one wrong wall clock moved a shard 8 days ahead

- **Found by:** the promise auditor.
- **Symptom:** tasks expired, timeouts fired, and IDs ran twice.
- **Cause:** a restarted server that led before it had followed set log time from its own wall clock.
- **Fix:** see [the shard clock](../shard-clock.md). Time without a leader counts only as far as two regions' clocks have advanced.
- **Test:** `ClockTest.ignoresWrongClockOfRestartedLeaderWhileAnotherRegionIsDown`, and the invariant `NO_EARLY_TIMER`.
- **Cost:** each server polls every other once a second, and a new leader without a sample waits up to 1 s for one.
