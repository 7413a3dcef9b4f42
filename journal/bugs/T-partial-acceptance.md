# `accept-data-loss` reported a shard as decided too early

- **Found by:** the storage tester.
- **Symptom:** after [a restore across a move](T-restore-across-move.md), the command reported completion, but the shard had no leader until it was repeated.
- **Cause:** a shard counted as decided if any of its replicas waited. Only the first of the lost voters appends the assigned voters, and it was not waiting yet.
- **Fix:** the endpoint also submits the decision to the shards whose replicas have accepted. One that does not answer is in both `shards` and `unreachable_shards`, so the command asks to be repeated.
- **Test:** `OperatorApiTest.reportsAcceptanceAsIncompleteUntilEachLostShardAnswers` failed before the fix.
  It replaces `MoveAfterLossTest.continuesOnceTwoVotersHaveAcceptedLossOfMove`, which expected the shard to continue without its first voter's acceptance.
  `MoveAfterLossTest.continuesFromCopiesOfVotersThatPrecedeTheAssignedMove` shows that repetitions suffice.
- **Cost:** the reply waits up to 1.75 s for a leader. A shard that takes longer is reported too, although it needs no further acceptance.
- **Rejected without an attempt:** any voter could append, but two could then write different entries with one term and index.
  An acceptance that a replica saves for later could vouch for another loss.
