# An effect was repeated under a second key after a restore

- **Found by:** the operator tester.
- **Symptom:** after a restore and `accept-data-loss`, a provider that deduplicates applied a capture and a refund twice. Nothing was listed.
- **Cause:** a surviving task's remaining effects were resent within the key retention. A key depends on the step index, and these tasks had run more steps before the effect in the lost writes.
- **Fix:** the leader sends no effect of a surviving task. Each is queried or listed, as at a provider without deduplication.
  No apply rule changes.
- **Tests:** `DataLossTest.repeatsNoDeduplicatedEffectUnderAnotherKeyAfterRestore`, `resendsNoOpenEffectEvenWithinItsKeyRetention` and `holdsLaterDeduplicatedEffectOfSurvivingTaskUntilDisksAreConfirmed`, which failed first.
- **Cost:** after a long outage with reboots, these effects wait for `confirm-disks`. After an accepted loss, an operator must resolve each that no query finds, and cannot have it sent.
- **Failed attempt:** bc13bb3 still resent the effects that were open in the copy, because they have their original keys. A second tester let such a capture fail in the lost writes,
  where the task replaced it with another. The resend then charged the card again.
- **Rejected:** keys without the step index. They need a new entry format, do not help tasks that are in flight, and a step name with a counter changes in the same way.
  Resending if the task has taken the same path, because the path in the lost writes is unknown.
