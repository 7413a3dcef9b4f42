# N36: an eviction dropped a notification

- **Found by** the SDK tester with a debugger, and the load tester without one.
- **Symptom.** 4 of 2 million waits left their task `running` with no open step, and a cancellation did nothing.
- **Cause.** The cache evicted an execution between the session's lookup and its use. The ended execution ignored the
  notification, and nothing loaded the task.
- **Fix.** The session checks for an eviction after it has applied a notification, and then handles the notification again, which
  loads the task.
- **Test.** `ExecutionTest.loadsATaskThatIsEvictedDuringItsNotification`, which forces that order.
- **Cost.** None.
