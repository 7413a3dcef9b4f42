# An effect was repeated under a second key after a restore

- **Found by:** the operator tester.
- **Symptom:** after a restore and `accept-data-loss`, a provider that deduplicates applied a capture and a refund twice. Nothing was listed.
- **Cause:** a surviving task's remaining effects were resent within the key retention. A key depends on the step index, and these tasks had run more steps before the effect in the lost writes.
- **Fix:** the leader sends no effect that a surviving task has scheduled since the loss. It is queried or listed, as at a provider without deduplication. An effect that was already open has its original key and is still resent.
  No apply rule changes.
- **Tests:** `DataLossTest.repeatsNoDeduplicatedEffectUnderAnotherKeyAfterRestore` and `holdsLaterDeduplicatedEffectOfSurvivingTaskUntilDisksAreConfirmed`, which failed first.
- **Cost:** after a long outage with reboots, these effects wait for `confirm-disks`. After an accepted loss, an operator must resolve each that no query finds, and cannot have it sent.
- **Rejected:** keys without the step index. They need a new entry format, do not help tasks that are in flight, and a step name with a counter changes in the same way.
  Resending if the task has taken the same path, because the path in the lost writes is unknown.
