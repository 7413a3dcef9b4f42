# With a worker of 866e7f8, a cancelled task could end as `failed`

**Found by** the operator tester, during an upgrade.

**How it showed.** A task was cancelled while its capture was open and a detached effect was unsent. The refund was sent, but the final state was
`failed`. This affected 2 of 339 tasks of a recorded upgrade, and none with the new worker.

**Cause.** An upgraded server makes such a task compensate instead of completing. The previous SDK reports `failed` whenever code returns after a
decision to compensate.

**Fix.** That report repeats the reason of the decision. If it is one of the server's own two reasons and the task is cancelled, the leader proposes
`cancelled` instead. No apply rule changes, and a task that timed out still ends as `failed`.

**Test.** `TaskStopTest.endsAsCancelledIfAWorkerOfThePreviousReleaseCompensates` failed first. It imitates that worker's report.
`endsAsFailedIfTheCancellationFollowsTheFailure` covers the opposite order.

**Cost.** Those two reasons are stored in histories, so their text must not change while such workers exist.

**Rejected.** By reasoning: a stored field that says whether the cancellation or a failure came first, which needs an apply rule only for old workers.
