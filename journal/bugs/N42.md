# N42: retries with a version stalled other tasks

- **Found by:** the tester of recorded runs.
- **Symptom:** healthy tasks of the same type made no call for 30 s.
- **Cause:** each such retry revoked all groups of its range, and no transfer was planned while one was uncommitted.
- **Fix:** a retry revokes its own task's permits. The target group gets a new epoch only if the task's epoch would otherwise not increase, and only that group waits for the commit.
- **Test:** `RetryTest.keepsEpochOfOtherTasksDuringRetries`. The simulation checks `FENCING` and `MONOTONIC_READS` with such retries.
- **Cost:** none.
