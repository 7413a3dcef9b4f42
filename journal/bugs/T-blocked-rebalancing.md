# `cluster status` said `healthy` while the rebalancing was blocked

- **Found by:** a review of the fix of [T-outdated-target](T-outdated-target.md).
- **Symptom:** an added server of the previous release got no replica, and the command did not mention it.
- **Cause:** the command ignored the fields `rebalancing` and `moves`.
- **Fix:** it reports a rebalancing that is pending without a move. The exit code stays 0, because a rolling upgrade, which is the remedy, waits for it.
- **Test:** `ClientCommandsTest.clusterStatusIsNotHealthyWhileRebalancingIsBlocked`.
- **Cost:** the finding also shows for a moment between two moves.
