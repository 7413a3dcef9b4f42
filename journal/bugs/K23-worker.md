# K23: a task whose code could not continue could not be compensated

- **Found by** the stress tester and a trial as a new user.
- **Symptom.** After an exception, an invalid request or a limit, a cancellation and a retry ended in the same suspension. A
  compensation function that returned null suspended the task.
- **Cause.** Compensations ran only when the code threw `TaskFailedException` or `TaskCancelledException`, and such code never
  reached a step that throws them.
- **Fix.** Apply moves such a task to `compensating`. Its replay ends at the first unrecorded step or at any exception, once all
  recorded steps are matched: every compensation is registered by then. A compensation that cannot be built or sent is reported
  after the others have run. Null means that there is nothing to reverse.
- **Test.** `CancellationTest`, `CompensationLimitTest`, `CompensationFunctionTest`.
- **Cost.** None.
- **Limits.** A replay mismatch still suspends the task, because its compensations would be incomplete.
