# N24: permitted deployments suspended tasks

- **Found by** the SDK tester and the client tester.
- **Symptom.** An old worker suspended a task with appended steps, or with a new signal type behind `getVersion`. Five graceful
  drains during one local step counted as five crashes.
- **Cause.** A worker waited for newer code only after a mismatch at a version step. The leader counts every worker that leaves
  between a load and its first update.
- **Fix.** `ReplayFailures` decides for mismatches and exceptions alike. A task waits if the code ends before its history does,
  has skipped a version step, or the history has a step from after the start of this worker. A draining worker sends an empty
  update for each running task, except one that is in `System.exit`, whose shutdown hook has caused the drain.
- **Test.** `RollingDeploymentTest`, and the two drain tests of `LocalStepSessionTest`.
- **Cost.** Incompatible code that meets one of these conditions is suspended only after the deployment timeout. The worker logs
  the wait.
- **Rejected.** Waiting after every mismatch would hide each incompatible release for ten minutes. Excusing every drained session
  at the leader would never suspend a task that calls `System.exit`.
