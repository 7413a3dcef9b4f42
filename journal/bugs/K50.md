# K50: a handover timed out on slow disks

- **Found:** The promise audit, with syncs of 900 ms.
- **Cause:** The transfer's timeout of 800 ms ended before the successor had synced the last entry, so the old leader campaigned against it.
- **Fix:** The timeout is 10 s while the leader's last log write took over 500 ms.
- **Test:** `SlowDiskHandoverTest` failed before the fix.
- **Cost:** With slow disks, a successor that dies during a handover costs up to 10 s without a leader.

## No calls with commits of over 8 s

That was the send lease's maximum, for which every successor may have to wait. The lease is now the commit latency plus as much again, but plus at most 4 s, up to a minute. Nothing changes for commits under 4 s.
A leader that fails just after a commit of 20 s is replaced after 26 s instead of 9 s. `SlowCommitTest.sendsCallsWhileEveryCommitTakesUpToAMinute` replaces the expected failure `sendsCallsWhileEveryCommitIsSlowerThanTheMaximumLease`.

Earlier attempts:

- If only that server is slow, it now [hands over its shards](K21.md), as far as handovers succeed at that latency. This was tested in the planner only.
- A maximum of 20 s passed that test, and was reverted. Earlier releases clamp an inherited extension to their own maximum with `Math.clamp`, which throws, so such a successor
  would fail at each proposal during an upgrade. The gain would end at the replication timeout of 10 s, and a takeover could wait 22 s.
