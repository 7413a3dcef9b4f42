# Contradicting replies were dropped

- **Found by:** the tester of recorded runs.
- **Symptom:** nothing was listed for a success after an acknowledged conflict, or for two declined attempts after a saved success.
- **Cause:** an effect was listed only once, and its uncertain attempts were never updated after its completion.
- **Fix:** each definite late report removes its attempt. An attempt's first report can list the effect again, and a decline is final once no attempt remains.
- **Test:** `EffectListingTest.listsProvidersSuccessOnceAfterAnAcknowledgedConflict` and `listsDeclineOnceNoOpenAttemptCanHaveApplied`.
- **Cost:** one index write for each late report.
