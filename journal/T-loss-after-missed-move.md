# A loss cannot be accepted if the surviving voter missed a move

- **Status:** open.
- **Found by:** the storage tester.
- **Symptom:** one voter was down during a move, and the source, the target and the third voter then lost their logs.
  `accept-data-loss` reports the shard as unreachable at every repetition, and the shard has no leader.
- **Cause:** `RejoinProtocol.hasRequiredAnswers` returns false if the floor is before `lastMovePosition`. It does not reach `assessLoss`,
  so there is no loss to accept.
- **Rejected fix (not implemented):** skipping that comparison after an acceptance. The surviving log names the voters from before the move, while the
  membership assigns the shard to those after it. A fix must also reconcile the Raft configuration with the membership.
- **Test:** `RejoinProtocolTest.reportsLostVotersIfSurvivingLogEndsBeforeLastMove` is expected to fail.
