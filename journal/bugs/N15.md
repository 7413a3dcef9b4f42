# N15: shard clocks omitted an outage of all servers

- **Found by:** the tester of recorded runs.
- **Symptom:** timers were a minute late, new effects were not resent, and waits ended early after the next restart.
- **Cause:** a replay at about the original speed looked like live entries, so the replica took their time for the present. The resend rule then compared log time with wall time.
- **Fix:** see [the shard clock](../shard-clock.md). Replay no longer affects the clock, and the resend rule counts only the lag that arose after the effect's first uncertain attempt.
- **Test:** `ClockTest.countsDowntimeAfterReplayAtTheOriginalSpeed` and `countsDowntimeOfAllRegionsWhateverTheirClocksDifferBy`.
- **Cost:** as for [K2](K2.md).
