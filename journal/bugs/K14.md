# K14: two kinds of late report listed no conflict

- **Found by:** the promise auditor.
- **Symptom:** a 202 after an operator's `not_applied`, and a declining webhook after a 200, left no trace.
- **Cause:** apply compared only final reports, and had no record of a provider's own success.
- **Fix:** the former is listed as `late_acceptance`. For the latter the command describes the effect, so a successful call needs no index write.
- **Test:** `EffectListingTest.listsAcceptanceAfterNotApplied` and `listsDecliningWebhookAfterTheProvidersSuccess`.
- **Cost:** none for calls.
