# One task stayed open after an upgrade under faults (not reproduced)

- **Found by:** the upgrade tester.
- **Symptom:** two minutes after the last fault, the load script still counted one task as open. The run was killed before it saved its record.
- **Likely cause, inferred from the script:** it counts a finished task as open while one of its effects is, and never resolves an effect of a deduplicating provider.
  It also terminates 4% of its tasks, and since [K16](K16.md) a terminated task's unknown effect is listed instead of being resent.
- **Fix:** none. That behaviour is intended, and `TaskStopTest.queriesButDoesNotResendAfterTermination` shows it. Without the record, another cause is not ruled out.
