# K15: a cancelled task completed without one of its effects

- **Found by:** the promise auditor.
- **Symptom:** a cancellation during `capture` dropped the detached step after it, and the task ended `completed`.
- **Cause:** the worker sends that step and `completed` in one update, so its code never sees the interruption.
- **Fix:** apply saves `compensating` instead of `completed` if a cancelled task has a dropped or open effect.
- **Test:** `TaskStopTest.compensatesInsteadOfCompletingWithADroppedEffect`.
- **Cost:** code that catches the cancellation of an effect and returns is compensated too.
