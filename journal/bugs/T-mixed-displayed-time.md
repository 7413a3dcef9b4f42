# Displayed times lag after an outage during an upgrade (open)

- **Found by:** the upgrade tester.
- **Symptom:** after an outage of all servers of a mixed cluster, `started_at` was 34 s in the past on the shards that an upgraded server led. No timer was early.
- **Cause:** an entry of format 3 has one time, which drives timers and is also displayed. Older servers give no clock samples, so the outage is not counted.
- **Why it is not fixed:** counting the outage by one wall clock is [K2](K2.md), and correcting the time later shortens timers, which was [T-early-timeout](T-early-timeout.md).
  Replicas of the older release would ignore a second time in the entry, and diverge.
- **Test:** `FormatUpgradeTest.showsWallTimeAfterAnOutageInTheOldFormat` is expected to fail. `showsWallTimeAgainOnceTheUpgradeIsComplete` shows that the lag ends with the upgrade.
