# A crash after a pause made unsent calls unknown

- **Found by:** the tester of recorded runs.
- **Symptom:** 20 calls waited for an OAuth2 token when their provider was paused. The leader was killed 3 s after the confirmation, and all were listed as `gateway_unreachable`.
- **Cause:** a pause revoked their permits, but the gateway reported them as unsent only at its next check, up to 10 s later.
- **Fix:** the leader reports each unused permit itself, as for a cancellation, and confirms the pause once those reports have applied.
- **Test:** `CallDispatchTest.savesThatAQueuedCallIsUnsentBeforeConfirmingAPause`, which failed first.
- **Cost:** one command for each queued call, and a second commit for a pause that follows uncommitted permits.
