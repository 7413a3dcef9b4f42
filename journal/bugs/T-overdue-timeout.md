# Captures were sent after the task timeout

- **Found by:** the tester of recorded runs.
- **Symptom:** after an outage, 224 of 1,500 tasks captured about 30 s after their timeout, and completed.
- **Cause:** a timeout took effect only through its timer, and a backlog of earlier timers resumed the tasks first.
- **Fix:** the leader proposes an overdue timeout before the task's next update, and no permit outlives the timeout.
- **Test:** `TaskStopTest.appliesOverdueTimeoutBeforeTheNextUpdate` and `dropsCallAtTheTaskTimeoutBeforeItsTimerIsProposed`.
- **Cost:** one more map lookup for each update.
