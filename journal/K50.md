# K50: a handover timed out on slow disks (partly fixed)

- **Found:** The promise audit, with syncs of 900 ms.
- **Cause:** The transfer's timeout of 800 ms ended before the successor had synced the last entry, so the old leader campaigned against it.
- **Fix:** The timeout is 10 s while the leader's last log write took over 500 ms.
- **Test:** `SlowDiskHandoverTest` failed before the fix.
- **Cost:** With slow disks, a successor that dies during a handover costs up to 10 s without a leader.

**Open.** A leader whose commits take over 8 s sends no call. That is the send lease's maximum, for which every successor may have to wait. `SlowCommitTest.sendsCallsWhileEveryCommitIsSlowerThanTheMaximumLease` is expected to fail.
