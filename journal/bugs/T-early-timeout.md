# Timeouts could fire early during an upgrade

- **Found by:** the upgrade tester.
- **Symptom:** read in the code, and shown by the test.
- **Cause:** without samples from older servers a leader did not count an outage. A later leader assumed that log time of format 3 follows the wall clock, and jumped forward.
- **Fix:** format 3 records no clock offsets, so wall clocks no longer affect its log time.
- **Test:** `FormatUpgradeTest.keepsTimerThatStartedAfterAnUncountedOutageInTheOldFormat`.
- **Cost:** an outage of all servers before the upgrade is complete delays timers by its duration.
