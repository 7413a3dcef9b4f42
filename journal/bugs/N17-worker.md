# N17: detached effects were dropped or compensated out of order

- **Found by** the SDK tester and the client tester.
- **Symptom.** 3 of 20 detached emails of failing tasks were never sent. A refund was sent before a detached effect with a
  compensation had its outcome.
- **Cause.** The server did not know which effects were detached, and interrupted them. The worker awaited a detached effect only
  when its own compensation was next.
- **Fix.** The update to `compensating` lists the detached effects, which continue. An effect with a compensation is never among
  them, and is awaited before the first compensation.
- **Test.** `DetachedEffectTest`.
- **Cost.** None.
