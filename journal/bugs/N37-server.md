# N37-server: a failed thread creation ended reconnects and timers

- **Found:** The tester of public bug reports, with a thread limit of 5 s.
- **Cause:** The `OutOfMemoryError` cancelled the periodic task, and left the flag `resolving` set.
- **Fix:** The transport's ticks and `PeriodicTasks` share one guard, which also catches `Error`. The connection attempt's own future replaces the flag.
- **Test:** `PeriodicTasksTest` failed before the fix. No test makes the transport's thread creation fail.
- **Cost:** None.
