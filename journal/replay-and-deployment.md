# Replay, failures and deployments

**Problem.** A 40-minute task outlives deployments. Changed code must never send a call that the recorded history does not
justify, and an ordinary deployment must not need an operator.

| Question | Options | Choice and reason |
|---|---|---|
| Matching | By position; by name | By name, so that reordering parallel steps is harmless. One invariant gives safety: nothing is sent while a recorded step is unmatched |
| Request comparison | Bytes; JSON values | Bytes, then values. `Map.of` iterates in another order in each JVM, so bytes alone would suspend correct tasks, and only after a real takeover |
| An unexpected exception | Fail and compensate; suspend | Suspend. A defect in one release must not cancel every booking that reaches it |
| A local step that throws | Let the code catch it; suspend | Suspend. The failure is not journaled, so a catch block would take another path on replay |
| Compensations | Journal them with the intent; register them again on replay | Replay. They are functions of the reply, and a declined one can then be corrected by a deployment |
| A failed compensation | Continue with the others; stop | Stop, because the reverse order is the guarantee |
| References in plans | `${...}` in strings; separate fields | Separate fields, so that no customer text in a body is interpreted |

## Wrong guesses

- The first version took a task's type version from its start event. The test kit's first run failed for a task started
  before any worker existed: its event says 0. `TaskHistory` now carries the current version.
- `getVersion` was assumed to make a rolling deployment safe. It does only while tasks move from old code to new. If the
  first upgraded region fails, its tasks move back, and each would be suspended. Skipping unknown version markers was
  rejected, because old code could then record steps of the old branch after a marker of the new one. Old code now leaves
  such a task runnable for up to 10 minutes, and the deployment's next drain resumes it. `examples/booking/run-fault-test`
  has that sequence.
- Skipping updates without steps saves a journal command for each partial result of parallel steps. The first update after
  a load had to be exempt, because [crash detection](crashing-tasks.md) needs an answer to each load.

## Runs of the booking fault test

All on 2 shared cores, at 8 starts/s.

| Load average | Result | Change after it |
|---|---|---|
| 9 to 16 | Passed, 400 bookings | A check that the new release ran a booking before the crash |
| 13 to 21 | Failed: status reads timed out for 30 s while the survivors kept losing leaders | [Client failover](client-failover.md) |
| 21 to 42 | Failed: `NO_QUORUM` for 30 s | None |
| 11 at the start | All 400 bookings were correct, but the new worker had not connected before the crash, so the added check failed | The crash waits for such a booking. Leaders wait longer for a peer whose server still answers |
| 28 to 30 | Passed, 720 bookings, 243 cancelled during an unknown capture | |
