# K17: timers ended early after leader changes

- **Found by:** a reviewer of 866e7f8 and the tester of recorded runs.
- **Symptom:** sleeps and timeouts ended up to 1.4 s early.
- **Cause:** log time fell behind at each leader change, and a later correction toward the wall clock shortened the timers that had started meanwhile.
- **Fix:** see [the shard clock](../shard-clock.md). Log time is never corrected.
- **Test:** `ClockTest.keepsTimerThatStartedWhileLogTimeLaggedWallClocks`, and the invariant `NO_EARLY_TIMER`.
- **Cost:** the time that a leader change loses is not regained by running timers.
