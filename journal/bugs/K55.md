# K55: `MembershipTest.movesShardToOtherNodes` failed once

- **Found:** CI. After the last move, the leader still listed the removed voter.
- **Cause:** By reading, not by reproduction. A replica lists a removed voter until a snapshot covers the change. The unshipped `VoterReplacement` (86bc872) no longer waited for that snapshot, so the test raced with it. The released one waits for it on every voter that it checks, but could omit the target: if that was unreachable (N3), or if the followers committed the change before the leader had synced it.
- **Fix:** The target is always among the checked voters.
- **Test:** The test is unchanged. No test forces the second omission.
- **Cost:** None.

`SlowFollowerTest` belongs to the unshipped code.
