# A removed server's replicas were not rebuilt on the previous release

- **Found by:** the storage tester.
- **Symptom:** with one server still on 866e7f8, removing a dead server of its region planned no move for 70 s.
- **Cause:** since [N4](N4.md), `MoveCoordinator` required a server to report its region, and 866e7f8 reports none.
- **Fix:** only a reported region that differs excludes a server.
- **The same mistake elsewhere:** `/v1/cluster` gave `incomplete_replica_count: 0` for such a server, and now omits it. A draining server did not wait for
  a draining peer of that release, and now waits until it exits. `configured_region`, `address` and `thread_blocked` already handled a missing value.
- **Tests:** `MoveCoordinatorTest`, `NodeStatusExchangeTest.assumesThatDrainingServerOfPreviousReleaseAwaitsResults`.
- **Cost:** as on 866e7f8, a wrong `--region` goes unnoticed for a server that runs that release.
