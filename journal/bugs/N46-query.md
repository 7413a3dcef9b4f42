# N46: a query that always failed was never listed

- **Found by:** the tester of client leads.
- **Symptom:** after 70 s of 429 replies its task was `running` and in no listing.
- **Cause:** only effects were listed.
- **Fix:** a query is listed after 60 s unless its first attempt is still open, in the same way as in [K24](K24.md).
- **Test:** `EffectListingTest.listsQueryThatHasFailedForAMinute`.
- **Cost:** such an entry has an empty `effect_key`.
