# T-equal-sets: equal sets in different orders suspended an upgraded task

- **Found by** the SDK tester.
- **Symptom.** A task of 866e7f8 that had sent two equal sets of enums had a replay mismatch after the upgrade.
- **Cause.** Elements that share a bin keep their insertion order, but the fix of [N10](N10.md) held one order for all equal sets.
- **Fix.** `ReplayedSetOrder` then tries the recorded order on each of those sets alone, and keeps it where the replay gets further.
- **Test.** `SetOrderTest.replaysEqualSetsThatWereRecordedInDifferentOrders`.
- **Cost.** One more load for each candidate, also before a true mismatch of order suspends a task.
- **Limits.** Only the last 32 equal sets before the step are candidates.
