# A task at the step limit could not be compensated

- **Found by** the client tester.
- **Symptom.** A cancelled task with 10,000 steps was suspended at its first compensation, also after a retry.
- **Cause.** Compensations counted toward the step limit, and nothing reserved steps for them.
- **Fix.** The worker and apply allow a compensating task 30,000 steps.
- **Test.** `CompensationLimitTest.compensatesAtTheStepLimit`.
- **Cost.** None.
