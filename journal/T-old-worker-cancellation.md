# With a worker of 866e7f8, a cancelled task can end as `failed` (open)

**Found by** the operator tester, during an upgrade.

**How it showed.** A task was cancelled while its capture was open and a detached effect was unsent. The refund was sent, but the final state was
`failed`. This affected 2 of 339 tasks of a recorded upgrade, and none with the new worker.

**Cause.** An upgraded server makes such a task compensate instead of completing. The previous SDK reports `failed` whenever code returns after a
decision to compensate.

**Fix.** None. The upgrade steps name the effect, which ends with the last old worker.

**Rejected.** By reasoning: the server could correct the state, but its record of a task does not say whether the cancellation or a failure came
first. That needs a new stored field and an apply rule that serve only old workers. Without the server's rule, the task would end as `completed`
without one of its effects, which is worse.

**Test.** `TaskStopTest.endsAsCancelledIfAWorkerOfThePreviousReleaseCompensates`, an expected failure.
