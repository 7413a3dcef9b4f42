# N46: A hung token request held effects

- **Found by:** the tester of the client leads.
- **Symptom:** Effects stayed pending past their timeout, and unlisted.
- **Cause:** An attempt waited for credentials for the whole `request_timeout`, and a step with an open attempt neither times out nor is listed.
- **Fix:** It waits for at most 10 s, the lifetime of its permit. At a step's or task's timeout, a cancellation or a termination, the leader revokes an unused permit and reports
  its attempt as not sent, without waiting for the gateway. That also covers a wait for a connection or a rate limit. A resend of an unknown attempt still waits for the gateway.
- **Tests:** `OAuth2Test.endsAttemptBeforeUnansweredTokenRequestTimesOut`, `TaskStopTest.timesOutStepWhileItsCallWaitsForAToken` and `interruptsStepAtTheTaskTimeoutWhileItsCallWaitsForAToken`.
- **Cost:** One more command for each such attempt, because the gateway reports it too.
