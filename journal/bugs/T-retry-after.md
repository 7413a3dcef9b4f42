# T-retry-after: calls continued during a provider's Retry-After

- **Found by:** the connectors tester, in a review of changed tests.
- **Symptom:** After a 429 with `Retry-After`, other tasks went on calling the provider, although the documentation promised a pause.
- **Cause:** The fix of [K27](K27.md) suspended the provider only after a second task's 429, and the test was changed to match.
- **Fix:** One 429 suspends all of that server's calls to the provider again, and one 429 to a status query all status queries.
- **Tests:** `ProviderLimitsTest.appliesRetryAfterToAllCallsOnlyFor429`, as it was first written. `appliesRetryAfterToAllStatusQueries` and `TaskIsolationTest.suspendsEveryTaskAfterOneReceives429` failed before.
- **Cost:** A provider that limits a single resource with 429 and `Retry-After` delays other tasks too, by up to 60 s each time.
