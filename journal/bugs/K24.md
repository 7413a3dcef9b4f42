# K24: an accepted effect without its webhook was in no listing

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** it was unlisted after 35 minutes.
- **Cause:** only the state `unresolved` was listed.
- **Fix:** an effect that is still accepted 10 minutes after its attempt is listed as `outcome_overdue`. The listing is derived from the record and log time, so it needs no log entry.
- **Test:** `EffectListingTest.listsAcceptedEffectAfterTenMinutesWithoutResendingIt`.
- **Cost:** effects of a provider that normally reports later than that are listed too. The 10 minutes are a choice, not a measurement.
- **Rejected:** changing the saved state to `unresolved`, which would permit a resend.
