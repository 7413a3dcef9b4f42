# T-compensation-version: a correction behind `getVersion` in a shared compensation function was never sent

- **Found by** the connector tester.
- **Symptom.** After one refund had succeeded, every retry of the next failed with "Step name is used twice".
- **Cause.** Since [N9](N9.md) a finished function is replayed. Its request for a new step was refused only after the name was
  marked as used.
- **Fix.** `StepScheduler` refuses the step before it marks the name.
- **Test.** `CompensationFunctionTest.sendsACorrectionBehindAVersionThatCompensationsShare`.
- **Cost.** None.
