# K16: a terminated task went on resending

- **Found by:** the promise auditor.
- **Symptom:** a capture that got 503 was resent 11 times and applied 18 s after the termination.
- **Cause:** the resend rule ignored the state of the task.
- **Fix:** the leader proposes and consumes no permit of a terminated task. Status queries continue.
- **Test:** `TaskStopTest.queriesButDoesNotResendAfterTermination`.
- **Cost:** without a status query, such an effect stays listed until an operator resolves it.
