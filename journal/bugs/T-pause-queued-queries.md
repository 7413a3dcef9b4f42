# Queued status queries were sent after a pause

- **Found by:** the client and gateway tester.
- **Symptom:** 20 queries that waited for an OAuth2 token left 6 s after a confirmed pause. Nothing was lost.
- **Cause:** [the pause revoked only the permits of calls](T-pause-queued-calls.md), and a query had none.
- **Fix:** the leader gives each query a permit, which a pause of its provider or the end of the term revokes. A dropped query is inconclusive.
- **Tests:** `CallDispatchTest.dropsQueuedStatusQueryOfAPausedProviderAndQueriesAgainAfterTheResume` and `ProviderLimitsTest.sendsNoStatusQueryWithARevokedPermit`, which failed first.
- **Cost:** none.
- **Limit:** the query for the body of a cut-off decline belongs to a call that has left, and is still sent.
