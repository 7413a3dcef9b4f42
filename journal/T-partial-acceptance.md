# `accept-data-loss` reported a shard as decided too early

- **Status:** open.
- **Found by:** the storage tester.
- **Symptom:** after [a restore across a move](T-restore-across-move.md), the command reported completion, but the shard had no leader until it was repeated.
- **Cause:** a shard counts as decided if any of its replicas waited. Only the first of the lost voters appends the assigned voters, and it was not waiting yet.
- **Test:** `MoveAfterLossTest.continuesOnceTwoVotersHaveAcceptedLossOfMove` is expected to fail.
- **Rejected without an attempt:** any voter could append, but two could then write different entries with one term and index.
  An acceptance that a replica saves for later could vouch for another loss.
- **Remaining option:** the command could wait for a leader of each decided shard, and report the others as unreachable.
