# N28: attempts and a late cancellation were not recorded

- **Found by:** the API tester and the tester of client leads.
- **Symptom:** an effect showed one attempt after six calls, and no request headers. A cancellation after the timeout got 202 without being saved.
- **Cause:** equal attempts added no event, and the timeout counted as the task's cancellation.
- **Fix:** each attempt adds an event while the history is under 32 MiB, and events show the headers. The first cancellation after a timeout is saved, or gets 409 if the task has finished.
- **Test:** `EffectListingTest.recordsEachAttempt`, `TaskStopTest.savesCancellationThatFollowsTheTimeoutOnce` and `OutcomeApiTest`.
- **Cost:** one event for each failed attempt.
