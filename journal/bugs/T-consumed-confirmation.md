# An interrupted start used up `--confirm-disk-current`

**Found by** the storage tester, by reading.

**How it showed.** A start with the option that ended during the replay of the log made the next start ignore it.

**Cause.** The file `disk-confirmed` was created before the replay, and the marker was written after it.

**Fix.** The file is created after the marker, and before any replica starts.

**Test.** `RejoinTest.acceptsOperatorStatementAfterStartThatFailedDuringLogRecovery` failed before the fix.

**Cost.** None.
