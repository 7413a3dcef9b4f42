# K23: limits and refusals prevented compensations

- **Found by:** the stress tester.
- **Symptom:** after a cancellation and a retry, the task was suspended again.
- **Cause:** code sees a cancellation only through a saved step, and the limits refused compensations too.
- **Fix:** a cancelled task starts to compensate when its update is refused, or when it is suspended after a retry. A compensating task may use 30,000 steps and 88 MiB. A refused compensation completes as not applied, so that the others can run.
- **Test:** `CompensationReserveTest`.
- **Cost:** larger histories. Compensation requests beyond 88 MiB are still refused, because a history must fit in one peer message.
