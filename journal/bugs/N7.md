# N7: a queued call was sent after its task was stopped

- **Found by:** the tester of recorded runs and the gateway tester.
- **Symptom:** a capture left 3 to 5 s after a saved cancellation, timeout or termination.
- **Cause:** only an operator's outcome revoked a send permit.
- **Fix:** the leader revokes a task's unsent permits before it proposes the stop, including permits that are still being committed. A new leader saves no stop until the former leader's send lease has expired.
- **Test:** `TaskStopTest`, and the invariant `NO_CALL_AFTER_STOP`.
- **Cost:** after a takeover, stops wait for the send lease, usually under 660 ms. A first cancellation also revokes a queued compensation, which then needs another permit.
- **Rejected:** revoking in apply, because a follower can show the stop before the leader applies it.
