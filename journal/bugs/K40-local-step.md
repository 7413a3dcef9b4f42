# K40: the manual implied that a local step's exception can be caught

- **Found by** a reviewer of the release.
- **Symptom.** docs/sdk.md listed it among the exceptions that leave `run`, but a `catch` block never saw it.
- **Cause.** The manual was wrong. The failure is not journaled, so code that caught it would diverge on replay, and `TaskContext`
  already said that it suspends the task.
- **Fix.** The manual says so too, and shows what to do instead.
- **Test.** The existing `DeploymentTest.suspendsDefectiveCodeWithoutSending`. The behavior is unchanged.
- **Cost.** None.
