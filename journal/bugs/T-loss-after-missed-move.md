# A loss could not be accepted if the surviving voter had missed a move

**Found by** the storage tester.

**How it showed.** One voter was down during a move, and the source, the target and the third voter then lost their logs. `accept-data-loss` reported
the shard as unreachable at every repetition.

**Cause.** `RejoinProtocol` refused a floor before the last move without looking for a loss.

**Fix.** If every assigned voter has answered and two have lost records, the shard waits for the acceptance. The first lost voter by name then copies
the longest log, and appends the assigned voters in a term that no log has reached. That log is after the move, so the ordinary rules do the rest.

**Rejected.** Skipping the comparison after an acceptance. The surviving log names the voters from before the move, which no longer run the shard.

**Test.** `RejoinProtocolTest.reportsLostVotersIfSurvivingLogEndsBeforeLastMove` failed before the fix.
`RejoinTest.continuesWithAssignedVotersOnceLossOfMoveIsAccepted` covers the recovery.

**Cost.** None. The entry is an ordinary configuration.
