# Signals displaced the request ID of a retry

- **Found by:** the tester of recorded runs.
- **Symptom:** after 16 signals, a repeated retry with the same `Baton-Request-Id` was applied again.
- **Cause:** a task's signals and retries shared one list of 16 IDs.
- **Fix:** from log entry format 5 on, retries have their own list. The manual states its length.
- **Test:** `RetryTest.appliesRedeliveredRetryOnceAfterManySignals`.
- **Cost:** up to 128 more bytes for a task that is retried.
