# K7: the backfill copied the oldest histories first

- **Found:** Review. At full load, the copied histories expire soon after their copy.
- **Cause:** The only pass followed the expiry queue.
- **Fix:** The missing period is copied in 32 windows, newest first. The ascending pass then confirms that none is missing.
- **Test:** `HistoryBackfillTest.copiesOldestHistoryLast` failed before the fix. It was not measured at full load.
- **Cost:** A second scan of the finished tasks. A restart repeats the scan, but not the copies.
