# A worker of 866e7f8 ends a cancelled task as failed (open)

- **Found by:** the operator tester.
- **Symptom:** with upgraded servers, a task was cancelled while an effect was open and a detached one was unsent. Its refund was sent, but it ended as `failed` instead of `cancelled`.
- **Cause:** the server starts the compensations of a cancelled task that has dropped an effect. That worker reports `failed` whenever code returns after a recorded decision to compensate.
- **Why it is not fixed:** no fix was tried. The worker cannot be changed, and `failed` is also the right report of a task that failed before its cancellation. It ends once the workers are replaced.
- **Test:** none, because the tests have no worker of that release.
