# K1: a raised retention removed task IDs early

- **Found by:** the promise auditor.
- **Symptom:** after `retention` rose from 3 s to 7 days, a repeated start got 201 and captured again.
- **Cause:** IDs were queued by the time of their history's expiry, and removed after `id_retention` minus the current `retention`.
- **Fix:** format 4 queues an ID by the time at which its task was archived. IDs in the old queue are kept for the whole `id_retention`, also by a leader that still writes format 3.
- **Test:** `ClockTest.remembersIdForItsRetentionAfterHistoryRetentionIsRaised`, and the invariant `ID_RETENTION`.
- **Cost:** IDs whose history expired before the upgrade are kept one `retention` longer.
- **Rejected:** reusing the old queue, because the new keys can sort before its cursor.
