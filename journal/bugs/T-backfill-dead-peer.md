# The backfill waited for a dead peer in every window

**Found by** 16 concurrent runs of the tests.

**How it showed.** `WitnessTest.replacesDeadVoterBeforeStateIsCopied` timed out in all 16, `MembershipTest.movesShardToOtherNodes` in 7, and a
`HistoryBackfillTest` in 6.

**Cause.** The fix of [K7](K7.md) copies in 32 windows, and each asked a dead voter or former voter and waited for that request to fail.

**Fix.** A peer that has been silent for 2 s fails at once.

**Test.** Those three tests, unchanged.

**Cost.** None.
