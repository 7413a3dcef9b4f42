# N14: the outcome route took a dropped effect for a success

- **Found by:** the gateway tester and the API tester.
- **Symptom:** `not_applied` got 409, and `succeeded` got 200 without being saved or listed.
- **Cause:** an effect that is scheduled after a cancellation has no index record, and apply read a missing record as a success.
- **Fix:** the search for the key reads the outcome from the history, and the command carries it. That also covers effects that were dropped before the upgrade.
- **Test:** `EffectListingTest.comparesOutcomeWithAnEffectThatACancellationDropped`.
- **Cost:** each resolution carries the step name, provider and key.
