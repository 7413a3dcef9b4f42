# Queued calls were sent after a pause

- **Found by:** the tester of the operator's tools.
- **Symptom:** 20 calls left 6 s after a confirmed pause, and became unknown.
- **Cause:** a pause revoked no permit.
- **Fix:** as in [N7](N7.md), for the provider's permits.
- **Test:** `CallDispatchTest.dropsQueuedCallOfAPausedProvider`.
- **Cost:** after a takeover, a pause waits for the former leader's send lease.
