# A long outage during an upgrade stops the replicas of the old release

- **Status:** open, and described in the runbook.
- **Found by:** the operator tester.
- **Symptom:** one server was upgraded and two ran 866e7f8. All rebooted and started an hour later. The old servers logged `format_version=4, which this release cannot apply`,
  and no request was answered until they were upgraded. Nothing was lost or repeated.
- **Cause:** `ShardLeader.proposeDataLoss` raises the entry format for a suspected loss too, on purpose ([K5](K5.md)).
- **Rejected without an attempt:** retaining format 3. It cannot record the hold, so an old leader would send the held calls, and repeat effects if the disks are restored copies.
- **Test:** `DataLossTest.writesOnlyEntriesThatOldReplicasCanApplyAfterALongOutage` is expected to fail. A fix must also prevent those repeats.
