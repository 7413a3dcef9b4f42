# A task timed out while the disks were unconfirmed

- **Found by:** the upgrade tester.
- **Symptom:** a surviving task had `timed_out` before the operator's decision.
- **Cause:** [the check for an overdue timeout](T-overdue-timeout.md) ignored that timeouts were held.
- **Fix:** timers, that check and a permit's lifetime use one rule.
- **Test:** `DataLossTest.holdsTaskTimeoutWhileTheSurvivingTaskContinues`.
- **Cost:** none.
