# K31: the disk reserve did not cover live tasks

- **Found:** Review. At full load they write another 3 to 6 GB, and the reserve was 2 GiB.
- **Cause:** The reserve was a constant.
- **Fix:** It is 2 GiB plus twice the history bytes of the server's live tasks, and at most a tenth of the disk.
- **Test:** `OverloadDetectorTest.reservesDiskSpaceForLiveTasks` and `WriteBehindTest.countsTheHistoryBytesOfLiveTasksAcrossAReload`. Each fails once its part of the fix is reverted. No test covers how the server passes the count to the detector.
- **Cost:** One field for each live task.

**Limit.** It is an estimate. Tasks that have written little and will write much can still fill the disk.
