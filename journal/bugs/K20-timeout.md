# K20: a task's timeout was shown as a cancellation request

**Found by** a trial as a new user.

**How it showed.** `task status` and the console said that a cancellation was requested, although nobody had cancelled the task.

**Cause.** A timeout is saved as a `cancel_requested` event, and the status ignored its `timed_out` flag.

**Fix.** The status has `timed_out`, which the CLI and the console show instead.

**Rejected.** Removing `cancel_requested` from such a status would break programs that use it to see that a task is stopping.

**Test.** `TaskApiTest.distinguishesATimeoutFromACancellation` and `ClientCommandsTest.statusShowsATimeoutWithoutACancellationRequest`.

**Cost.** One more field.
