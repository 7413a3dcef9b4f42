# A retry dropped a failing task's detached effect

- **Found by:** the tester of recorded runs.
- **Symptom:** an email waited for its resend while its task was in `compensation_failed`. The operator's retry completed it as `not_applied`, unlisted.
- **Cause:** every change to `compensating` interrupted the open steps, and only the worker's first report names the detached ones.
- **Fix:** from log entry format 5 on, only a task's first change to `compensating` interrupts steps.
- **Test:** `RetryTest.sendsDetachedEffectAfterRetryOfACompensatingTask`.
- **Cost:** a new [entry format](../format-versions.md).
