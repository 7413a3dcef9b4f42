# N4: a wrong `--region` put two voters in one region

- **Found:** The operations tester. One region acknowledged writes alone, and lost them with its disks.
- **Cause:** Nothing compared the saved region with the server's own.
- **Fix:** Each status carries the configured region, and the planner selects a target only if it matches. A server with a mismatch is not ready, and starts no replica of a shard that has another voter in its configured region. `add-node` exits with 1, and can correct the region of a member without replicas.
- **Test:** `MembershipChangeTest.givesNoReplicaToServerThatWasAddedWithAnotherRegion` failed before the fix. Also `ClientCommandsTest.addNodeFailsIfTheServerHasAnotherRegion`.
- **Cost:** A server of the previous release reports no region, so its region is [not checked](T-mixed-removal.md).

The request itself still gets 202, because the server need not be running yet.
