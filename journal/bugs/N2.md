# N2: two moves left one copy of the finished histories

- **Found:** The load tester restarted the first new server during its backfill. The second move completed, and one lost disk destroyed most finished tasks.
- **Cause:** Histories were checked only before the change of voters, only on reachable voters, and never on the target.
- **Fix:** A move ends only when two remaining voters confirm every history, the target among them if the source is reachable. The backfill also reads from the source. The earlier check is gone, so a survivor's backfill no longer keeps a third voter from being added. `cluster status` reports replicas that lack histories.
- **Test:** `MoveRedundancyTest.copiesHistoriesFromSourceWhileAnotherVoterIsDown` failed before the fix. Also `MoveFaultTest` and `ClientCommandsTest.clusterStatusIsNotHealthyWhileHistoriesLackACopy`.
- **Cost:** A move off a live server now includes the backfill, which is estimated at hours at full load.
