# N46: A hung token request held effects

- **Found by:** the tester of the client leads.
- **Symptom:** Effects stayed pending past their timeout, and unlisted.
- **Cause:** An attempt waited for credentials for the whole `request_timeout`, and a step with an open attempt neither times out nor is listed.
- **Fix:** It waits for at most 10 s, the lifetime of its permit. The token request continues for later attempts.
- **Tests:** `OAuth2Test.endsAttemptBeforeUnansweredTokenRequestTimesOut`.
- **Cost:** A step's timeout can still be up to 10 s late. `TaskStopTest.timesOutStepWhileItsCallWaitsForAToken` is expected to fail.
