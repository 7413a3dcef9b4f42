# An acknowledgement without a conflict was reported as saved

- **Found by:** the tester of recorded runs.
- **Symptom:** it got 200 for an unresolved effect, and changed nothing.
- **Cause:** any effect outside the conflicted list counted as already acknowledged.
- **Fix:** an effect that never had a conflict gets 409.
- **Test:** `EffectListingTest.refusesAcknowledgementOfAnEffectWithoutAConflict`.
- **Cost:** none.
