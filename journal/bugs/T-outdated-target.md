# A server of the previous release became a voter of an upgraded shard

- **Found by:** the cluster tester.
- **Symptom:** a server that was added from an outdated package received a replica whose entries it could not apply. The cluster reported `healthy`, and the shard stopped when another region failed.
- **Cause:** the fix of [T-mixed-removal](T-mixed-removal.md) admitted every server that reports no region. No check compared a target's log entry format with the shards'.
- **Fix:** `MoveCoordinator` plans a move only to a server that has reported at least the newest format of the coordinator's own replicas.
- **Test:** `MoveCoordinatorTest.rebuildsReplicasOnlyOnTargetThatAppliesTheirFormat`.
- **Cost:** the rebalancing stays pending until that server is upgraded or removed.
- **Not covered:** a server that is replaced by an older release after its move was planned.
