# N17: a failing task dropped its unsent detached effects

- **Found by:** the SDK tester.
- **Symptom:** 3 of 20 detached emails were never sent.
- **Cause:** `failed` and `compensating` interrupted every open effect.
- **Fix:** a worker's `failed` lets open effects continue, and its `compensating` names the detached ones that continue.
- **Test:** `TaskStopTest.sendsDetachedEffectOfAFailingTask`.
- **Cost:** a failed task stays live until those effects complete.
